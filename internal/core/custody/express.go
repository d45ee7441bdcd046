package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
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
// parcel may pass straight on, as a visitor does that was sent to the wrong shelf
// of the right region. Its sender keeps offering that same state until the take
// commits, so if the take is lost too, the new leader just leaves the object out.
//
// The price is that a shelf cannot finish a failover while a partner has no
// leader. So partners are only neighbours, and only while parcels flow.

const (
	fenceEvery   = 250 * time.Millisecond
	partnerIdles = 2 * time.Minute
)

// fencing is a new leader's inquiry among the partners.
type fencing struct {
	partners []object.ShelfID // that have not answered yet
	askedAt  time.Duration
}

// partnered reports whether express parcels may go to a shelf now, and arranges
// for later ones to. Only one change to a partnership is under way at a time, so
// if the draft and the committed state both have it, so does every log between.
func (k *Leader) partnered(to object.ShelfID) bool {
	if k.Draft.Sealed || k.Draft.FencedLost(to) || !k.router.View.SameRegion(k.ID(), to) {
		return false
	}
	drafted, committed := k.Draft.HasPartner(to), k.Committed.HasPartner(to)
	if !drafted && !committed {
		k.Do(shelf.Change{Partner: &shelf.Partner{Shelf: to}})
		k.lane(shelf.Lane{Peer: to, Express: true}).usedAt = k.router.Now
	}
	return drafted && committed
}

// dropPartners ends the partnerships that are not worth their risk. Every give
// is earlier in the log, so a leader that sees the end has nothing to ask.
func (k *Leader) dropPartners() {
	for _, id := range k.Committed.Partners {
		lane := shelf.Lane{Peer: id, Express: true}
		if k.Draft.HasPartner(id) && (!k.CanGive(id) || k.router.Now-k.lane(lane).usedAt > partnerIdles) {
			k.Do(shelf.Change{Partner: &shelf.Partner{Shelf: id, Remove: true}})
		}
	}
}

func (k *Leader) startFencing() {
	k.fencing.partners = slices.Clone(k.Committed.Partners)
	k.tickFencing()
}

func (k *Leader) tickFencing() {
	// A shelf retires only when all the express gives that it took have committed.
	k.fencing.partners = slices.DeleteFunc(k.fencing.partners, func(id object.ShelfID) bool {
		partner := k.router.View.Shelf(id)
		return partner != nil && partner.State == atlas.Retired
	})
	if k.fencing.askedAt != 0 && k.router.Now-k.fencing.askedAt < fenceEvery {
		return
	}
	for _, id := range k.fencing.partners {
		if k.fence(id); k.fencing.askedAt != 0 {
			k.router.RefreshLeader(id)
		}
	}
	k.fencing.askedAt = k.router.Now
}

func (k *Leader) fence(partner object.ShelfID) {
	if slices.Contains(k.fencing.partners, partner) {
		given := k.Committed.Lane(shelf.Lane{Peer: partner, Express: true}).Given
		k.router.SendToShelf(&wire.Fence{Giver: k.ID(), Taker: partner, Term: k.Term, Given: given})
	}
}

func (k *Leader) onFence(m *wire.Fence) {
	traffic := k.Draft.Lane(shelf.Lane{Peer: m.Giver, Express: true})
	if m.Term < traffic.Fence {
		return
	}
	answer := &wire.Fenced{Giver: m.Giver, Taker: k.ID(), Term: m.Term}
	for _, took := range traffic.Unconfirmed {
		if took.Number > m.Given {
			answer.Took = append(answer.Took, took)
		}
	}
	k.Do(shelf.Change{Fence: &shelf.Fence{Giver: m.Giver, Term: m.Term}})
	k.OnCommit(Urgent, func() { k.router.SendToShelf(answer) })
}

func (k *Leader) onFenced(m *wire.Fenced) {
	i := slices.Index(k.fencing.partners, m.Taker)
	if m.Term != k.Term || i < 0 {
		return
	}
	k.fencing.partners = slices.Delete(k.fencing.partners, i, i+1)
	for _, took := range m.Took {
		k.Do(shelf.Change{AdoptGive: &shelf.AdoptGive{Taker: m.Taker, Took: took}})
		k.OnCommit(Urgent, func() {
			for _, a := range took.Arrows {
				k.maintenance.addForward(a, k.router.Now)
			}
		})
	}
}
