package node

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// askAgainAfter is the pause between two inquiries of a shelf that waits for another.
const askAgainAfter = time.Second

// neighbours keeps unsure voters from going on while another shelf has stopped on old disks. That one may have been the
// only witness of a move between the two. If its newer disks returned later, the object would have two copies, or none.
//
// So they wait until that shelf is lost, since its recovery then goes by their log. Or they wait until it has a leader again,
// and their log has the other end of each move that it has settled.
type neighbours struct {
	env  *env.Env
	logs map[object.ProxyID][]wire.LogEnd // from each one's latest answer
	// waits has the shelves here whose inquiries have found something, until they go on.
	waits map[object.ShelfID]*neighbourWait
}

type neighbourWait struct {
	// lacked has the marks that no log had in the last inquiry. Answers are not of one moment, so only the next one proves a loss.
	lacked   map[object.ShelfID]object.Mark
	wentBack map[object.ShelfID]bool
	// lacksMove is set if one of those has a leader again, and has settled a move that this replica's log lacks.
	lacksMove bool
	judgedAt  time.Duration
}

// logsOf sums up the answers about one shelf.
type logsOf struct {
	longest object.Mark
	voters  int
	leader  *wire.LogEnd
}

// allow judges a complete inquiry. If it returns false, it takes a later one.
func (n *neighbours) allow(own *shelf.State, unapplied iter.Seq[[]byte], answered func(object.ProxyID) bool, known func(object.ShelfID) object.Mark) bool {
	wait := n.waits[own.ID]
	if wait == nil {
		wait = &neighbourWait{wentBack: map[object.ShelfID]bool{}}
	}
	earlier, logs := wait.lacked, n.sum(answered)
	wait.lacked, wait.lacksMove, wait.judgedAt = map[object.ShelfID]object.Mark{}, false, n.env.Now
	for i := range n.env.View.Shelves {
		other := &n.env.View.Shelves[i]
		switch of := logs[other.ID]; {
		case other.ID == own.ID || other.Ended() || other.State == atlas.Creating:
			delete(wait.wentBack, other.ID)
		case of.leader != nil && wait.wentBack[other.ID] && lacksMove(own, unapplied, of.leader):
			wait.lacksMove = true
		case of.leader != nil:
			delete(wait.wentBack, other.ID)
		case of.voters <= len(other.Voters)/2:
		case earlier[other.ID].Compare(of.longest) > 0:
			wait.wentBack[other.ID] = true
		case known(other.ID).Compare(of.longest) > 0:
			wait.lacked[other.ID] = known(other.ID)
		}
	}
	if len(wait.lacked)+len(wait.wentBack) == 0 {
		delete(n.waits, own.ID)
		return true
	}
	n.waits[own.ID] = wait
	return false
}

func (n *neighbours) sum(answered func(object.ProxyID) bool) map[object.ShelfID]logsOf {
	sums := map[object.ShelfID]logsOf{}
	for _, id := range slices.Sorted(maps.Keys(n.logs)) {
		for i, log := range n.logs[id] {
			planned := n.env.View.Shelf(log.Last.Shelf)
			if planned == nil || !answered(id) {
				continue
			}
			sum := sums[planned.ID]
			if log.Last.Compare(sum.longest) > 0 {
				sum.longest = log.Last
			}
			if log.Last.Index != 0 && slices.Contains(planned.Voters, id) {
				sum.voters++
			}
			if log.Leads {
				sum.leader = &n.logs[id][i]
			}
			sums[planned.ID] = sum
		}
	}
	return sums
}

// askAt is when a shelf that has not been allowed begins its next inquiry.
func (w *neighbourWait) askAt() time.Duration {
	if len(w.wentBack) == 0 {
		return w.judgedAt
	}
	return w.judgedAt + askAgainAfter
}

// lacksMove reports whether another shelf has settled a move that is neither in a state nor in the committed entries that follow it.
func lacksMove(own *shelf.State, unapplied iter.Seq[[]byte], other *wire.LogEnd) bool {
	given, taken, sealed := map[shelf.Lane]uint64{}, map[shelf.Lane]uint64{}, own.Sealed
	for data := range unapplied {
		var entry shelf.Entry
		if _, err := entry.UnmarshalMsg(data); err != nil {
			panic(fmt.Sprintf("shelf %d: %v", own.ID, err))
		}
		for _, c := range entry {
			switch {
			case c.Give != nil:
				given[c.Give.Lane]++
			case c.AdoptGive != nil:
				given[shelf.Lane{Peer: c.AdoptGive.Taker, Express: true}]++
			case c.Take != nil:
				taken[shelf.Lane{Peer: c.Take.Giver, Express: c.Take.Express}]++
			case c.Seal:
				sealed = true
			}
		}
	}
	return slices.ContainsFunc(other.Lanes, func(far wire.SettledLane) bool {
		id := shelf.Lane{Peer: other.Last.Shelf, Express: far.Express}
		near := own.Lane(id)
		// No take follows a seal. The other has retrieved the later parcels, and still counts them.
		return far.Peer == own.ID && (far.Taken > near.Given+given[id] || !sealed && far.Given > near.Taken+taken[id])
	})
}

// logEnd describes a replica to a proxy that asks on behalf of some shelves.
func (s *shelfReplica) logEnd(askers []object.ShelfID) wire.LogEnd {
	end := wire.LogEnd{Last: s.group.State().Last, Leads: s.leads()}
	for _, peer := range askers {
		for _, express := range []bool{false, true} {
			if lane := s.state.Lane(shelf.Lane{Peer: peer, Express: express}); end.Leads && lane.Given+lane.Taken > 0 {
				end.Lanes = append(end.Lanes, wire.SettledLane{
					Peer: peer, Express: express,
					Given: lane.Given - uint64(len(lane.Outbox)), Taken: lane.Taken - uint64(len(lane.Unconfirmed)),
				})
			}
		}
	}
	return end
}

// explain adds to a replica's state why it waits.
func (n *neighbours) explain(state *ReplicaState) {
	if wait := n.waits[state.ID]; wait != nil {
		state.AwaitsShelf = len(wait.wentBack) > 0
		state.Refuted = state.Refuted || wait.lacksMove
	}
}
