// A simulation has one goroutine, so the race detector would only make it slow.

//go:build !race

package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/golden"
)

// Replicas of different builds apply the same log. So every build must make the same
// states of the logs that earlier builds have recorded, byte for byte.
func TestGoldenLogsGiveTheSameStates(t *testing.T) {
	golden.Kept(t, "logs", func(dir string) { recordLogs(t, dir) }, func(dir string) error {
		files, err := os.ReadDir(dir)
		if err != nil || len(files) == 0 {
			return fmt.Errorf("there are no logs (%v)", err)
		}
		for _, file := range files {
			var log recordedLog
			if err := log.load(filepath.Join(dir, file.Name())); err != nil {
				return err
			}
			if states, err := log.replay(); err != nil || !bytes.Equal(states, log.states) {
				return fmt.Errorf("%s gives other states than it did (%v)", file.Name(), err)
			}
		}
		return nil
	})
}

// recordedLog is the beginning of a shelf's log, and a digest of the states that it leads through.
type recordedLog struct {
	shelf   object.ShelfID
	entries [][]byte
	bytes   int
	states  []byte
}

func (l *recordedLog) replay() (states []byte, err error) {
	const snapshotEvery = 16
	state, digest := shelf.New(l.shelf), sha256.New()
	for i, entry := range l.entries {
		if err := state.Replay(entry); err != nil {
			return nil, err
		}
		if (len(l.entries)-1-i)%snapshotEvery == 0 {
			snapshot := state.Snapshot().Bytes()
			digest.Write(snapshot)
			if state, err = shelf.Restore(l.shelf, snapshot); err != nil {
				return nil, err
			}
		}
	}
	return digest.Sum(nil), nil
}

// recordLogs keeps, for each kind of change, the shortest log that has some of them.
func recordLogs(t *testing.T, dir string) {
	const seeds, enough, longest = 40, 5, 256 << 10
	type choice struct {
		log   recordedLog
		count int
	}
	best := map[string]choice{}
	for _, seed := range withOptionSeeds(seeds) {
		logs, counts := map[object.ShelfID]recordedLog{}, map[string]int{}
		plan := small(seed)
		plan.Upgrade, plan.Restores = false, false
		plan.Load.Padding = min(plan.Load.Padding, 200)
		plan.OnCommit = func(id object.ShelfID, entry shelf.Entry) {
			data, _ := entry.MarshalMsg(nil)
			log := recordedLog{shelf: id, entries: append(logs[id].entries, data), bytes: logs[id].bytes + len(data)}
			logs[id] = log
			for _, change := range entry {
				kind := kindOfChange(change)
				counts[fmt.Sprint(id, kind)]++
				count, rival := min(counts[fmt.Sprint(id, kind)], enough), best[kind]
				if log.bytes < longest && (count > rival.count || count == rival.count && log.bytes < rival.log.bytes) {
					best[kind] = choice{log, count}
				}
			}
		}
		Run(plan)
	}
	for _, kind := range slices.Sorted(maps.Keys(best)) {
		if err := best[kind].log.save(filepath.Join(dir, strings.ToLower(kind)+".gz")); err != nil {
			t.Fatal(err)
		}
	}
}

func kindOfChange(c shelf.Change) string {
	for field, value := range reflect.ValueOf(c).Fields() {
		if !value.IsZero() {
			return field.Name
		}
	}
	return ""
}

func (l recordedLog) save(path string) error {
	states, err := l.replay()
	if err != nil {
		return err
	}
	data := msgp.AppendBytes(msgp.AppendUint32(nil, uint32(l.shelf)), states)
	for _, entry := range l.entries {
		data = msgp.AppendBytes(data, entry)
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(data) // a buffer cannot fail
	_ = packer.Close()
	return os.WriteFile(path, packed.Bytes(), 0o600)
}

func (l *recordedLog) load(path string) error {
	packed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	r := msgp.NewReader(unpacker)
	id, err := r.ReadUint32()
	if l.shelf = object.ShelfID(id); err == nil {
		l.states, err = r.ReadBytes(nil)
	}
	for err == nil {
		var entry []byte
		if entry, err = r.ReadBytes(nil); err == nil {
			l.entries = append(l.entries, entry)
		}
	}
	return nil // a log that broke off gives other states
}
