package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// The records of change feeds are not synced as they are made, since a restart makes them again from the log.
// So the log must outlast them: a checkpoint, and the end of a replica, first wait for their sync.

// heldCheckpoint waits for the records that were made before it.
type heldCheckpoint struct {
	replica.Checkpoint
	of     *shelfReplica
	ticket changefeed.Ticket
}

// releaseCheckpoints takes a round's checkpoints, and returns those that may now be saved.
func (r *replicaSet) releaseCheckpoints(fresh []replica.Checkpoint) (due []replica.Checkpoint) {
	for _, c := range fresh {
		if s := r.shelf(object.ShelfID(c.Group)); s != nil && len(s.state.Feeding.Streams) > 0 {
			r.held = slices.DeleteFunc(r.held, func(h heldCheckpoint) bool { return h.of == s })
			r.held = append(r.held, heldCheckpoint{c, s, r.recorder.AskSync()})
		} else {
			due = append(due, c)
		}
	}
	for len(r.held) > 0 && r.recorder.Synced(r.held[0].ticket) {
		if h := r.held[0]; slices.Contains(r.shelves, h.of) {
			due = append(due, h.Checkpoint)
		}
		r.held = slices.Delete(r.held, 0, 1)
	}
	return due
}

// secureRecords has a replica's records synced, and reports whether they all are.
func (r *replicaSet) secureRecords(id object.ShelfID) bool {
	s := r.shelf(id)
	return s == nil || r.recorder.Secure(&s.recorded, s.state)
}

// dropOnceSynced erases the log of a retired shelf, whose replica does nothing more.
func (r *replicaSet) dropOnceSynced(s *shelfReplica) {
	r.dropping = append(r.dropping, s)
	r.finishDrops()
}

func (r *replicaSet) finishDrops() {
	r.dropping = slices.DeleteFunc(r.dropping, func(s *shelfReplica) bool {
		synced := r.recorder.Secure(&s.recorded, s.state)
		if synced {
			s.group.Drop()
		}
		return synced
	})
}

// reportStreams tells the store where each stream has come to here, and how far that can be taken for its end.
func (r *replicaSet) reportStreams() {
	var heads []changefeed.Head
	for _, s := range r.shelves {
		for _, stream := range s.state.Feeding.Streams {
			heads = append(heads, changefeed.Head{
				Stream: changefeed.StreamID{Feed: stream.Feed, Shelf: s.id}, Length: stream.Length,
				InTouch: s.inTouch(), Leads: s.serves(),
			})
		}
	}
	r.recorder.SetHeads(heads)
}
