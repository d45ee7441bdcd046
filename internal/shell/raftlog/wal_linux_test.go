package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The other tests use a file system in memory, which has no ring.
func TestWhatIsReportedSyncedIsInARealLog(t *testing.T) {
	dir := t.TempDir()
	d := start(t, Config{Dir: dir})
	defer d.close(t)
	seen := map[string]bool{}
	for index := uint64(1); len(seen) < 4; index++ { // enough logs for Pebble to reuse one
		w, mark := entry(index, 0), fmt.Appendf(nil, "<entry %d>", index)
		w.Entries[0].Data = bytes.Repeat(mark, 20_000)
		check(t, d.write(w))
		log := logWith(t, dir, mark)
		if log == "" {
			t.Fatalf("no log has entry %d", index)
		}
		seen[log] = true
	}
}

// logWith names the log that has some bytes, and fails if the kernel knows it to be unsynced.
func logWith(t *testing.T, dir string, mark []byte) (name string) {
	t.Helper()
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".log" {
			return nil
		}
		file, err := os.Open(path)
		if err != nil {
			return nil //nolint:nilerr // Pebble has just deleted an old one
		}
		defer func() { _ = file.Close() }()
		if data, _ := io.ReadAll(file); bytes.Contains(data, mark) {
			if name = path; unsynced(file) {
				t.Errorf("%s has pages that are not on the disk", path)
			}
		}
		return nil
	})
	return name
}

// unsynced is false where the kernel is too old to tell, or there is no disk.
func unsynced(file *os.File) bool {
	var system unix.Statfs_t
	var pages unix.Cachestat_t
	return unix.Fstatfs(int(file.Fd()), &system) == nil && system.Type != unix.TMPFS_MAGIC &&
		unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty+pages.Writeback > 0
}

func TestTheWitnessOfARealLogHasEachRecordThatIsReportedSynced(t *testing.T) {
	dir := t.TempDir()
	d := start(t, Config{Dir: dir})
	defer d.close(t)
	for index := uint64(1); index <= 300; index++ { // of sizes that cross blocks, and fill several logs
		check(t, d.write(entry(index, int(index*index)%40_000)))
		text, err := os.ReadFile(filepath.Join(dir, witnessName))
		check(t, err)
		last, err := countRecords(d.db, testimony{legible: true})
		check(t, err)
		if !bytes.HasPrefix(text, witnessText(last)) || d.Counter() != last {
			t.Fatalf("after record %d the witness says %x, and the counter %d", last, text, d.Counter())
		}
	}
}
