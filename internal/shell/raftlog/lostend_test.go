package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestALogThatLostItsEndStopsTheStartThoughItsCountIsLostToo(t *testing.T) {
	if knownbug.Fails(t, 1194, `it opens without its last synced write`) {
		return
	}
	dir, path, beforeLast, _ := logOf(t, 3, 100)
	check(t, os.Truncate(path, int64(beforeLast)))
	check(t, os.Remove(filepath.Join(dir, witnessName)))
	store, _, err := Open(Config{Dir: dir})
	if err == nil {
		check(t, store.Close())
		t.Fatal("it opens without its last synced write")
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}
