package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/walltime"
)

// The records of change feeds are not synced as they are made, since a restart makes them again from the log.
// So the log must outlast them: a checkpoint, and the end of a replica, first wait for their sync.

// heldCheckpoint waits for the records that were made before it.
type heldCheckpoint struct {
	replica.Checkpoint
	of     *shelfReplica
	ticket recording.Ticket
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
	r.held = slices.DeleteFunc(r.held, func(h heldCheckpoint) bool {
		synced := r.recorder.Synced(h.of.id, h.ticket)
		if synced && slices.Contains(r.shelves, h.of) {
			due = append(due, h.Checkpoint)
		}
		return synced
	})
	return due
}

// forgetRecords is for a replica that starts over, since its group has gone on from old disks. Its records' numbers
// will be used again, and a checkpoint that waits for them would bring the former history back.
func (r *replicaSet) forgetRecords(s *shelfReplica) {
	r.held = slices.DeleteFunc(r.held, func(h heldCheckpoint) bool { return h.of == s })
	r.recorder.Forget(s.id)
}

// answersProbe reports whether the controller may call the cluster settled or, if this proxy is leaving, remove it.
// Either is the cue for a disk to go, so both wait until the feeds' records here have been copied.
func (n *Node) answersProbe() bool {
	leaving := n.env.View.Proxy(n.env.Self).State == atlas.Leaving && len(n.env.View.Feeds) > 0
	return (leaving || n.unready() == "") && n.replicas.recorder.Copied(n.env.View.Atlas, n.env.Self)
}

// secureRecords has a replica's records synced, and reports whether they all are.
func (r *replicaSet) secureRecords(id object.ShelfID) bool {
	s := r.shelf(id)
	return s == nil || s.recorded.Secure(r.recorder, s.state)
}

// dropOnceSynced erases the log of a retired shelf, whose replica does nothing more.
func (r *replicaSet) dropOnceSynced(s *shelfReplica) {
	r.dropping = append(r.dropping, s)
	r.finishDrops()
}

func (r *replicaSet) finishDrops() {
	r.dropping = slices.DeleteFunc(r.dropping, func(s *shelfReplica) bool {
		synced := s.recorded.Secure(r.recorder, s.state)
		if synced {
			s.group.Drop()
		}
		return synced
	})
}

// reportStreams tells the store where each stream has come to here, and how far that can be taken for its end.
// It tells each leader whether there is room for more.
func (r *replicaSet) reportStreams() {
	var heads []recording.Head
	for _, s := range r.shelves {
		if s.leader != nil {
			s.leader.FeedsFull = r.recorder.Refuses(r.env.View.Atlas, s.state)
		}
		for _, stream := range s.state.Feeding.Streams {
			heads = append(heads, recording.Head{
				Feed: stream.Feed, Shelf: s.id, Length: stream.Length, Sum: stream.Sum,
				Drafted: s.drafted(stream.Feed), InTouch: s.inTouch(), Leads: s.serves(),
			})
		}
	}
	r.recorder.SetHeads(heads, max(r.env.Past(), r.env.PastWithStop()), walltime.JustStepped(r.env))
}

// drafted is a stream's length in the draft, or 0 if the shelf is not led here.
func (s *shelfReplica) drafted(feed atlas.Version) uint64 {
	if s.leader != nil {
		for _, stream := range s.leader.Draft.Feeding.Streams {
			if stream.Feed == feed {
				return stream.Length
			}
		}
	}
	return 0
}

// ProveFeedEnd calls done once the store has the records of all that a shelf had confirmed before this call, with an atlas
// that knows the shelves to which it has given objects. That is 0 if the shelf is not served here. If the term ends first, it never calls.
func (n *Node) ProveFeedEnd(id object.ShelfID, done func(atlas.Version)) {
	s := n.replicas.shelf(id)
	if s == nil || !s.open() {
		done(0)
		return
	}
	leader := s.leader
	leader.Courier.AwaitExposed(func() {
		if !leader.Tenure.ReadBarrier(func() { done(versionKnowingTakers(n.env.View.Atlas, leader.Committed)) }) {
			done(0)
		}
	})
}

// AwaitWitness calls done once a shelf's records in the store have a witness, or with false if there is no room to wait.
func (n *Node) AwaitWitness(id object.ShelfID, done func(bool)) {
	n.witness.WhenWitnessed(id, n.env.Now, done)
}

func versionKnowingTakers(a *atlas.Atlas, state *shelf.State) atlas.Version {
	takers := slices.Clone(state.Partners)
	for lane := range state.Lanes {
		takers = append(takers, lane.Peer)
	}
	if slices.ContainsFunc(takers, func(id object.ShelfID) bool { return a.Shelf(id) == nil }) {
		return 0
	}
	return a.Version
}

// CountStop is that of env.Env. Without it, feeds keep their changes for longer after a stop of all proxies.
func (n *Node) CountStop(past object.Millis) { n.env.CountStop(past) }
