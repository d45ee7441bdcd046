package raftlog

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/replica"
)

func TestADiskThatHangsOutsideACommitFailsTheStore(t *testing.T) {
	checkpoint := func(d *driver) {
		index := d.serial + 1
		_ = d.write(entry(index, 10))
		d.Append(d.serial, nil, []replica.Checkpoint{{Group: 1, Snapshot: &replica.Snapshot{Index: index, Data: make([]byte, 2*maxInline)}}})
	}
	for name, c := range map[string]struct {
		kind   errorfs.OpKind
		suffix string
		work   func(*driver)
	}{
		"the atlas":   {errorfs.OpFileSyncData, ".log", func(d *driver) { d.CacheAtlas(&atlas.Atlas{}, func() {}) }},
		"the witness": {errorfs.OpFileSyncData, witnessName, checkpoint},
		"a snapshot":  {errorfs.OpFileSyncData, snapshotSuffix, checkpoint},
		"garbage":     {errorfs.OpRemove, snapshotSuffix, checkpoint},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stuck atomic.Bool
			d := start(t, Config{SyncTimeout: time.Second, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if stuck.Load() && op.Kind == c.kind && strings.HasSuffix(op.Path, c.suffix) {
					<-t.Context().Done()
				}
				return nil
			}))})
			stuck.Store(true)
			for end := time.Now().Add(time.Minute); d.Err() == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				c.work(d)
			}
			if !errors.Is(d.Err(), ErrStuck) {
				t.Errorf("the store says %v", d.Err())
			}
		})
	}
}
