package salvage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	askAgainAfter = time.Second
	// asksPerTick spreads out a round, in which each shelf is sent all the names in question.
	asksPerTick = 8
	// holdupAfter is how long a round may last before the operator is told who is late.
	holdupAfter = 5 * time.Second
	// leastRounds are one after which every shelf shuns the lost, so that no object
	// can die any more; one to start the watches; and one to hear what they saw.
	leastRounds = 3
	// fenceTime is how long after the first of those the lost shelves may still be serving.
	// It allows for clocks that run at different rates.
	fenceTime = custody.PermitTime * 5 / 4
)

// inquest is an heir's inquiry into the shelves that were lost by some era. Round
// 0 asks their replicas, and each later one all live shelves.
type inquest struct {
	keeper *custody.Keeper
	router *route.Router
	lost   []object.ShelfID

	round    wire.Round
	began    time.Duration
	question wire.Summons
	readings map[speaker]*reading
	// last has the answers of the round before.
	last map[object.ShelfID]*evidence
	file *file
	// fencedAt is when the lost shelves have certainly stopped, once that is known.
	fencedAt time.Duration
}

// speaker is a live shelf, or a proxy that may have a replica of a lost one.
type speaker struct {
	shelf    object.ShelfID
	survivor object.ProxyID
}

// openInquest returns nil if the shelf has nothing to inherit, or may not have
// anything yet: until the atlas calls it open, it can be discarded as empty.
func openInquest(keeper *custody.Keeper, router *route.Router) *inquest {
	if !router.View.IsOpen(keeper.ID()) {
		return nil
	}
	q := &inquest{
		keeper: keeper, router: router, round: wire.Round{Era: router.View.Era(), Term: keeper.Term},
		began: router.Now, readings: map[speaker]*reading{}, file: newFile(),
	}
	for _, s := range router.View.Shelves {
		if s.Recovering() && s.Heir == keeper.ID() && !keeper.Draft.Findings.Covers(s.ID) {
			q.lost = append(q.lost, s.ID)
		}
	}
	if q.lost == nil {
		return nil
	}
	return q
}

// speakers lists those who must answer the round. No live shelf can be left out,
// since any might have an object; a silent replica only costs writes.
func (q *inquest) speakers() (all []speaker) {
	view := q.router.View
	for _, s := range view.Shelves {
		if q.round.Number > 0 && !s.Ended() {
			all = append(all, speaker{shelf: s.ID})
		} else if q.round.Number == 0 && slices.Contains(q.lost, s.ID) {
			for _, id := range view.Members(s.ID) {
				if state := view.Proxy(id).State; state != atlas.Absent && state != atlas.Removed {
					all = append(all, speaker{s.ID, id})
				}
			}
		}
	}
	return all
}

func (q *inquest) silent() []speaker {
	return slices.DeleteFunc(q.speakers(), func(s speaker) bool { return q.readings[s] != nil && q.readings[s].evidence != nil })
}

// tick asks those who have not answered, and returns the verdict once there is one.
func (q *inquest) tick() []*shelf.Revival {
	silent, asks := q.silent(), 0
	for _, s := range silent {
		if q.readings[s] == nil {
			q.readings[s] = &reading{}
		}
	}
	slices.SortStableFunc(silent, func(a, b speaker) int { return cmp.Compare(q.readings[a].askedAt, q.readings[b].askedAt) })
	for _, s := range silent {
		if r := q.readings[s]; asks < asksPerTick && (r.askedAt == 0 || q.router.Now-r.askedAt > askAgainAfter) {
			q.ask(s, r)
			asks++
		}
	}
	if wall, known := q.keeper.Wall(); len(silent) == 0 && known && q.fenceHolds() {
		return q.endRound(max(wall, q.router.Past()))
	}
	return nil
}

// fenceHolds reports whether a round that everybody has answered may end. Round 0 must have
// frozen a voter of each lost shelf, and round 1 is followed by a wait. See custody.Permit.
func (q *inquest) fenceHolds() bool {
	if q.round.Number == 0 {
		return len(q.unfenced()) == 0
	}
	if q.fencedAt == 0 {
		q.fencedAt = q.router.Now + fenceTime
	}
	return q.router.Now >= q.fencedAt
}

// unfenced lists the lost shelves that could still hear from all their voters.
func (q *inquest) unfenced() (ids []object.ShelfID) {
	for _, id := range q.lost {
		frozen := func(voter object.ProxyID) bool {
			r := q.readings[speaker{id, voter}]
			return r != nil && r.evidence != nil && r.evidence.Index > 0
		}
		if s := q.router.View.Shelf(id); !s.AssumedStopped && !slices.ContainsFunc(s.Constant, frozen) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (q *inquest) ask(s speaker, r *reading) {
	if s.survivor != 0 {
		q.router.Send(s.survivor, &wire.Exhume{Heir: q.keeper.ID(), Lost: s.shelf, Round: q.round, Offset: len(r.data)})
	} else {
		if r.askedAt != 0 {
			q.router.Doubt(s.shelf)
		}
		m := q.question
		m.To, m.Offset, m.Exhibits = s.shelf, len(r.data), q.last[s.shelf] == nil
		q.router.Post(&m)
	}
	r.askedAt = q.router.Now
}

func (q *inquest) hear(t *wire.Testimony) {
	if r := q.readings[speaker{t.Shelf, t.Survivor}]; r != nil && r.evidence == nil && t.Round == q.round {
		r.add(t)
	}
}

func (q *inquest) endRound(wall object.Millis) []*shelf.Revival {
	answers := map[object.ShelfID]*evidence{}
	if q.round.Number == 0 {
		q.chooseSurvivors()
	} else {
		for _, s := range q.speakers() {
			answers[s.shelf] = q.readings[s].evidence
			q.file.addTestimony(answers[s.shelf])
		}
	}
	buckets := q.unclaimed(answers)
	if q.conclusive(answers, buckets) {
		return q.file.judge(ruling{heir: q.keeper.ID(), era: q.round.Era, atlas: q.router.View.Version, horizon: wall + object.MaxLead}, answers, buckets)
	}
	q.round.Number++
	q.began, q.last, q.readings = q.router.Now, answers, map[speaker]*reading{}
	q.question = wire.Summons{Heir: q.keeper.ID(), Round: q.round, Keys: q.file.keys(), Buckets: buckets}
	return nil
}

// chooseSurvivors takes for each lost shelf the log that Raft would prefer.
func (q *inquest) chooseSurvivors() {
	for _, id := range q.lost {
		best, left := atlas.Source{Shelf: id}, &remains{}
		for _, member := range q.router.View.Members(id) {
			if r := q.readings[speaker{id, member}]; r != nil && r.evidence != nil &&
				cmp.Or(cmp.Compare(r.evidence.Term, best.Term), cmp.Compare(r.evidence.Index, best.Index)) > 0 {
				best, left = atlas.Source{Shelf: id, Survivor: member, Term: r.evidence.Term, Index: r.evidence.Index}, &r.evidence.Remains
			}
		}
		q.file.sources = append(q.file.sources, best)
		q.file.addRemains(left)
	}
}

// unclaimed lists the buckets that no live shelf has, and none is yet to create.
func (q *inquest) unclaimed(answers map[object.ShelfID]*evidence) (buckets []object.BucketID) {
	if len(answers) == 0 {
		return nil
	}
	claimed := map[object.BucketID]bool{}
	for _, e := range answers {
		maps.Copy(claimed, setOf(e.Buckets))
	}
	add := func(founder object.ShelfID, region string) {
		if e := answers[founder]; founder == 0 || e != nil && !slices.Contains(e.Founded, region) {
			return
		}
		for n := range object.BucketCount(region) {
			if id := (object.BucketID{Region: region, Number: uint16(n)}); !claimed[id] {
				buckets = append(buckets, id)
			}
		}
	}
	add(q.router.View.Founder, "")
	for _, region := range q.router.View.Regions {
		add(region.Founder, region.Name)
	}
	return buckets
}

// conclusive reports whether this round and the last show all that is alive: the
// same shelves answered both, they know of no others, each watched from one to the
// next, and they were asked about every name that is now in doubt.
func (q *inquest) conclusive(answers map[object.ShelfID]*evidence, buckets []object.BucketID) bool {
	previous := q.round
	previous.Number--
	for id, e := range answers {
		if q.last[id] == nil || e.Since != previous || int(e.Newest) > len(q.router.View.Shelves) {
			return false
		}
	}
	return q.round.Number >= leastRounds && len(answers) == len(q.last) &&
		slices.Equal(buckets, q.question.Buckets) && len(q.file.names) == len(q.question.Keys)
}

func (q *inquest) holdup() *atlas.Holdup {
	if q.router.Now-q.began < holdupAfter {
		return nil
	}
	late := &atlas.Holdup{}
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
	if late.Equal(&atlas.Holdup{}) {
		return nil // it only waits for time to pass
	}
	return late
}
