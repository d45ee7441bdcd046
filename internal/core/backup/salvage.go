package backup

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A salvage makes a backup of the replicas that are left of a cluster. Unlike a cut it is not one moment, and may
// lack anything. So it takes each name's copy with most moves, whatever the buckets say: one of those may be
// older than the name. A deletion that only the lost disks knew of is then a lost write like any other.

// Salvaged makes a part of all that a replica's disk has. Its last entries may not have committed,
// but may as well have been confirmed. Past is the atlas's.
func Salvaged(saved *replica.Saved, past object.Millis) (*Part, error) {
	id := object.ShelfID(saved.Group)
	state, decoded := saved.Snapshot.Decoded.(*shelf.State)
	if !decoded {
		var err error
		if state, err = shelf.Restore(id, saved.Snapshot.Bytes()); err != nil {
			return nil, fmt.Errorf("the snapshot of shelf %d: %w", id, err)
		}
	}
	for _, e := range saved.Entries {
		if e.Config || len(e.Data) == 0 {
			continue
		}
		if err := state.Replay(e.Data); err != nil {
			return nil, fmt.Errorf("entry %d of shelf %d: %w", e.Index, id, err)
		}
	}
	return &Part{contents: state.Contents(), past: past, summary: Summary{Shelf: id}}, nil
}

// MergeSalvaged is Merge for such parts. Lost is told each name that its bucket lists, and of which no copy is left.
func (w *Whole) MergeSalvaged(parts []Reader, yield func(*Entry) error, lost func(object.Key)) error {
	cursors, err := newCursors(parts)
	for err == nil && len(cursors) > 0 {
		var found copies
		switch found, err = w.next(&cursors); {
		case err != nil:
		case found.newest == nil && found.inUse:
			lost(found.key)
		case found.newest.carries():
			found.newest.FollowUps = object.FailCalls(found.newest.FollowUps, "its cluster was lost and has been salvaged, so it may have run already")
			err = yield(found.newest)
		}
	}
	return err
}
