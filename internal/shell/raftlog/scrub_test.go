package raftlog

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/replica"
)

func filesWith(t *testing.T, fs vfs.FS, path string, text []byte) (found []string) {
	if info, err := fs.Stat(path); err != nil {
		return nil // it has just been deleted
	} else if info.IsDir() {
		names, err := fs.List(path)
		check(t, err)
		for _, name := range names {
			found = append(found, filesWith(t, fs, fs.PathJoin(path, name), text)...)
		}
		return found
	}
	if file, err := fs.Open(path); err == nil {
		defer file.Close()
		if data, _ := io.ReadAll(file); bytes.Contains(data, text) {
			return []string{path}
		}
	}
	return nil
}

func TestAScrubLeavesNoTraceAndOutlivesPowerCuts(t *testing.T) {
	fs, secret := vfs.NewCrashableMem(), []byte("12 Rose Lane")
	d := start(t, Config{FS: fs})
	defer d.close(t)
	check(t, d.write(replica.Write{Group: 1, Snapshot: &replica.Snapshot{Index: 1, Term: 1, Data: bytes.Repeat(secret, maxInline)}}))
	for index := uint64(2); index <= 6; index++ { // in tables, old logs and the current one
		check(t, d.db.Flush())
		check(t, d.write(replica.Write{Group: 1, Entries: []replica.Entry{{Index: index, Term: 1, Data: secret}}}))
	}
	if found := filesWith(t, fs, "/data", secret); len(found) < 4 {
		t.Fatalf("before the scrub it is only in %v", found)
	}

	check(t, d.write(entry(7, 10), replica.Checkpoint{Group: 1, Snapshot: &replica.Snapshot{Index: 6, Term: 1, Data: []byte("clean")}}))
	scrubbed := make(chan error, 1)
	go func() { scrubbed <- d.Scrub(t.Context(), map[replica.GroupID]uint64{1: 6, 2: 9}) }()
	var cuts []*vfs.MemFS
	for random := rand.New(rand.NewPCG(1, 1)); len(cuts) == 0 || len(scrubbed) == 0 && len(cuts) < 300; time.Sleep(50 * time.Microsecond) {
		cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(cuts) % 2), RNG: random}))
	}
	check(t, <-scrubbed)
	if found := filesWith(t, fs, "/data", secret); len(found) > 0 {
		t.Errorf("it is still in %v", found)
	}
	for _, cut := range append(cuts, powerOff(fs)) {
		if last := lastEntry(reopen(t, cut)); last != 7 {
			t.Fatalf("after a power cut the log ends at %d", last)
		}
	}
}
