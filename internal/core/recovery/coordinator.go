package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	askAgainAfter = time.Second
	// asksPerTick spreads out a round, in which each shelf is sent all the names in question.
	asksPerTick = 8
	// waitingOnAfter is how long a round may last before the operator is told who is late.
	waitingOnAfter = 5 * time.Second
	// leastRounds are one after which every shelf shuns the lost, so that no object
	// can die any more; one to start the watches; and one to hear what they saw.
	leastRounds = 3
	// fenceTime is how long after the first of those the lost shelves may still be serving.
	// It allows for clocks that run at different rates.
	fenceTime = custody.PermitTime * 5 / 4
)

// coordinator is an heir's inquiry into the shelves that were lost by some era. Round
// 0 asks their replicas, and each later one all live shelves.
type coordinator struct {
	leader *custody.Leader
	router *locate.Router
	lost   []object.ShelfID

	round    wire.Round
	began    time.Duration
	request  wire.InventoryRequest
	readings map[responder]*reading
	// last has the answers of the round before.
	last     map[object.ShelfID]*inventory
	evidence *evidence
	// fencedAt is when the lost shelves have certainly stopped, once that is known.
	fencedAt time.Duration
}

// responder is a live shelf, or a proxy that may have a replica of a lost one.
type responder struct {
	shelf    object.ShelfID
	survivor object.ProxyID
}

// newCoordinator returns nil if the shelf has nothing to inherit, or may not have
// anything yet: until the atlas calls it open, it can be discarded as empty.
func newCoordinator(leader *custody.Leader, router *locate.Router) *coordinator {
	if !router.View.IsOpen(leader.ID()) {
		return nil
	}
	q := &coordinator{
		leader: leader, router: router, round: wire.Round{Epoch: router.View.RecoveryEpoch(), Term: leader.Term},
		began: router.Now, readings: map[responder]*reading{}, evidence: newEvidence(),
	}
	for _, s := range router.View.Shelves {
		if s.Recovering() && s.Successor == leader.ID() && !leader.Draft.Recovery.Covers(s.ID) {
			q.lost = append(q.lost, s.ID)
		}
	}
	if q.lost == nil {
		return nil
	}
	return q
}

// responders lists those who must answer the round. No live shelf can be left out,
// since any might have an object; a silent replica only costs writes.
func (q *coordinator) responders() (all []responder) {
	view := q.router.View
	for _, s := range view.Shelves {
		if q.round.Number > 0 && !s.Ended() {
			all = append(all, responder{shelf: s.ID})
		} else if q.round.Number == 0 && slices.Contains(q.lost, s.ID) {
			for _, id := range view.Members(s.ID) {
				if state := view.Proxy(id).State; state != atlas.Absent && state != atlas.Removed {
					all = append(all, responder{s.ID, id})
				}
			}
		}
	}
	return all
}

func (q *coordinator) silent() []responder {
	return slices.DeleteFunc(q.responders(), func(s responder) bool { return q.readings[s] != nil && q.readings[s].inventory != nil })
}

// tick asks those who have not answered, and returns the verdict once there is one.
func (q *coordinator) tick() []*shelf.Revival {
	silent, asks := q.silent(), 0
	for _, s := range silent {
		if q.readings[s] == nil {
			q.readings[s] = &reading{}
		}
	}
	slices.SortStableFunc(silent, func(a, b responder) int { return cmp.Compare(q.readings[a].askedAt, q.readings[b].askedAt) })
	for _, s := range silent {
		if r := q.readings[s]; asks < asksPerTick && (r.askedAt == 0 || q.router.Now-r.askedAt > askAgainAfter) {
			q.ask(s, r)
			asks++
		}
	}
	if wall, known := q.leader.Wall(); len(silent) == 0 && known && q.fenceHolds() {
		return q.endRound(max(wall, q.router.Past()))
	}
	return nil
}

// fenceHolds reports whether a round that everybody has answered may end. Round 0 must have
// frozen a voter of each lost shelf, and round 1 is followed by a wait. See custody.Permit.
func (q *coordinator) fenceHolds() bool {
	if q.round.Number == 0 {
		return len(q.unfenced()) == 0
	}
	if q.fencedAt == 0 {
		q.fencedAt = q.router.Now + fenceTime
	}
	return q.router.Now >= q.fencedAt
}

// unfenced lists the lost shelves that could still hear from all their voters.
func (q *coordinator) unfenced() (ids []object.ShelfID) {
	for _, id := range q.lost {
		frozen := func(voter object.ProxyID) bool {
			r := q.readings[responder{id, voter}]
			return r != nil && r.inventory != nil && r.inventory.Index > 0
		}
		if s := q.router.View.Shelf(id); !s.AssumedStopped && !slices.ContainsFunc(s.Constant, frozen) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (q *coordinator) ask(s responder, r *reading) {
	if s.survivor != 0 {
		q.router.Send(s.survivor, &wire.FetchReplica{Successor: q.leader.ID(), Lost: s.shelf, Round: q.round, Offset: len(r.data)})
	} else {
		if r.askedAt != 0 {
			q.router.RefreshLeader(s.shelf)
		}
		m := q.request
		m.To, m.Offset, m.WithParcels = s.shelf, len(r.data), q.last[s.shelf] == nil
		q.router.SendToShelf(&m)
	}
	r.askedAt = q.router.Now
}

func (q *coordinator) hear(t *wire.InventoryPage) {
	if r := q.readings[responder{t.Shelf, t.Survivor}]; r != nil && r.inventory == nil && t.Round == q.round {
		r.add(t)
	}
}

func (q *coordinator) endRound(wall object.Millis) []*shelf.Revival {
	answers := map[object.ShelfID]*inventory{}
	if q.round.Number == 0 {
		q.chooseSurvivors()
	} else {
		for _, s := range q.responders() {
			answers[s.shelf] = q.readings[s].inventory
			q.evidence.addInventory(answers[s.shelf])
		}
	}
	buckets := q.unclaimed(answers)
	if q.conclusive(answers, buckets) {
		return q.evidence.decide(plan{successor: q.leader.ID(), epoch: q.round.Epoch, atlas: q.router.View.Version, horizon: wall + object.MaxLead}, answers, buckets)
	}
	q.round.Number++
	q.began, q.last, q.readings = q.router.Now, answers, map[responder]*reading{}
	q.request = wire.InventoryRequest{Successor: q.leader.ID(), Round: q.round, Keys: q.evidence.keys(), Buckets: buckets}
	return nil
}

// chooseSurvivors takes for each lost shelf the log that Raft would prefer.
func (q *coordinator) chooseSurvivors() {
	for _, id := range q.lost {
		best, left := atlas.Source{Shelf: id}, &remains{}
		for _, member := range q.router.View.Members(id) {
			if r := q.readings[responder{id, member}]; r != nil && r.inventory != nil &&
				cmp.Or(cmp.Compare(r.inventory.Term, best.Term), cmp.Compare(r.inventory.Index, best.Index)) > 0 {
				best, left = atlas.Source{Shelf: id, Survivor: member, Term: r.inventory.Term, Index: r.inventory.Index}, &r.inventory.Remains
			}
		}
		q.evidence.sources = append(q.evidence.sources, best)
		q.evidence.addRemains(left)
	}
}

// unclaimed lists the buckets that no live shelf has, and none is yet to create.
func (q *coordinator) unclaimed(answers map[object.ShelfID]*inventory) (buckets []object.BucketID) {
	if len(answers) == 0 {
		return nil
	}
	claimed := map[object.BucketID]bool{}
	for _, e := range answers {
		maps.Copy(claimed, setOf(e.Buckets))
	}
	add := func(founder object.ShelfID, region string) {
		if e := answers[founder]; founder == 0 || e != nil && !slices.Contains(e.CreatedBuckets, region) {
			return
		}
		for n := range object.BucketCount(region) {
			if id := (object.BucketID{Region: region, Number: uint16(n)}); !claimed[id] {
				buckets = append(buckets, id)
			}
		}
	}
	add(q.router.View.BucketCreator, "")
	for _, region := range q.router.View.Regions {
		add(region.BucketCreator, region.Name)
	}
	return buckets
}

// conclusive reports whether this round and the last show all that is alive: the
// same shelves answered both, they know of no others, each watched from one to the
// next, and they were asked about every name that is now in doubt.
func (q *coordinator) conclusive(answers map[object.ShelfID]*inventory, buckets []object.BucketID) bool {
	previous := q.round
	previous.Number--
	for id, e := range answers {
		if q.last[id] == nil || e.Since != previous || int(e.Newest) > len(q.router.View.Shelves) {
			return false
		}
	}
	return q.round.Number >= leastRounds && len(answers) == len(q.last) &&
		slices.Equal(buckets, q.request.Buckets) && len(q.evidence.names) == len(q.request.Keys)
}

func (q *coordinator) waitingOn() *atlas.WaitingOn {
	if q.router.Now-q.began < waitingOnAfter {
		return nil
	}
	late := &atlas.WaitingOn{}
	if q.round.Number == 0 {
		late.Unfenced = q.unfenced()
	}
	for _, s := range q.silent() {
		if s.survivor == 0 {
			late.Shelves = append(late.Shelves, s.shelf)
		} else if !slices.Contains(late.Proxies, s.survivor) {
			late.Proxies = append(late.Proxies, s.survivor)
		}
	}
	if late.Equal(&atlas.WaitingOn{}) {
		return nil // it only waits for time to pass
	}
	return late
}
