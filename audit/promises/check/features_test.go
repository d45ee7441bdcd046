package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"promisecheck/record"
)

// doctor makes an honest record, and changes it in one way after another. Each is named by its promise, and by some words of the finding.
func doctor[T any](t *testing.T, honest func(*store) T, changes map[string]func(*store, T)) {
	s := newStore()
	honest(s)
	if _, findings := s.verdict(); len(findings) > 0 {
		t.Fatalf("the honest record has the findings %v", findings)
	}
	for name, change := range changes {
		s := newStore()
		change(s, honest(s))
		promise, words, _ := strings.Cut(name, " ")
		_, findings := s.verdict()
		if !slices.ContainsFunc(findings, func(f Finding) bool { return f.Promise == promise && strings.Contains(f.Text, words) }) {
			t.Errorf("%q is not among the findings: %v", name, findings)
		}
	}
}

// feed has a page with the first objects, and one for each of two transfers.
func (s *store) feed(fromSnapshot bool) *record.Reading {
	r := &record.Reading{Promise: "FEED-1", Sent: s.now + 1, FromSnapshot: fromSnapshot, CaughtUp: true}
	had := map[string]record.State{}
	for parts := 1; len(r.Pages) < 3; parts = 2 {
		if parts == 2 {
			s.do(s.call("transfer", 1, []string{"a", "b"}))
		}
		page := record.Page{Got: s.now, Snapshot: fromSnapshot && parts == 1}
		for _, key := range slices.Sorted(maps.Keys(s.objects)) {
			if o := s.objects[key]; o != had[key] {
				page.Changes = append(page.Changes, record.Change{Key: key, Version: o.Version, Previous: had[key].Version, Value: o.Value, Operation: o.Value.By, Parts: parts})
			}
		}
		r.Pages, had = append(r.Pages, page), maps.Clone(s.objects)
	}
	s.Readings = append(s.Readings, r)
	return r
}

func TestDoctoredFeeds(t *testing.T) {
	type reading = *record.Reading
	doctor(t, func(s *store) reading { return s.feed(false) }, map[string]func(*store, reading){
		"FEED-1 did not catch up":   func(_ *store, r reading) { r.CaughtUp = false },
		"FEED-1 no gap accounts":    func(_ *store, r reading) { r.Pages[1].Changes = nil },
		"FEED-1 consumer ends with": func(_ *store, r reading) { r.Pages[2].Changes = nil },
		"FEED-1 got twice":          func(_ *store, r reading) { r.Pages = append(r.Pages, r.Pages[1]) },
		"FEED-1 has no cause":       func(_ *store, r reading) { r.Pages[1].Gaps = []record.Gap{{Reason: "dropped"}} },
		"FEED-1 replaces 77":        func(_ *store, r reading) { r.Pages[1].Changes[0].Previous = 77 },
		"FEED-1 got 77 by":          func(_ *store, r reading) { r.Pages[1].Changes[0].Value = &record.Value{N: 77} },
		"FEED-1 from nobody":        func(_ *store, r reading) { r.Pages[1].Changes[0].Operation = "nobody" },
		"FEED-1 did not commit":     func(s *store, _ reading) { s.Ops[len(s.Ops)-1].Attempts[0].Answer = problem(503) },
		"FEED-1 a page has 1": func(_ *store, r reading) {
			r.Pages[1].Changes, r.Pages[2].Changes = r.Pages[1].Changes[:1], append(r.Pages[2].Changes, r.Pages[1].Changes[1])
		},
	})
	doctor(t, func(s *store) reading { return s.feed(true) }, map[string]func(*store, reading){
		"FEED-1 the snapshot lacks":       func(s *store, r reading) { r.Sent = s.now },
		"FEED-1 the snapshot has a twice": func(_ *store, r reading) { r.Pages = append(r.Pages, r.Pages[0]) },
		"FEED-1 ends with nothing":        func(_ *store, r reading) { r.Pages[0].Changes = r.Pages[0].Changes[:2] },
	})
	doctor(t, func(s *store) reading {
		r := s.feed(false)
		r.Keep, r.Pages[1] = 10*time.Second, record.Page{Got: 20 * time.Second, Gaps: []record.Gap{{Reason: "dropped"}}}
		return r
	}, map[string]func(*store, reading){
		"FEED-1 no gap accounts": func(_ *store, r reading) { r.Pages[1].Gaps = nil },
		"FEED-1 lacks what":      func(_ *store, r reading) { r.Keep = time.Minute },
		"FEED-1 got no gap":      func(s *store, _ reading) { s.Recovery = &record.Recovery{} },
	})
}

func TestDoctoredImports(t *testing.T) {
	type run = *record.Import
	row, other := record.State{Version: 2, Value: &record.Value{N: 1}}, record.State{Version: 1, Value: &record.Value{N: 2}}
	doctor(t, func(s *store) run {
		s.Imports = []record.Import{{
			Rows:   map[string]record.Row{"new": {Line: 2, Value: *row.Value}, "old": {Line: 3, Value: *row.Value}},
			Answer: record.Answer{Status: 1, Body: "line 31"},
			Before: map[string]record.State{"old": other},
			After:  map[string]record.State{"old": other, "new": row},
		}}
		return &s.Imports[0]
	}, map[string]func(*store, run){
		"IMPORT-1 line 3 is bad":     func(_ *store, r run) { r.BadLines = []int{3} },
		"IMPORT-1 a dry run":         func(_ *store, r run) { r.DryRun = true },
		"IMPORT-1 a bad file":        func(_ *store, r run) { r.BadLines = []int{31} },
		"IMPORT-1 nothing in new":    func(_ *store, r run) { delete(r.After, "new") },
		"IMPORT-1 for line 2":        func(_ *store, r run) { r.Disturbed, r.After["new"] = true, other },
		"IMPORT-1 for line 3":        func(_ *store, r run) { r.Replace = true },
		"IMPORT-2 overwritten":       func(_ *store, r run) { r.After["old"] = row },
		"IMPORT-2 not in its file":   func(_ *store, r run) { r.After["third"] = row },
		"IMPORT-2 kept other values": func(_ *store, r run) { r.Status = 0 },
	})
}

func TestDoctoredRecoveries(t *testing.T) {
	inEpoch := func(op *record.Op) *record.Op {
		op.ID += ".1"
		return op
	}
	doctor(t, func(s *store) (lost *record.Op) {
		lost = s.add("a")
		survived := s.objects["a"].Value
		s.do(lost)
		s.Recovery = &record.Recovery{Planned: s.now, Keys: []string{"a"}}
		s.Recovery.Approved = s.tell(get("a"), problem(503)).Got + 1
		s.objects["a"] = record.State{Version: recoveredVersion, Value: survived}
		s.tell(lost, problem(410))
		s.do(inEpoch(s.add("a")))
		return lost
	}, map[string]func(*store, *record.Op){
		"OPS-17 before the plan is approved": func(s *store, _ *record.Op) { s.Recovery.Approved = s.now + 1 },
		"OPS-18 has made the versions":       func(s *store, lost *record.Op) { s.do(lost) },
		"OPS-18 from before the recovery":    func(s *store, _ *record.Op) { s.do(s.add("a")) },
		"OPS-18 ends at version": func(s *store, _ *record.Op) {
			defer s.remember("a")()
			s.do(inEpoch(s.add("a")))
		},
		"OPS-18 two operations": func(s *store, _ *record.Op) {
			rollBack := s.remember("a")
			s.do(inEpoch(s.add("a")))
			rollBack()
			s.do(inEpoch(s.add("a")))
		},
		"ONCE-2 of b": func(s *store, _ *record.Op) {
			defer s.remember("b")()
			s.do(s.add("b"))
		},
	})
	doctor(t, func(s *store) map[string]record.State {
		s.Salvage = &record.Salvage{Objects: maps.Clone(s.objects)}
		return s.Salvage.Objects
	}, map[string]func(*store, map[string]record.State){
		"OPS-19 does not name":   func(_ *store, objects map[string]record.State) { delete(objects, "a") },
		"OPS-19 never committed": func(_ *store, objects map[string]record.State) { objects["a"] = objects["b"] },
	})
}

func TestDoctoredShows(t *testing.T) {
	type show = *record.Show
	doctor(t, func(s *store) show {
		payment := record.Payment{Order: "o", Amount: 5, Accepted: true}
		s.Show = &record.Show{
			FirstHolds: map[string]time.Duration{"bob": 20 * time.Second}, Confirmations: map[string][]record.Payment{"p": {payment}},
			Deliveries: map[string][]string{"o": {"m", "m"}}, Refunds: map[string][]string{"q": {"n"}},
			Door: record.Door{Gap: 10_000, Joined: 2, Admitted: 2}, Taken: map[string]string{"A1": "sold", "A2": "held"},
			Payments: map[string]record.Payment{"p": payment, "q": {Order: "o", Amount: 5}},
			Accounts: map[string]record.Account{
				"ann": {Place: 1, Orders: []record.Order{{ID: "o", Status: "paid", Total: 5, Tickets: []record.Ticket{{Seat: "A1"}}}}},
				"bob": {Place: 2, Orders: []record.Order{{ID: "u", Status: "unpaid", Total: 5, Tickets: []record.Ticket{{Seat: "A2"}}}}},
			},
		}
		return s.Show
	}, map[string]func(*store, show){
		"SHOP-1 in two orders":     func(_ *store, s show) { s.Accounts["bob"].Orders[0].Tickets[0].Seat = "A1" },
		"SHOP-1 has 5 tickets":     func(_ *store, s show) { s.Accounts["bob"].Orders[0].Tickets = make([]record.Ticket, 5) },
		"SHOP-1 the map has":       func(_ *store, s show) { s.Taken["A3"] = "held" },
		"SHOP-2 the bank was told": func(_ *store, s show) { s.Confirmations["p"][0].Accepted = false },
		"SHOP-2 refunds []":        func(_ *store, s show) { clear(s.Refunds) },
		"SHOP-2 refunds [n z]":     func(_ *store, s show) { s.Refunds["q"] = []string{"n", "z"} },
		"SHOP-2 deliveries [m z]":  func(_ *store, s show) { s.Deliveries["o"][1] = "z" },
		"SHOP-2 2 orders were":     func(_ *store, s show) { s.Deliveries["u"] = []string{"z"} },
		"SHOP-2 is off by 5":       func(_ *store, s show) { s.Payments["q"] = s.Payments["p"] },
		"SHOP-3 the door says":     func(_ *store, s show) { s.Door.Admitted++ },
		"SHOP-3 two shoppers have": func(_ *store, s show) { s.Accounts["eve"] = record.Account{Place: 1} },
		"SHOP-3 s before her turn": func(_ *store, s show) { s.FirstHolds["bob"] = 10 * time.Second },
	})
}

func TestDoctoredAnswers(t *testing.T) {
	type attempt = *record.Attempt
	doctor(t, func(s *store) (resent attempt) {
		s.Began = time.UnixMilli(1000)
		s.do(s.schedule(1, 2000, true)).Dated = true
		s.Demands = []record.Demand{{Promise: "API-8", Answer: problem(400), Status: 400, Texts: []string{"refused"}}}
		s.Waits = []record.Waits{{Promise: "LIVE-9", Each: []time.Duration{9, 1, 2}, Limit: 2}}
		op := s.add("a")
		s.run(op)
		resent = s.tell(op, problem(503))
		resent.Forwarded, resent.Body = true, fmt.Sprintf(`{"outcome":%q,"detail":"no"}`, record.Unknown)
		return resent
	}, map[string]func(*store, attempt){
		"RUSH-2 the time -3.":    func(s *store, _ attempt) { s.Began = s.Began.Add(3 * time.Second) },
		"RUSH-2 the time 3.":     func(s *store, _ attempt) { s.Began = s.Began.Add(-3 * time.Second) },
		"API-8 got 200":          func(s *store, _ attempt) { s.Demands[0].Answer.Status = 200 },
		"API-8 got 400":          func(s *store, _ attempt) { s.Demands[0].Answer.Body = "" },
		"LIVE-9 should take":     func(s *store, _ attempt) { s.Waits[0].Each[1] = 3 },
		"STALE-2 was refused":    func(_ *store, a attempt) { a.Body = problem(503).Body },
		"CLIENT-7 called reused": func(_ *store, a attempt) { a.Status = 422 },
	})
}

func TestDoctoredRefusals(t *testing.T) {
	type refusals struct{ atGate, diverted *record.Op }
	turnAway := func(s *store, status int, detail, turn string) *record.Op {
		op, a := s.add("a"), problem(status)
		a.Body, a.RetryAfter = strings.Replace(a.Body, `"no"`, `"`+detail+`"`, 1), turn
		s.tell(op, a)
		return op
	}
	doctor(t, func(s *store) refusals {
		s.Regions["neighbour"] = "osaka"
		return refusals{turnAway(s, 429, "this proxy has more requests than it can take", "60"), turnAway(s, 503, "objects that take all its time; use another", "0")}
	}, map[string]func(*store, refusals){
		"STALE-2 was refused":     func(s *store, r refusals) { s.run(r.atGate) },
		"LOAD-10 gives the turn":  func(_ *store, r refusals) { r.atGate.Attempts[0].RetryAfter = "61" },
		"LOAD-7 has no neighbour": func(s *store, _ refusals) { s.Regions["neighbour"] = "tokyo" },
		"LOAD-7 a last resort":    func(_ *store, r refusals) { r.diverted.Attempts[0].LastResort = true },
		"LOAD-7 with Retry-After": func(_ *store, r refusals) { r.diverted.Attempts[0].RetryAfter = "1" },
	})
}

func TestAReadBehindAFeedIsFound(t *testing.T) {
	doctor(t, func(s *store) *record.Reading { return s.feed(false) }, map[string]func(*store, *record.Reading){
		"FEED-10 a consumer had got": func(_ *store, r *record.Reading) { r.Pages[2].Got = r.Pages[0].Got },
	})
}

func TestOnlyTheProxysPartOfAWaitCounts(t *testing.T) {
	doctor(t, func(s *store) *record.Attempt {
		s.now += time.Minute
		a := s.do(get("a"))
		a.Sent, a.AtProxy = a.Got-3*time.Second, time.Second
		return a
	}, map[string]func(*store, *record.Attempt){
		"TIME-1 ended after 2.000": func(_ *store, a *record.Attempt) { a.AtProxy = 2 * time.Second },
		"TIME-1 ended after 3.000": func(_ *store, a *record.Attempt) { a.AtProxy = 0 },
	})
}
