package invariants

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/synthetic"
	"github.com/halden-market/fletch/lab/workload"
)

var seed = flag.Int("seed", 1, "of the bad days")

// badDay is six seconds of a shop with a sale, in three of which the sale's region
// loses some writes, and the answers to others.
type badDay struct {
	name                string
	seats, blocks       int // of the sale
	dropped, unanswered float64
	noFinalRead         bool
	unknown             int // at least
	store               func(*synthetic.Run) object.Outcome
}

var badDays = []badDay{
	{name: "numbered seats", seats: 1000, blocks: 24, dropped: 0.06, unanswered: 0.03, unknown: 200},
	{name: "unnumbered seats", seats: 5_000_000, blocks: 24, dropped: 0.2, unanswered: 0.1, unknown: 600},
	{name: "one hot block", seats: 5_000_000, blocks: 1, dropped: 0.1, unanswered: 0.02, unknown: 200},
	{name: "most never ran", seats: 1000, blocks: 24, dropped: 0.9, unanswered: 0.02, unknown: 2000},
	{name: "no final read", seats: 1000, blocks: 24, dropped: 0.06, unanswered: 0.03, noFinalRead: true, unknown: 200},
}

func (d badDay) play(t *testing.T) (records []history.Record) {
	w, err := workload.Parse(fmt.Appendf(nil, `{
		"name": "bad-day", "seed": %d, "events": 40, "blocks_per_event": 24, "seats_per_block": %d, "carts": 10000,
		"phases": [{"seconds": 6, "rate": 1000, "checkout_blocks": [1, 2], "event_zipf": 0.99, "block_zipf": 0.6, "remote": 0.05, "cross_event": 0.04,
		  "mix": {"read_block": 40, "read_price": 15, "read_cart": 10, "edit_cart": 15, "hold_seats": 8, "release_seats": 2, "checkout": 9.9, "reprice": 0.1},
		  "sales": [{"rate": 2000, "event": 0, "blocks": %d, "from": ["asia", "europe"], "proxies": 10,
		    "mix": {"read_block": 40, "read_price": 10, "edit_cart": 10, "hold_seats": 18, "release_seats": 10, "checkout": 12}}]}]}`,
		*seed, d.seats, d.blocks))
	if err != nil {
		t.Fatal(err)
	}
	layout, err := w.Lay(10, 2)
	if err != nil {
		t.Fatal(err)
	}
	layout.UsePlainShop()
	err = synthetic.Play(synthetic.Config{
		Layout: layout, NoFinalRead: d.noFinalRead, Store: d.store,
		Trouble: synthetic.Trouble{From: time.Second, For: 3 * time.Second, Delay: time.Second, Dropped: d.dropped, Unanswered: d.unanswered},
		Record:  func(_ int, r *history.Record) { records = append(records, *r) },
	})
	if err != nil {
		t.Fatal(err)
	}
	return records
}

// replay leaves out the books, so that they cannot cover for the checker.
func replay(t *testing.T, records []history.Record, patience int) *history.Report {
	options, err := Options(shop.PlainSource, history.Options{Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	return history.Check(records, options)
}

func TestABadDayPasses(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, day := range badDays {
		t.Run(day.name, func(t *testing.T) {
			records := day.play(t)
			if report := replay(t, records, 0); !report.OK() || report.Unknown < day.unknown {
				t.Errorf("with %d unknown outcomes: %v", report.Unknown, report.Violations)
			}
			if !day.noFinalRead {
				audit(t, records)
			}
		})
	}
}

// lies each change one answered operation on a block of the sale, if it suits them.
// earlier is what ran before it.
var lies = map[string]func(r *history.Record, earlier []history.Record) bool{
	"wrong value read": func(r *history.Record, _ []history.Record) bool {
		if r.IsRead() {
			r.Outcome.Got = []object.Value{{Version: r.Outcome.Got[0].Version, JSON: history.Digest([]byte("{}"))}}
		}
		return r.IsRead()
	},
	"stale read": func(r *history.Record, earlier []history.Record) bool {
		var seen []object.Value
		for _, e := range slices.Backward(earlier) {
			if !r.IsRead() || !e.IsRead() || e.Op.Keys[0] != r.Op.Keys[0] || e.Answered >= r.Sent {
				continue
			}
			if seen != nil && e.Outcome.Got[0].Version < seen[0].Version {
				r.Outcome.Got = e.Outcome.Got
				return true
			}
			seen = e.Outcome.Got
		}
		return false
	},
	"wrong seats held": func(r *history.Record, _ []history.Record) bool {
		r.Outcome.Result = bytes.Replace(r.Outcome.Result, []byte(`"count":`), []byte(`"count":1`), 1)
		return calls(r, shop.Hold)
	},
	"wrong total": func(r *history.Record, _ []history.Record) bool {
		r.Outcome.Result = bytes.Replace(r.Outcome.Result, []byte(`"total":`), []byte(`"total":1`), 1)
		return calls(r, shop.Checkout)
	},
	"counter's version used twice": func(r *history.Record, earlier []history.Record) bool {
		for _, e := range slices.Backward(earlier) {
			if calls(r, shop.Checkout) && calls(&e, shop.Checkout) && e.Op.Keys[e.Op.Writes-1] == r.Op.Keys[r.Op.Writes-1] {
				r.Outcome.Versions = slices.Clone(r.Outcome.Versions)
				r.Outcome.Versions[r.Op.Writes-1] = e.Outcome.Versions[e.Op.Writes-1]
				return true
			}
		}
		return false
	},
	"refused checkout took effect": func(r *history.Record, _ []history.Record) bool {
		suits := calls(r, shop.Checkout) && len(r.Op.Call.Args) == 0
		r.Outcome = object.Outcome{Status: object.Unavailable}
		return suits
	},
}

func calls(r *history.Record, function string) bool {
	return r.Op.Call != nil && r.Op.Call.Function == function && r.Outcome.Status == object.Succeeded
}

func TestFindsALieOnABadDay(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, day := range badDays[:4] {
		honest := day.play(t)
		for name, lie := range lies {
			t.Run(day.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				report := replay(t, plant(t, honest, lie), 200_000)
				if report.OK() {
					t.Fatal("not caught")
				}
				t.Log(report.Violations[0].Kind)
				// To prove a value wrong, every order of the unknown outcomes before it may
				// have to be tried. Versions and times need no search.
				if report.Violations[0].Kind == history.Undecided && !strings.HasPrefix(name, "wrong") {
					t.Fatalf("no proof of the lie: %v", report.Violations)
				}
			})
		}
	}
}

// plant tells a lie in the midst of the trouble.
func plant(t *testing.T, honest []history.Record, lie func(*history.Record, []history.Record) bool) []history.Record {
	onSale := func(key object.Key) bool { return strings.HasPrefix(string(key), "event/0/block/") }
	for _, i := range rand.New(rand.NewPCG(uint64(*seed), 0)).Perm(len(honest)) {
		r := honest[i]
		if r.Sent > 2*time.Second && r.Sent < 4*time.Second && r.Outcome.Status.Ran() && slices.ContainsFunc(r.Op.Keys, onSale) && lie(&r, honest[:i]) {
			return slices.Concat(honest[:i], []history.Record{r}, honest[i+1:])
		}
	}
	t.Fatal("no operation suits the lie")
	return nil
}
