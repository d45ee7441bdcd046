package feedpage

import (
	"slices"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// datedBeforePast is how long before Reader.Past a later change may be dated. Its shelf's clocks may be slow, and its holder's past a little behind.
const datedBeforePast = shelf.SlowClocks + 2000

// Seek begins a consumer's first page, which has no records. Its cursor is before the changes that are dated at or after some time.
func (reader Reader) Seek(filter changefeed.Filter, since object.Millis) *Read {
	r := reader.begin(NewCursor(reader.Feed, filter))
	r.question.Kind, r.question.Since = changefeed.Positions, since
	r.page.More = true
	for i := range r.Atlas.Shelves {
		switch s := &r.Atlas.Shelves[i]; {
		case s.Recovering():
		case s.Ended() && (since == changefeed.Now || changefeed.FinalLength(r.Atlas, changefeed.StreamID{Feed: r.Feed.ID, Shelf: s.ID}) == 0 || slices.Contains(r.Feed.LostBefore, s.ID)):
			r.progress(s.ID).Over = true
		default:
			r.add(changefeed.Want{Shelf: s.ID})
		}
	}
	return r
}

// place chooses among the positions that a stream's sources have named. A stream that nobody can place is read
// from its first record, since an early start costs only work or a gap, where a late one would hide changes.
func (r *Read) place(t *task) {
	doubtful := r.outdated || len(t.awaited) > 0 || len(t.positions(changefeed.Unsure)) > 0
	shown, skipped := t.positions(changefeed.More), t.positions(changefeed.Skipped)
	if r.question.Since == changefeed.Oldest && !r.Atlas.IsLost(t.Shelf) { // an earlier build says Skipped of what has expired
		shown = append(shown, skipped...)
	}
	switch since := r.question.Since; {
	case r.Atlas.IsLost(t.Shelf): // unless it is over, the next page has its gap
		t.Over = slices.Contains(shown, changefeed.Endless)
	case len(shown) > 0 && since == changefeed.Now:
		t.At.Next = slices.Max(shown)
	case since == changefeed.Oldest && doubtful && !r.mostKeepers(t, func(b changefeed.Batch) bool { return b.Status == changefeed.More || b.Status == changefeed.Skipped }):
	case since == changefeed.Oldest && r.lacksLastVoters(t) && !t.expiredBefore(shown):
	case len(shown) > 0:
		t.At.Next = slices.Min(shown)
	case since == changefeed.Oldest:
		t.At.Next = r.Atlas.Shelf(t.Shelf).Remains.Length(r.Feed.ID)
	case len(skipped) > 0 && !doubtful:
		t.At.Next = slices.Min(skipped)
		r.page.Gaps = append(r.page.Gaps, Gap{Shelf: t.Shelf, Reason: Dropped})
	case since == changefeed.Now:
		t.Since = max(r.Past-datedBeforePast, 0)
	default:
		t.Since = since
	}
	for _, b := range t.heard {
		if b.To.Next == t.At.Next && b.To.Sum != 0 {
			t.At = b.To
		}
	}
}

// seekAgain asks where to start the streams that nobody could place, and whose next records have turned out to be gone.
func (r *Read) seekAgain() *Read {
	again := &Read{Reader: r.Reader, question: changefeed.Question{Kind: changefeed.Positions, Feed: r.Feed.ID}, page: Page{Cursor: r.page.Cursor}}
	for _, t := range r.tasks {
		if !t.settled && t.Since != 0 && len(t.heard) > 0 {
			again.question.Since = t.Since // which is the same for all
			again.add(changefeed.Want{Shelf: t.Shelf})
		}
	}
	return again
}

// placeAgain passes over missing records if a keeper has shown that they precede the consumer's start, and reports whether it did.
func (r *Read) placeAgain(t *task) bool {
	if r.again == nil {
		return false
	}
	for _, sought := range r.again.tasks {
		if shown := sought.positions(changefeed.More); sought.Shelf == t.Shelf && len(shown) > 0 && slices.Min(shown) > t.At.Next {
			r.again.place(sought)
			t.Since, r.page.More = 0, true
			return true
		}
	}
	return false
}

// lacksLastVoters reports whether a retired shelf's oldest records may be only with proxies that have not answered, absent ones included.
// Its keepers may have yet to get them from its last voters, or from those of a successor that has retired too.
func (r *Read) lacksLastVoters(t *task) bool {
	silent := func(id object.ProxyID) bool {
		return slices.Contains(t.awaited, id) || r.Atlas.Proxy(id).State == atlas.Absent
	}
	for s := range changefeed.Lineage(r.Atlas, t.Shelf) {
		if s.Remains == nil {
			continue
		}
		left := slices.DeleteFunc(slices.Clone(s.Remains.Voters), func(id object.ProxyID) bool { return r.Atlas.Proxy(id).State == atlas.Removed })
		if answered := slices.DeleteFunc(slices.Clone(left), silent); len(left) > 0 && 2*len(answered) <= len(left) {
			return true
		}
	}
	return false
}

// expiredBefore reports whether a source has said that the feed's limits have ended all records before the first of some positions.
func (t *task) expiredBefore(shown []uint64) bool {
	return len(shown) > 0 && slices.ContainsFunc(t.heard, func(b changefeed.Batch) bool { return b.Ended >= slices.Min(shown) })
}

// fromStart leaves out the encoded records that come before the consumer's start.
func fromStart(p *changefeed.Progress, records []byte) []byte {
	if p.Since == 0 {
		return records
	}
	_ = changefeed.Each(records, func(r *changefeed.Record, encoded []byte) bool { // the page's encoder reports what does not decode
		if r.At < p.Since {
			records = records[len(encoded):]
		} else {
			p.Since = 0
		}
		return p.Since != 0
	})
	return records
}

// positions lists those that have come with some status.
func (t *task) positions(status changefeed.Status) (numbers []uint64) {
	for _, b := range t.heard {
		if b.Status == status {
			numbers = append(numbers, b.To.Next)
		}
	}
	return numbers
}

// precedesFeed reports whether a consumer has asked for a time from which the feed cannot show to have had every change.
// If the feed's birth has no date, or one that its own changes belie, it takes a change that is older than that time.
func (r *Read) precedesFeed() bool {
	switch since, birth := r.question.Since, r.Feed.Birth; {
	case since == changefeed.Oldest || since == changefeed.Now:
		return false
	case birth != nil && since >= birth.Asked:
		return birth.In == 0 || since < birth.At
	}
	return !slices.ContainsFunc(r.tasks, func(t *task) bool {
		return slices.ContainsFunc(t.positions(changefeed.More), func(number uint64) bool { return number > 0 })
	})
}

// startsUntimed reports whether changes from after the time that a consumer has asked for may be dated before it.
func (r *Read) startsUntimed() bool {
	since, steps := r.question.Since, r.Atlas.Steps
	beforeAStep := len(steps) > 0 && since < steps[len(steps)-1]
	return r.question.Kind == changefeed.Positions && since != changefeed.Oldest && (beforeAStep || object.Dates{Later: r.Atlas.Untimed}.Has(since))
}

// askersSlack is how far a consumer's clock may be ahead without that counting, and covers the time that its request has taken.
const askersSlack object.Millis = 2000

// StartFor returns the date to start from, for a time that a consumer has named while its clock was some way ahead of the cluster's dates.
// Nothing shows which of the two is right, or by which it has taken that time. So this is the earlier reading: an early start only costs work.
func StartFor(since, lead object.Millis) object.Millis {
	if lead <= askersSlack || since == changefeed.Oldest || since == changefeed.Now {
		return since
	}
	return max(since-lead-askersSlack, 1)
}
