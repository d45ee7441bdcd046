package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALogThatLostItsEndStopsTheStartThoughItsCountIsLostToo(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"damaged": func(path string) error { return os.WriteFile(path, []byte("twelve bytes"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, path, beforeLast, _ := logOf(t, 3, 100)
			check(t, os.Truncate(path, int64(beforeLast)))
			check(t, lose(filepath.Join(dir, witnessName)))
			for range 2 {
				expectCorrupt(t, Config{Dir: dir})
			}
			if left, err := os.Stat(path); err != nil || left.Size() != int64(beforeLast) {
				t.Errorf("the log has not been left as it was: %v", err)
			}
		})
	}
}

func TestALogThatLostItsEndStopsTheStartThoughThePowerFailedAtOnce(t *testing.T) {
	for name, asLog := range map[string]func(vfs.File, *witness) vfs.File{"plain": nil, "through a ring": throughModelRing} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			d := start(t, Config{FS: fs, asLog: asLog})
			defer d.close(t)
			check(t, d.write(entry(1, 100)))
			disk := powerOff(fs)
			path, _, err := readNewestLog(disk, "/data/log")
			check(t, err)
			check(t, disk.Remove(path))
			expectCorrupt(t, Config{Dir: "/data", FS: disk})
		})
	}
}

func expectCorrupt(t *testing.T, config Config) {
	t.Helper()
	store, _, err := Open(config)
	if err == nil {
		check(t, store.Close())
		t.Fatal("it opens without its last synced write")
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}
