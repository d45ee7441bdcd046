package invariants

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/library/allot"
)

// closeAllotment books an allotment's final value to its block. All follow-ups have run by
// then, so it must have nothing left to report.
func (b *books) closeAllotment(e entry[allot.Allotment]) {
	v := &e.value
	if v.Held != 0 || v.Sold != 0 || v.Revenue != 0 {
		b.report.Add(NotArrived, "%s has not reported %d held, %d sold and %d of revenue", e.key, v.Held, v.Sold, v.Revenue)
	}
	block := b.account(object.Key(v.Block))
	b.holders = append(b.holders, e.key)
	b.assign(block, v.Free, v.Seats, ^owner(len(b.holders)-1))
	block.lent += v.Free
	if e.doubtful {
		block.doubtful = true
		b.account(object.Key(v.Counter)).doubtful = true
	}
}

// checkCopies demands that the last prices have reached every region.
func (b *books) checkCopies(book entry[allot.Prices]) {
	for _, region := range slices.Sorted(maps.Keys(book.value.Copies)) {
		a := b.account(object.Key(book.value.Copies[region]))
		if a.final == nil || a.final.Version == 0 {
			b.report.Add(NotArrived, "%s was never read, or does not exist", a.key)
		} else if c := finalEntry[allot.PriceCopy](b, a).value; c.Revision != book.value.Revision || c.Tiers != book.value.Tiers {
			b.report.Add(NotArrived, "%s has revision %d, %v, and %s has %d, %v", a.key, c.Revision, c.Tiers, book.key, book.value.Revision, book.value.Tiers)
		}
	}
}

// revision is a price book's tiers, and the wait of the call that set them.
type revision struct {
	number         int
	tiers          []int64
	sent, answered time.Duration
}

// charge is the price of a block's seats in a checkout at an allotment, and that checkout's wait.
type charge struct {
	price          int64
	sent, answered time.Duration
}

func (b *books) enterRevision(r *history.Record) {
	var args shop.Args
	var result struct{ Revision int }
	if b.decode(r.Op.Call.Args, &args, r.Op.ID) && b.decode(r.Outcome.Result, &result, r.Op.ID) {
		book := b.account(r.Op.Keys[0])
		book.revisions = append(book.revisions, revision{result.Revision, args.Tiers, r.Sent, r.Answered + b.uncertainty})
	}
}

// oldestPrice checks that a block's allotments charged only prices that its book has had. It
// returns the longest time for which a price had surely been replaced when it was asked for.
func (b *books) oldestPrice(block *entry[allot.Block], book *account) (oldest time.Duration) {
	if len(block.charges) == 0 || book == nil || book.doubtful {
		return 0
	}
	first := shop.FacePrices()
	revisions := append([]revision{{tiers: first[:]}}, book.revisions...)
	slices.SortFunc(revisions, func(x, y revision) int { return y.number - x.number })
	for _, c := range block.charges {
		i := slices.IndexFunc(revisions, func(r revision) bool {
			return r.tiers[block.value.Tier] == c.price && (r.number == 0 || r.sent <= c.answered)
		})
		if i < 0 {
			b.report.Add(Unexplained, "a seat of %s cost %d, which %s had never asked", block.key, c.price, book.key)
		} else if i > 0 {
			oldest = max(oldest, c.sent-revisions[i-1].answered)
		}
	}
	return oldest
}
