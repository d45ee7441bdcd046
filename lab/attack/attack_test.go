package attack

import (
	"strings"
	"testing"
)

func TestEachHarmIsAViolation(t *testing.T) {
	harmless := func() *Result {
		spell := Spell{Local: Waits{P99: 30}, Remote: Waits{P99: 300}}
		r := &Result{Before: spell, During: spell, PeakRSSMiB: 100, BudgetMiB: 100, Attacker: map[string]int{"200": 1}}
		r.Before.Shoppers, r.During.Shoppers = new(Shopping), new(Shopping)
		r.Before.Sale, r.During.Sale = &Selling{Regions: map[string]int{saleRegion: 1}}, &Selling{Regions: map[string]int{saleRegion: 1}}
		return r
	}
	for want, harm := range map[string]func(*Result){
		"":                  func(r *Result) { r.During.Local.P99 += tolerance },
		"elections":         func(r *Result) { r.Elections = 1 },
		"failed, such":      func(r *Result) { r.During.Failed = 1 },
		"before the attack": func(r *Result) { r.Before.Failed = 1 },
		"local":             func(r *Result) { r.During.Local.P99 += tolerance + 1 },
		"remote":            func(r *Result) { r.During.Remote.P99 += tolerance + 1 },
		"1 failures, such":  func(r *Result) { r.During.Shoppers.Failed = 1 },
		"1 failures before": func(r *Result) { r.Before.Shoppers.Failed = 1 },
		"calls":             func(r *Result) { r.During.Shoppers.Calls.P99 += tolerance + 1 },
		"arrivals":          func(r *Result) { r.During.Shoppers.Arrivals.P99 += tolerance + 1 },
		"new watches":       func(r *Result) { r.During.Shoppers.Watches.P99 += tolerance + 1 },
		"news":              func(r *Result) { r.During.Shoppers.News.P99 += tolerance + 1 },
		"operator":          func(r *Result) { r.During.Shoppers.Operator.P99 += tolerance + 1 },
		"left its buyers":   func(r *Result) { r.During.Sale.Regions[botRegion] = 1 },
		"checkouts failed":  func(r *Result) { r.During.Sale.Failed = 1 },
		"buyers' checkouts": func(r *Result) { r.During.Sale.Checkouts.P99 += tolerance + 1 },
		"processors":        func(r *Result) { r.During.Cores, r.AtFullRate = 1.1, &Yardstick{Cores: 1} },
		"fair share": func(r *Result) {
			r.Overloads, r.Attacker = true, map[string]int{honestServed: 89, botsServed: 100, unserved: 1000}
		},
		"not overloaded":  func(r *Result) { r.Overloads, r.Attacker = true, map[string]int{honestServed: 100, botsServed: 100} },
		"budget":          func(r *Result) { r.PeakRSSMiB++ },
		"counted nothing": func(r *Result) { r.Attacker = nil },
	} {
		result, whole := harmless(), NewReport(Options{})
		harm(result)
		result.judge()
		whole.Add(result)
		if whole.OK != (want == "") || !strings.Contains(strings.Join(result.Violations, ""), want) {
			t.Errorf("want %q, got %q", want, result.Violations)
		}
	}
}

func TestTheNeighbourNoticesWrongAnswers(t *testing.T) {
	o := &watched{serials: map[uint64]uint64{}}
	if err := o.observe(1, 2, value{Serial: 7}); err != nil {
		t.Fatal(err)
	}
	if o.observe(o.latest(), 1, value{Serial: 6}) == nil {
		t.Error("a stale read passed")
	}
	if o.observe(o.latest(), 2, value{Serial: 8}) == nil {
		t.Error("two values of one version passed")
	}
}
