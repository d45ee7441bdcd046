package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// An ordinary parcel costs two commits in a row: the give, then the take. An
// express parcel leaves at once, so an operation over two shelves of a region
// waits for one commit, as it would on a single shelf.
//
// The take is then the only durable record of the move, and the giver's leader
// may die with the object still in its log. Three things make that safe:
//
//  1. Only an object with no uncommitted history goes by express, so what the
//     taker gets is exactly what the giver's next leader would find.
//  2. It goes only to a partner: a shelf that the giver's log already names.
//  3. A new leader serves nothing until each partner has committed a fence
//     against earlier terms, and has said what it took. The leader commits those
//     gives itself.
//
// One kind of history is allowed: an object that has only just come in an ordinary
// parcel may pass straight on, as one does that was sent on a visit to the wrong shelf
// of the right region. Its sender keeps offering that same state until the take
// commits, so if the take is lost too, the new leader just leaves the object out.
//
// The price is that a shelf cannot finish a failover while a partner has no
// leader, unless its last one testifies (testimony.go). So partners are only neighbours that answer, and only while parcels flow.

const (
	fenceEvery         = 100 * time.Millisecond
	partnerIdleTimeout = 2 * time.Minute
)

// partnered reports whether express parcels may go to a shelf now, and arranges
// for later ones to. Only one change to a partnership is under way at a time, so
// if the draft and the committed state both have it, so does every log between.
func (g *giver) partnered(to object.ShelfID) bool {
	if g.pipeline.Draft.Sealed || !g.env.View.SameRegion(g.pipeline.ID(), to) || !g.CanGive(to) {
		return false
	}
	draft, committed, lane := g.pipeline.Draft, g.pipeline.Committed, shelf.Lane{Peer: to, Express: true}
	door := doorOf(draft, lane)
	if door != doorOf(committed, lane) || draft.HasPartner(to) != committed.HasPartner(to) {
		return false
	}
	leader := g.newestDoor(to)
	if draft.HasPartner(to) && leader.Term <= door.Term {
		return true
	}
	change := &shelf.Partner{Shelf: to}
	if leader.Term != 0 {
		change.Door = new(leader)
	}
	g.pipeline.Do(shelf.Change{Partner: change})
	g.lane(lane).usedAt = g.env.Now
	return false
}

// newestDoor is a shelf's last known term. Only its voters hear of its first, so others guess at that, and ask.
// A wrong door is safe, and only makes parcels wait for their gives.
func (g *giver) newestDoor(to object.ShelfID) shelf.Door {
	if g.env.View.Format.InUse < wire.DoorsSince {
		return shelf.Door{}
	}
	term, proxy := g.router.Leader(to)
	if term == 0 {
		g.router.RefreshLeader(to)
		term = replica.FirstTerm
	}
	return shelf.Door{Term: term, Leader: proxy}
}

// doorOf is zero for a lane that has none.
func doorOf(s *shelf.State, lane shelf.Lane) shelf.Door {
	if door := s.Lane(lane).Door; door != nil {
		return *door
	}
	return shelf.Door{}
}

// dropIdlePartners ends the partnerships that are not worth their risk. Every give to the
// partner is earlier in the log, so a leader that sees the end has nothing to ask it.
func (g *giver) dropIdlePartners() {
	for _, id := range g.pipeline.Committed.Partners {
		lane := shelf.Lane{Peer: id, Express: true}
		if g.pipeline.Draft.HasPartner(id) && (!g.CanGive(id) || g.env.Now-g.lane(lane).usedAt > partnerIdleTimeout) {
			g.pipeline.Do(shelf.Change{Partner: &shelf.Partner{Shelf: id, Remove: true}})
		}
	}
}

// onFence commits a fence for a partner's new leader, and then tells it of the takes that its log lacks.
func (t *taker) onFence(m *wire.Fence) {
	lane := t.pipeline.Draft.Lane(shelf.Lane{Peer: m.Giver, Express: true})
	if m.Term < lane.Fence {
		return
	}
	answer := &wire.Fenced{Giver: m.Giver, Taker: t.pipeline.ID(), Term: m.Term, Took: tookAfter(lane, m.Given), Cut: t.pipeline.Draft.Cut}
	t.pipeline.Do(shelf.Change{Fence: &shelf.Fence{Giver: m.Giver, Term: m.Term}})
	t.pipeline.OnCommit(Urgent, func() { t.router.SendToShelf(answer) })
}

// fencing is a new leader's wait for its partners: rule 3 above. The list only shrinks,
// and the leader is not open until it is empty.
type fencing struct {
	wiring
	waiting        []object.ShelfID // the partners that have not answered yet
	testified      map[object.ShelfID][]shelf.Took
	since, askedAt time.Duration
}

func newFencing(w wiring) fencing {
	return fencing{wiring: w, since: w.env.Now, waiting: slices.Clone(w.pipeline.Committed.Partners), testified: map[object.ShelfID][]shelf.Took{}}
}

func (f *fencing) done() bool { return len(f.waiting) == 0 }

// waitsFor reports whether a partner of some kind has yet to answer.
func (f *fencing) waitsFor(kind func(object.ShelfID) bool) bool {
	return slices.ContainsFunc(f.waiting, kind)
}

func (f *fencing) tick() {
	// A shelf retires only when all the express gives that it took have committed.
	f.waiting = slices.DeleteFunc(f.waiting, func(id object.ShelfID) bool {
		partner := f.env.View.Shelf(id)
		return partner != nil && partner.State == atlas.Retired
	})
	if f.askedAt != 0 && f.env.Now-f.askedAt < fenceEvery {
		return
	}
	for _, id := range f.waiting {
		f.ask(id)
		if f.askedAt != 0 {
			f.router.RefreshLeader(id)
		}
	}
	f.askedAt = f.env.Now
}

// ask sends the fence to a shelf, if it is a partner that has not answered.
func (f *fencing) ask(partner object.ShelfID) {
	if !slices.Contains(f.waiting, partner) {
		return
	}
	lane := f.pipeline.Committed.Lane(shelf.Lane{Peer: partner, Express: true})
	fence := wire.Fence{Giver: f.pipeline.ID(), Taker: partner, Term: f.pipeline.Term, Given: lane.Given}
	f.router.SendToShelf(new(fence))
	if lane.Door != nil && f.env.Now-f.since > testimonyAfter {
		f.env.Send(lane.Door.Leader, &wire.TestimonyRequest{Fence: fence, Door: lane.Door.Term})
	}
}

func (f *fencing) onFenced(m *wire.Fenced) {
	i := slices.Index(f.waiting, m.Taker)
	if m.Term != f.pipeline.Term || i < 0 {
		return
	}
	f.waiting = slices.Delete(f.waiting, i, i+1)
	f.pipeline.mark(m.Cut)
	for _, took := range m.Took {
		f.pipeline.Do(shelf.Change{AdoptGive: &shelf.AdoptGive{Taker: m.Taker, Took: took}})
		f.pipeline.OnCommit(Urgent, func() {
			for _, a := range took.Arrows {
				f.backlog.addForward(a, f.env.Now)
			}
		})
	}
}
