package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/golden"
	"github.com/halden-market/fletch/internal/golden/since"
)

// Replicas of different builds apply the same log. So every build must make the same
// states of the logs that earlier builds have recorded, byte for byte.
func TestGoldenLogsGiveTheSameStates(t *testing.T) {
	var version format.Version // the folders are read in the order of their versions
	golden.Kept(t, "logs", func(dir string) { recordLogs(t, dir) }, func(dir string) error {
		version++
		files, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		for field := range reflect.TypeFor[shelf.Change]().Fields() {
			if _, err := os.Stat(logOf(dir, field.Name)); err != nil && max(since.Field(field), 1) == version {
				return fmt.Errorf("no log has a %s", field.Name)
			}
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

func logOf(dir, kind string) string { return filepath.Join(dir, strings.ToLower(kind)+".gz") }

func (l recordedLog) with(entry shelf.Entry) recordedLog {
	data, _ := entry.MarshalMsg(nil)
	return recordedLog{shelf: l.shelf, entries: append(l.entries, data), bytes: l.bytes + len(data)}
}

// logRecorder keeps, for each kind of change, the shortest log that has some of them.
type logRecorder struct {
	mu   sync.Mutex
	best map[string]chosenLog
}

type chosenLog struct {
	log   recordedLog
	count int
}

const enoughChanges, longestLog = 5, 256 << 10

func (r *logRecorder) offer(kind string, log recordedLog, count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	count, rival := min(count, enoughChanges), r.best[kind]
	if log.bytes < longestLog && (count > rival.count || count == rival.count && log.bytes < rival.log.bytes) {
		r.best[kind] = chosenLog{log, count}
	}
}

func (r *logRecorder) run(plan Plan) {
	logs, counts := map[object.ShelfID]recordedLog{}, map[string]int{}
	plan.Upgrade, plan.Restores = false, false
	if plan.Seed%2 == 0 {
		plan.AddFeeds()
	}
	plan.DrawGuests()
	plan.Load.Padding = min(plan.Load.Padding, 200)
	plan.OnCommit = func(id object.ShelfID, entry shelf.Entry) {
		if logs[id].bytes >= longestLog {
			return
		}
		log := logs[id].with(entry)
		log.shelf = id
		logs[id] = log
		for _, change := range entry {
			kind := kindOfChange(change)
			counts[fmt.Sprint(id, kind)]++
			r.offer(kind, log, counts[fmt.Sprint(id, kind)])
		}
	}
	Run(plan)
}

// reviveLog is that of a successor, since no seed recovers a shelf. Some objects had left the lost shelf, and some had come to it.
func reviveLog(t *testing.T) (log recordedLog) {
	play := func(t *testing.T) {
		m := newLostShelf(t, 1)
		for i := range 8 {
			key := m.keyIn(fmt.Sprint("key", i, "-"), i%2 == 0)
			m.put("osaka-1", key, "1")
			m.put([]string{"osaka-1", "osaka-1", m.bystander}[i%3], key, "2")
		}
		m.Advance(time.Second)
		m.options.OnCommit = func(id object.ShelfID, entry shelf.Entry) {
			if id == m.atlas.Shelf(m.shelf).Successor {
				log.shelf = id
				log = log.with(entry)
			}
		}
		crashAll(m.voters[:3])
		m.declareLost()
		m.recoveryReport()
	}
	t.Run("stories", func(t *testing.T) { t.Run("recovery", play) }) // the outer one waits for the inner, which is parallel
	return log
}

// dropPassedLog is written out, since seeds hardly ever lose a giver at that moment. Two objects
// are passed on before they arrive, and the shelf gives up on one. Then a parcel brings both.
func dropPassedLog() recordedLog {
	passed := shelf.Took{Number: 1}
	parcel := &shelf.Parcel{Giver: 3, Taker: 1, Number: 1}
	for _, key := range []object.Key{"a", "b"} {
		passed.Arrows = append(passed.Arrows, object.Arrow{Key: key, Place: object.Place{Shelf: 2, Moves: 5}})
		parcel.Objects = append(parcel.Objects, &object.Object{Key: key, Version: 1, Value: []byte("1"), Moves: 4})
	}
	return recordedLog{shelf: 1}.
		with(shelf.Entry{{AdoptGive: &shelf.AdoptGive{Taker: 2, Took: passed}}}).
		with(shelf.Entry{{DropPassed: []shelf.Copy{{Key: "a", Moves: 4}}}}).
		with(shelf.Entry{{Take: parcel}})
}

func recordLogs(t *testing.T, dir string) {
	const seeds = 40
	r := &logRecorder{best: map[string]chosenLog{"Revive": {reviveLog(t), enoughChanges}, "DropPassed": {dropPassedLog(), enoughChanges}}}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range withOptionSeeds(seeds) {
		runs.Go(func() error { r.run(small(seed)); return nil })
	}
	_ = runs.Wait()
	for kind, chosen := range r.best {
		if err := chosen.log.save(logOf(dir, kind)); err != nil {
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
