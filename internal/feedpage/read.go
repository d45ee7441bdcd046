// Package feedpage makes the pages that consumers of a change feed get. Package changefeed keeps the records, and has the promises.
//
// Any proxy makes a page, by asking the nearest keeper of each stream, and the others if that one cannot help.
// It calls records lost only if every keeper that may have them denies it. A start at some time has a gap unless
// a keeper can show that nothing since is missing (seek.go). A snapshot is read from the parts of a cut, as a backup is (snapshot.go).
// A shelf's records come in order. Those of different shelves do not, so a consumer orders a key's changes by version.
//
// It is a client of the keepers, and remembers nothing between pages. Its caller carries the questions, so the simulator runs it too.
package feedpage

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Page is what a consumer gets at once.
type Page struct {
	// Records are encoded, in one piece for each shelf that had some.
	Records [][]byte
	// Snapshot says that they are objects of a snapshot, and no changes.
	Snapshot bool
	Gaps     []Gap
	// Unreached are the shelves that could not be read. More says that others have more to give.
	Unreached []object.ShelfID
	More      bool
	Cursor    *changefeed.Cursor
	// Spoiled says why a snapshot cannot be read on. The rest is then of no use.
	Spoiled error
}

// Gap stands for changes of one shelf that the consumer will not get. Shelf 0 is for those of all, from before the feed.
type Gap struct {
	Shelf  object.ShelfID
	Reason Reason
	// Operations is 0 if their number is not known.
	Operations uint64
}

// Reason is the cause of a gap.
type Reason string

// The reasons.
const (
	Dropped   Reason = "dropped"   // no proxy has them any more
	Recovered Reason = "recovered" // the shelf was lost, and its objects may have gone back
	Rewound   Reason = "rewound"   // the shelf has gone on from old disks
)

// Reader is a proxy that makes pages of a feed.
type Reader struct {
	Atlas *atlas.Atlas
	Self  object.ProxyID
	Feed  *atlas.Feed
	// Bytes is the size at which a page is full.
	Bytes int
	// FromLeaders takes only a leader's proof for it that a shelf has no more.
	FromLeaders bool
	// Past is a time that has come, both surely and by the cluster's clock.
	Past object.Millis
	// Silent reports whether a proxy has lately failed to answer. It is then not asked.
	Silent func(object.ProxyID) bool
}

// Read makes one page. Its caller puts all the questions of Next at once, passes their answers to Hear,
// and repeats that until there are none. Page then has the result.
type Read struct {
	Reader
	question changefeed.Question // without its wants
	tasks    []*task
	page     Page
	taken    int // bytes
	rounds   int
	// outdated is set if some proxy has a newer atlas, which may name other keepers.
	outdated bool
	// again takes over once a read of records has no more questions. See seekAgain.
	again *Read
}

// task is a read's work on one shelf.
type task struct {
	changefeed.Want
	*changefeed.Progress
	unasked   []object.ProxyID // nearest first
	awaited   []object.ProxyID // those of its sources that should answer, and have not
	heard     []changefeed.Batch
	ofKeepers []changefeed.Batch // those of heard that keepers have sent
	settled   bool
}

// Read begins the page after a cursor, which it leaves as it is.
func (reader Reader) Read(from *changefeed.Cursor) *Read {
	r := reader.begin(from)
	switch snapshot := r.page.Cursor.Snapshot; {
	case snapshot == nil:
		r.planRecords()
	case snapshot.Surveyed:
		r.planObjects()
	default:
		r.planSurvey()
	}
	r.ration()
	return r
}

func (reader Reader) begin(from *changefeed.Cursor) *Read {
	return &Read{Reader: reader, question: changefeed.Question{Feed: from.Feed, Filter: from.Filter}, page: Page{Cursor: extended(from, reader.Atlas)}}
}

func (r *Read) progress(id object.ShelfID) *changefeed.Progress { return &r.page.Cursor.Shelves[id-1] }

func (r *Read) planRecords() {
	if r.FromLeaders {
		r.question.Since = changefeed.Now
	}
	for i := range r.Atlas.Shelves {
		s := &r.Atlas.Shelves[i]
		switch p := r.progress(s.ID); {
		case p.Over:
		case s.Recovering(): // its gap waits, so that a snapshot can be taken after it
			r.page.Unreached = append(r.page.Unreached, s.ID)
		case s.State == atlas.Lost:
			*p = changefeed.Progress{Over: true}
			if !slices.Contains(r.Feed.LostBefore, s.ID) {
				r.page.Gaps = append(r.page.Gaps, Gap{Shelf: s.ID, Reason: Recovered})
			}
		case s.State == atlas.Retired && p.At.Next >= s.Remains.Length(r.Feed.ID):
			if contradicts(p.At, endOf(r.Atlas, r.Feed.ID, s)) {
				r.page.Gaps = append(r.page.Gaps, Gap{Shelf: s.ID, Reason: Rewound})
			}
			*p = changefeed.Progress{Over: true}
		default:
			r.add(changefeed.Want{Shelf: s.ID, From: p.At})
		}
	}
}

func (r *Read) add(w changefeed.Want) {
	a, here := r.Atlas, r.Atlas.Proxy(r.Self).Region
	t := &task{Want: w, Progress: r.progress(w.Shelf)}
	for _, id := range sources(a, w.Shelf) {
		if a.Proxy(id).State != atlas.Absent || slices.Contains(changefeed.Keepers(a, w.Shelf), id) && !r.hasMostKeepers(w.Shelf) {
			t.awaited = append(t.awaited, id)
		}
		if id == r.Self || a.Proxy(id).State != atlas.Absent && !r.Silent(id) {
			t.unasked = append(t.unasked, id)
		}
	}
	distance := func(id object.ProxyID) int64 {
		switch p := a.Proxy(id); {
		case id == r.Self:
			return -1
		case p.State == atlas.Down:
			return 1 << 62
		default:
			return int64(a.RoundTrip(here, p.Region))
		}
	}
	slices.SortStableFunc(t.unasked, func(x, y object.ProxyID) int { return cmp.Compare(distance(x), distance(y)) })
	r.tasks = append(r.tasks, t)
}

// hasMostKeepers reports whether the keepers that are not absent can speak for a stream.
func (r *Read) hasMostKeepers(id object.ShelfID) bool {
	all := changefeed.Keepers(r.Atlas, id)
	present := slices.DeleteFunc(slices.Clone(all), func(id object.ProxyID) bool { return r.Atlas.Proxy(id).State == atlas.Absent })
	return 2*len(present) > len(all)
}

// ration shares out the page's bytes: a quarter evenly, and the rest by what each shelf gave last time.
func (r *Read) ration() {
	appetite := func(t *task) int { return 1 << min(int(t.Appetite), bits.Len(changefeed.MaxPageBytes)) }
	sum := 0
	for _, t := range r.tasks {
		sum += appetite(t)
	}
	for _, t := range r.tasks {
		t.Bytes = r.Bytes/4/len(r.tasks) + r.Bytes*3/4*appetite(t)/sum
	}
}

// Next returns the questions of the next round. Each shelf's nearest source is asked first, and if need be all the others next.
func (r *Read) Next() []changefeed.Ask {
	if r.again != nil {
		return r.again.Next()
	}
	r.rounds++
	questions := map[object.ProxyID]*changefeed.Question{}
	for _, t := range r.tasks {
		if t.settled {
			continue
		}
		count := len(t.unasked)
		if r.rounds == 1 && r.question.Kind != changefeed.Positions {
			count = min(count, 1)
		}
		for _, id := range t.unasked[:count] {
			if questions[id] == nil {
				questions[id] = new(r.question)
			}
			questions[id].Wants = append(questions[id].Wants, t.Want)
		}
		t.unasked = t.unasked[count:]
	}
	if len(questions) == 0 && r.question.Kind == changefeed.Records {
		r.again = r.seekAgain()
		return r.again.Next()
	}
	return changefeed.InOrder(questions)
}

// Hear takes an answer.
func (r *Read) Hear(asked changefeed.Ask, answer *changefeed.Answer) {
	if asked.Question.Kind != r.question.Kind {
		r.again.Hear(asked, answer)
		return
	}
	if len(answer.Batches) != len(asked.Question.Wants) {
		return
	}
	r.outdated = r.outdated || answer.Atlas > r.Atlas.Version
	for i, w := range asked.Question.Wants {
		at, _ := slices.BinarySearchFunc(r.tasks, w.Shelf, func(t *task, id object.ShelfID) int { return cmp.Compare(t.Shelf, id) })
		t, b := r.tasks[at], &answer.Batches[i]
		t.awaited = slices.DeleteFunc(t.awaited, func(id object.ProxyID) bool { return id == asked.To })
		switch {
		case t.settled:
		case r.settles(t, b):
			t.settled = true
			t.heard = []changefeed.Batch{*b}
			r.take(t, b)
		case b.Status == changefeed.AtEnd && r.rounds == 1: // the leader is asked only for the rest
			r.take(t, b)
			t.From = t.At
			fallthrough
		default:
			t.heard = append(t.heard, *b)
			if slices.Contains(changefeed.Keepers(r.Atlas, t.Shelf), asked.To) {
				t.ofKeepers = append(t.ofKeepers, *b)
			}
		}
	}
}

// Settled reports whether no further answer could change the page.
func (r *Read) Settled() bool {
	return !slices.ContainsFunc(r.tasks, func(t *task) bool { return !t.settled })
}

func (r *Read) settles(t *task, b *changefeed.Batch) bool {
	switch {
	case b.Status < changefeed.More || r.question.Kind == changefeed.Positions:
		return false
	case b.Status == changefeed.AtEnd && r.FromLeaders && !r.Atlas.Shelf(t.Shelf).Ended():
		return false
	case b.Status == changefeed.More || b.To != t.From || r.question.Kind != changefeed.Records:
		return true
	}
	// A retired shelf is asked only for records that are known to have been made.
	return !r.Atlas.Shelf(t.Shelf).Ended() && (b.Status == changefeed.AtLeadersEnd || !r.FromLeaders)
}

// take adds a batch to the page, unless that is full.
func (r *Read) take(t *task, b *changefeed.Batch) {
	if r.question.Kind == changefeed.Surveys {
		return
	}
	if r.taken >= r.Bytes {
		r.page.More = true
		return
	}
	r.taken += len(b.Records)
	if records := fromStart(t.Progress, b.Records); len(records) > 0 {
		r.page.Records = append(r.page.Records, records)
	}
	t.Appetite = uint8(bits.Len(uint(len(b.Records))))
	if b.Status == changefeed.More {
		t.Appetite = uint8(bits.Len(uint(r.Bytes)))
	}
	r.page.More = r.page.More || b.Status == changefeed.More || b.To.Next < r.Atlas.Shelf(t.Shelf).Remains.Length(r.Feed.ID)
	if r.question.Kind == changefeed.Objects {
		t.Copied, t.Copying = b.To.Next, b.Status == changefeed.More
	} else {
		t.At = b.To
	}
}

// Page ends the read.
func (r *Read) Page() *Page {
	for _, t := range r.tasks {
		switch {
		case t.settled:
		case r.question.Kind == changefeed.Positions:
			r.place(t)
		case r.question.Kind == changefeed.Objects && len(t.awaited) == 0:
			r.page.Spoiled = fmt.Errorf("%w: no proxy has the part of shelf %d any more", ErrExpired, t.Shelf)
		case r.question.Kind != changefeed.Records || !r.takeFromFollower(t) && !r.placeAgain(t) && !r.skip(t):
			r.page.Unreached = append(r.page.Unreached, t.Shelf)
		}
	}
	if r.question.Kind == changefeed.Positions && r.precedesFeed() || r.startsUntimed() {
		r.page.Gaps = append(r.page.Gaps, Gap{Reason: Dropped})
	}
	if r.question.Kind == changefeed.Surveys && r.page.Spoiled == nil && r.Settled() {
		r.page.Spoiled = r.endSurvey()
	}
	noteEnds(r.page.Cursor, r.Atlas)
	mayLackShelves := r.outdated && r.question.NeedsProofs()
	r.page.More = r.page.More || r.page.Snapshot || len(r.page.Gaps) > 0 || mayLackShelves
	return &r.page
}

// takeFromFollower reports whether one has sent records that the leader has not. The next page asks the leader for the rest.
func (r *Read) takeFromFollower(t *task) bool {
	i := slices.IndexFunc(t.heard, func(b changefeed.Batch) bool { return b.Status == changefeed.AtEnd && b.To.Next > t.At.Next })
	if i >= 0 {
		r.take(t, &t.heard[i])
		r.page.More = true
	}
	return i >= 0
}

// skip leaves a gap if every source of a stream has denied that it has the next record, and reports whether it did.
// A leaver that is silent may have the only copies, so until it answers the gap covers only what the feed's limits have ended.
func (r *Read) skip(t *task) bool {
	s := r.Atlas.Shelf(t.Shelf)
	mayServe := func(b changefeed.Batch) bool { return b.Status == changefeed.Unsure || b.Status >= changefeed.More }
	stays := func(id object.ProxyID) bool { return r.Atlas.Proxy(id).State != atlas.Leaving }
	if r.outdated || slices.ContainsFunc(t.awaited, stays) || slices.ContainsFunc(t.heard, mayServe) {
		return false
	}
	resume, ended := s.Remains.Length(r.Feed.ID), uint64(0)
	for _, b := range t.heard {
		ended = max(ended, b.Ended)
		if b.Status == changefeed.Diverged && len(t.awaited) == 0 && (b.To.Next == t.At.Next || r.beyondAll(t)) {
			t.At = changefeed.Position{Next: b.To.Next}
			r.page.Gaps = append(r.page.Gaps, Gap{Shelf: t.Shelf, Reason: Rewound})
			return true
		}
		if b.Status == changefeed.Skipped && (resume == 0 || b.To.Next < resume) {
			resume = b.To.Next
		}
	}
	if len(t.awaited) > 0 {
		resume = min(resume, ended)
	}
	if resume <= t.At.Next {
		return false
	}
	r.page.Gaps = append(r.page.Gaps, Gap{t.Shelf, Dropped, resume - t.At.Next})
	t.At = changefeed.Position{Next: resume}
	return true
}

// beyondAll reports whether a cursor has passed the end of a stream by the word of all its keepers. One leader's may be out of date.
func (r *Read) beyondAll(t *task) bool {
	behind := func(b changefeed.Batch) bool { return b.To.Next < t.At.Next }
	return r.mostKeepers(t, behind) && !slices.ContainsFunc(t.ofKeepers, func(b changefeed.Batch) bool { return !behind(b) })
}

// mostKeepers reports whether most of a stream's keepers have sent some kind of batch.
func (r *Read) mostKeepers(t *task, say func(changefeed.Batch) bool) bool {
	count := 0
	for _, b := range t.ofKeepers {
		if say(b) {
			count++
		}
	}
	return 2*count > len(changefeed.Keepers(r.Atlas, t.Shelf))
}

// sources lists the proxies that may have a shelf's records: its keepers, those that were so lately, and those that wait to leave.
func sources(a *atlas.Atlas, id object.ShelfID) (ids []object.ProxyID) {
	for s := range changefeed.Lineage(a, id) {
		ids = append(append(ids, s.Voters...), s.Former...)
		if s.Remains != nil {
			ids = append(ids, s.Remains.Voters...)
		}
	}
	for i := range a.Proxies {
		if a.Proxies[i].State == atlas.Leaving {
			ids = append(ids, a.Proxies[i].ID)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id object.ProxyID) bool { return a.Proxy(id).State == atlas.Removed })
}

// extended returns a copy that has all of an atlas's shelves.
func extended(c *changefeed.Cursor, a *atlas.Atlas) *changefeed.Cursor {
	next := *c
	next.Shelves = make([]changefeed.Progress, max(len(c.Shelves), len(a.Shelves)))
	copy(next.Shelves, c.Shelves)
	next.Snapshot = nil
	if InSnapshot(c) {
		next.Snapshot = new(*c.Snapshot)
	}
	return &next
}
