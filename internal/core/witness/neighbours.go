package witness

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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

// neighbours keeps the shelves' logs consistent with each other when disks go back.
//
// A move is a commit in two logs. If the giver forgets its give and the taker keeps its take, the object has two copies.
// If the taker forgets and the giver has dropped the parcel, it has none. Either log looks sound by itself.
// So an entry is said to rest on a commit of another shelf if it was made because of that commit, and the aim is:
//
//	no shelf goes on from a log that rests on a commit which another shelf has gone on without.
//
// The logs then end at a consistent cut. That is a state which the cluster could have been in, so each object has one copy in it.
// It may lack confirmed writes of which no witness is left, but then it lacks all that followed from them too.
//
// Only voters that are mostly unsure can have lost a commit, and those first ask all proxies (replica/witness.go). Four rules use that inquiry.
//
//  1. A message by which one shelf's commit changes another's log carries the mark of that commit (wire.RestsOn), and the
//     receiver logs the mark before it acts. So no copy of a log has an entry without the marks on which that rests.
//  2. Each answer has the marks in all its sender's logs, applied or not. So every copy of a log is a witness, and
//     refutes voters that have lost what it rests on.
//  3. A shelf that has gone back itself may have lost the only such mark, and may get it back with a newer disk. So the
//     voters wait until it has a leader, and ask again. If it is given up instead, the evidence is gone for good. So they
//     never go on from a log that has not served since a shelf was given up, unless an operator confirms their disks.
//  4. A newer disk may return after the shelf that its log would refute has asked. So an answer also says where the terms of each log begin.
//     No voters go on while the longest log of a shelf without a leader has a mark in whose place another shelf has begun a later term.
//     That holds for the voters of all shelves, since the object may have gone on from there.
//
// Say that one log has a mark of a commit which another shelf has lost. If that log was on a running disk when the loser asked,
// rule 2 has stopped the loser. If it came later, then either the loser has yet to write anything, and all others wait for it by rule 3,
// or it has, and they stop by rule 4. If a recovery has taken the log away, rule 3 stops all that had not gone on before.
// spec/marks.pml checks this, and that each rule is needed.
//
// A logged mark names a true commit, even if its own entry never commits. So rules 1, 2 and 4 stop no shelf unless a commit is lost.
//
// Below wire.LoggedMarksSince logs have no marks. Voters that have seen another shelf go back then wait for an operator.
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
	unmarked bool // one went back before logs had marks
	unproven bool // no log can show whether this one has lost a move: rule 3
	// diverged has the shelves whose logs rest on a commit that another has gone on without: rule 4.
	diverged []object.ShelfID
	judgedAt time.Duration
}

// logsOf sums up the answers about one shelf.
type logsOf struct {
	longest wire.LogEnd
	voters  int
	led     bool
}

func logsMarks(view *atlas.View) bool { return view.Format.InUse >= wire.LoggedMarksSince }

// allow judges a complete inquiry. If it returns false, it takes a later one.
func (n *neighbours) allow(own Replica, answered func(object.ProxyID) bool, known func(object.ShelfID) object.Mark) bool {
	wait := n.waits[own.ID]
	if wait == nil {
		wait = &neighbourWait{wentBack: map[object.ShelfID]bool{}}
	}
	view, earlier, logs := n.env.View, wait.lacked, n.sum(answered)
	wait.lacked, wait.judgedAt = map[object.ShelfID]object.Mark{}, n.env.Now
	for i := range view.Shelves {
		other := &view.Shelves[i]
		switch of := logs[other.ID]; {
		case other.ID == own.ID || other.Ended() || other.State == atlas.Creating || of.led:
			delete(wait.wentBack, other.ID)
		case of.voters <= len(other.Voters)/2:
		case earlier[other.ID].Compare(of.longest.Last) > 0:
			wait.wentBack[other.ID] = true
			wait.unmarked = wait.unmarked || !logsMarks(view)
		case known(other.ID).Compare(of.longest.Last) > 0:
			wait.lacked[other.ID] = known(other.ID)
		}
	}
	wait.unproven = own.missedRecovery(view) || wait.unmarked && len(wait.wentBack) == 0
	wait.diverged = diverged(logs)
	if len(wait.lacked) == 0 && !wait.lasts() {
		delete(n.waits, own.ID)
		return true
	}
	n.waits[own.ID] = wait
	return false
}

// sum leaves out the shelves that have ended.
func (n *neighbours) sum(answered func(object.ProxyID) bool) map[object.ShelfID]logsOf {
	sums := map[object.ShelfID]logsOf{}
	for _, id := range slices.Sorted(maps.Keys(n.logs)) {
		for _, log := range n.logs[id] {
			planned := n.env.View.Shelf(log.Last.Shelf)
			if planned == nil || planned.Ended() || !answered(id) {
				continue
			}
			sum := sums[planned.ID]
			if log.Last.Compare(sum.longest.Last) > 0 {
				sum.longest = log
			}
			if log.Last.Index != 0 && slices.Contains(planned.Voters, id) {
				sum.voters++
			}
			sum.led = sum.led || log.Leads
			sums[planned.ID] = sum
		}
	}
	return sums
}

// diverged is rule 4. Unsure voters can elect only their longest log.
func diverged(logs map[object.ShelfID]logsOf) (ids []object.ShelfID) {
	excluded := func(mark object.Mark) bool { return logs[mark.Shelf].longest.Excludes(mark) }
	for id, of := range logs {
		if !of.led && slices.ContainsFunc(of.longest.Seen, excluded) {
			ids = append(ids, id)
		}
	}
	return ids
}

// lasts reports whether the next inquiry is likely to find the same.
func (w *neighbourWait) lasts() bool { return len(w.wentBack) > 0 || w.unproven || len(w.diverged) > 0 }

// askAt is when a shelf that has not been allowed begins its next inquiry.
func (w *neighbourWait) askAt() time.Duration {
	if w.lasts() {
		return w.judgedAt + askAgainAfter
	}
	return w.judgedAt
}

// Wait is why the voters of a shelf do not go on, though the witnesses have answered.
type Wait struct{ AwaitsShelf, Diverged, Unproven bool }

// Wait is empty unless this proxy's inquiry for a shelf has found something.
func (w *Witness) Wait(id object.ShelfID) Wait {
	wait := w.neighbours.waits[id]
	if wait == nil {
		return Wait{}
	}
	awaits := len(wait.wentBack)+len(wait.diverged) > 0
	return Wait{AwaitsShelf: awaits, Diverged: slices.Contains(wait.diverged, id), Unproven: wait.unproven && !awaits}
}

// LogMarks is rule 1, for a message that a shelf's leader is about to get.
func (w *Witness) LogMarks(m wire.Message, leader interface{ RestOn(object.Mark) }) {
	mark, from := wire.RestsOn(m)
	if mark == nil || !logsMarks(w.env.View) {
		return
	}
	leader.RestOn(cmp.Or(*mark, w.Committed(from))) // a message of this proxy's own has none
	if offer, moves := m.(*wire.Parcel); moves {
		for _, mark := range offer.Seen {
			leader.RestOn(mark)
		}
	}
}

// seen has the marks in the whole log.
func (s Replica) seen() shelf.Seen {
	seen := slices.Clone(s.State.Seen)
	for c := range s.unapplied {
		if c.Saw != nil {
			seen.Add(*c.Saw)
		}
	}
	return seen
}

// missedRecovery reports whether a shelf has been given up since this log last served. A leader that serves fences all those.
func (s Replica) missedRecovery(view *atlas.View) bool {
	if planned := view.Shelf(s.ID); planned == nil || planned.State == atlas.Creating || planned.Ended() {
		return false
	}
	var unfenced []shelf.Fence
	for i := range view.Shelves {
		if id := view.Shelves[i].ID; view.IsLost(id) && !s.State.FencedLost(id) {
			unfenced = append(unfenced, *shelf.FenceLost(id).Fence)
		}
	}
	for c := range s.unapplied {
		unfenced = slices.DeleteFunc(unfenced, func(f shelf.Fence) bool { return c.Fence != nil && *c.Fence == f })
	}
	return len(unfenced) > 0
}

// unapplied yields the changes in the log that the state lacks.
func (s Replica) unapplied(yield func(*shelf.Change) bool) {
	for data := range s.Group.Unapplied {
		var entry shelf.Entry
		if _, err := entry.UnmarshalMsg(data); err != nil {
			panic(fmt.Sprintf("shelf %d: %v", s.ID, err))
		}
		for i := range entry {
			if !yield(&entry[i]) {
				return
			}
		}
	}
}

// logEnd describes a replica to a proxy that asks on behalf of some shelves.
func (s Replica) logEnd(view *atlas.View, askers []object.ShelfID) wire.LogEnd {
	end := wire.LogEnd{Last: s.Group.State().Last, Leads: s.Leads}
	switch {
	case logsMarks(view):
		end.Terms = s.Group.Terms()
		if s.Group.Leader() == 0 {
			end.Seen = s.seen()
		}
	case end.Leads:
		for _, id := range askers {
			end.Lanes = append(end.Lanes, wire.SettledLane{Peer: id, Taken: math.MaxUint64})
		}
	}
	return end
}
