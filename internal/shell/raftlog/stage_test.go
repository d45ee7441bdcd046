package raftlog

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/replica"
)

func TestAStagedSnapshotIsInstalledWithoutBeingWrittenAgain(t *testing.T) {
	fs, data := vfs.NewMem(), bytes.Repeat([]byte("state"), chunk/2)
	d := start(t, Config{FS: fs})
	snapshot := &replica.Snapshot{Index: 5, Image: func(io.Writer) error { return errors.New("it was encoded again") }}
	check(t, d.Stage(snapshot, bytes.NewReader(data), func(r io.Reader) error { _, err := io.ReadAll(r); return err }))
	check(t, d.write(replica.Write{Group: 1, Snapshot: snapshot}))
	d.close(t)
	if got := reopen(t, fs).Saved[0].Snapshot; got.Index != 5 || !bytes.Equal(got.Data, data) {
		t.Errorf("snapshot %d has %d of %d bytes", got.Index, len(got.Data), len(data))
	}
}

func TestASnapshotThatBreaksOffLeavesNoFileAndHarmsNothing(t *testing.T) {
	fs, broken := vfs.NewMem(), errors.New("the link broke")
	d := start(t, Config{FS: fs})
	defer d.close(t)
	err := d.Stage(&replica.Snapshot{}, bytes.NewReader(make([]byte, 2*chunk)), func(r io.Reader) error {
		_, _ = io.ReadAll(r)
		return broken
	})
	if !errors.Is(err, broken) {
		t.Fatalf("got %v", err)
	}
	check(t, d.write(entry(1, 10)))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if names, _ := fs.List(d.snapshots.dir); len(names) == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%v is left", names)
		}
	}
}
