package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halden-market/fletch/internal/core/replica"
)

func TestAStoreOpensOnADiskThatItsOwnGarbageFills(t *testing.T) {
	const garbage = "/data/snapshots/000099.snapshot"
	mem := vfs.NewMem()
	d := start(t, Config{FS: mem})
	check(t, d.write(replica.Write{Group: 1, Snapshot: &replica.Snapshot{Index: 1, Term: 1, Data: make([]byte, 2*maxInline)}}))
	check(t, d.write(entry(2, 10)))
	d.close(t)
	file, err := mem.Create(garbage, vfs.WriteCategoryUnspecified)
	check(t, err)
	check(t, file.Close())

	saved := reopen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, gone := mem.Stat(garbage); gone == nil && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))).Saved
	if len(saved) != 1 || len(saved[0].Snapshot.Data) != 2*maxInline || lastOf(saved[0]) != 2 {
		t.Errorf("it has %d groups, or has lost part of one", len(saved))
	}
}
