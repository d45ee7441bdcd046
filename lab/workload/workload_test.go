package workload

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func lay(t *testing.T, name string, a Adjustment, regions, proxies int) *Layout {
	t.Helper()
	w, err := Read(filepath.Join("../../workloads", name))
	if err != nil {
		t.Fatal(err)
	}
	l, err := w.Adjust(a).Lay(regions, proxies)
	if err != nil {
		t.Fatal(err)
	}
	l.UsePlainShop()
	return l
}

func everyone(l *Layout) *Shoppers {
	var regions []int
	for region := range l.Regions {
		regions = append(regions, region)
	}
	return l.Shoppers(regions)
}

// play lets every operation succeed at once.
func play(s *Shoppers, see func(Arrival, *Op)) {
	for a := range s.Arrivals() {
		op := s.Ask(a)
		see(a, op)
		s.Done(op, object.Succeeded, a.Due)
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, not %.4g", what, got, want)
	}
}

func TestEveryWorkloadNamesOnlyLoadedObjects(t *testing.T) {
	files, _ := filepath.Glob("../../workloads/*.json")
	if len(files) == 0 {
		t.Fatal("no workloads")
	}
	for _, file := range files {
		l := lay(t, filepath.Base(file), Adjustment{Scale: 0.01, Seconds: 0.02}, 10, 4)
		loaded := map[object.Key]bool{}
		for i := range 40 {
			for op := range l.Stock(i/4, i%4) {
				for _, key := range op.Keys {
					if loaded[key] || key.Region() != RegionName(i/4) {
						t.Fatalf("%s: %s is created twice, or abroad", file, key)
					}
					loaded[key] = true
				}
			}
		}
		if len(loaded) != l.Objects() {
			t.Errorf("%s: %d objects were loaded, not %d", file, len(loaded), l.Objects())
		}
		play(everyone(l), func(_ Arrival, op *Op) {
			for i, key := range op.Keys {
				if loaded[key] == (op.Txn != nil) || slices.Contains(op.Keys[:i], key) {
					t.Fatalf("%s: %v names %v", file, op.Kind, op.Keys)
				}
			}
		})
	}
}

func TestPeakFollowsItsFile(t *testing.T) {
	l := lay(t, "peak.json", Adjustment{Scale: 0.02}, 10, 4)
	var n, firstHalf, ramp, checkouts, resumed, blockReads, remote, top, roamed, carts float64
	play(everyone(l), func(a Arrival, op *Op) {
		n++
		for counter, counts := range map[*float64]bool{
			&firstHalf: a.Due < 7500*time.Millisecond, &ramp: a.Due < 15*time.Second,
			&checkouts: op.Kind == Checkout, &resumed: op.continues, &blockReads: op.Kind == ReadBlock,
			&remote: op.Kind == ReadBlock && op.Class.Scope == Remote,
			&top:    op.Kind == ReadBlock && strings.Index(string(op.Keys[0]), "/block/") == len("event/0"),
			&carts:  op.Cart() >= 0, &roamed: op.Cart() >= 0 && op.Cart()%4 != op.Proxy,
		} {
			if counts {
				*counter++
			}
		}
		if abroad := op.Keys[len(op.Keys)-1].Region() != RegionName(op.Region); abroad != (op.Class.Scope == Remote) {
			t.Fatalf("%v from %s is %v", op.Keys, RegionName(op.Region), op.Class)
		}
	})
	near(t, "the steady rate", (n-ramp)/60, 3000, 0.01)
	near(t, "the rate of the ramp's first half", firstHalf/7.5, 1200, 0.04)
	near(t, "the share of checkouts", checkouts/n, 0.099, 0.03)
	near(t, "the share that go on with a hold", resumed/n, 0.08, 0.05)
	near(t, "the remote share", remote/blockReads, 0.05, 0.06)
	near(t, "the roaming share", roamed/carts, 0.01, 0.1)
	near(t, "the share of each region's first event", top/blockReads, 1/zipf(40, 0.99).total(), 0.03)
}

func TestHoldsAreResumedOnceAndAfterASecond(t *testing.T) {
	held := map[object.Key]Arrival{}
	play(everyone(lay(t, "hot-block.json", Adjustment{Scale: 0.02, Seconds: 0.2}, 10, 4)), func(a Arrival, op *Op) {
		hold, holding := held[op.Keys[0]]
		switch {
		case op.continues:
			if !holding || a.Due-hold.Due < time.Second || (hold.source.sale == nil) != (a.source.sale == nil) || a.source.proxy != hold.source.proxy {
				t.Fatalf("%v goes on with the wrong hold", op.Keys)
			}
			delete(held, op.Keys[0])
		case op.Class.Activity == Buying || op.Kind == HoldSeats:
			if holding || op.Crowded {
				t.Fatalf("%v drew a cart that is not fresh", op.Kind)
			}
			if op.Kind == HoldSeats {
				held[op.Keys[0]] = a
			}
		}
	})
}

func TestAStuckSaleLeavesOthersTheirFreshCarts(t *testing.T) {
	s := everyone(lay(t, "overload.json", Adjustment{Scale: 0.02, Seconds: 0.05}, 10, 4))
	crowded := map[Scope]int{}
	for a := range s.Arrivals() {
		op := s.Ask(a)
		if op.Crowded {
			crowded[op.Class.Scope]++
		}
		if op.Class.Scope != OnSale {
			s.Done(op, object.Succeeded, a.Due)
		}
	}
	if len(crowded) != 1 || crowded[OnSale] == 0 {
		t.Errorf("shared carts, by scope: %v", crowded)
	}
}

func TestASaleIsSpreadOverItsContinentsAndIsNotScaled(t *testing.T) {
	l := lay(t, "hot-block.json", Adjustment{Scale: 0.001, Seconds: 0.1}, 40, 10)
	continents, outlets, n := map[string]float64{}, map[outlet]bool{}, 0.0
	for _, regions := range [][]int{{0}, everyone(l).Own()[1:]} {
		for a := range l.Shoppers(regions).Arrivals() {
			if from := a.source; from.sale != nil {
				n++
				continents[places[from.town.region].Continent]++
				outlets[outlet{from.town.region, from.proxy}] = true
			}
		}
	}
	near(t, "the rate", n/5.5, 5000, 0.02)
	near(t, "Europe's share", continents["europe"]/n, 13.0/40, 0.03)
	if len(outlets) != 40 || len(continents) != 3 {
		t.Errorf("the sale came from %d proxies, on %v", len(outlets), continents)
	}
}

func TestDemandAddsUpTheSalesOfOnePhaseOnly(t *testing.T) {
	sale := Sale{Rate: 100, From: []string{"osaka"}}
	w := Workload{Phases: []Phase{{Sales: []Sale{sale, sale}}, {Sales: []Sale{sale}}}}
	l, err := w.Lay(3, 2)
	if err != nil {
		t.Fatal(err)
	}
	l.UsePlainShop()
	if _, sales := l.Demand(0); !slices.Equal(sales, []float64{100, 100}) {
		t.Errorf("two sales of 100 a second on two proxies make %v", sales)
	}
}

func TestFloors(t *testing.T) {
	l := lay(t, "peak.json", Adjustment{}, 5, 1)
	if home, away := l.floor(3, 3), l.floor(3, 0); home != 94*time.Millisecond || away != 131*time.Millisecond {
		t.Errorf("Frankfurt's floors are %v at home and %v to Osaka", home, away)
	}
}

func TestMistakesAreErrors(t *testing.T) {
	const usual = `"seconds": 1, "rate": 1, "mix": {"checkout": 1}`
	for phase, want := range map[string]string{
		usual + `, "remot": 1`:                                       "unknown field",
		usual + `, "remote": 2`:                                      "shares",
		usual + `, "checkout_blocks": [2, 1]`:                        "checkout_blocks",
		`"seconds": 1, "rate": 1, "mix": {"browse": 1}`:              "no operation",
		`"seconds": 1, "rate": 1`:                                    "mix",
		usual + `, "faults": [{"do": "melt", "target": "root"}]`:     "cannot do",
		usual + `, "faults": [{"do": "kill", "target": "random:x"}]`: "bad target",
		usual + `, "faults": [{"do": "slow", "target": "root"}]`:     "needs ms",
	} {
		_, err := Parse([]byte(`{"events": 1, "blocks_per_event": 1, "seats_per_block": 1, "carts": 1, "phases": [{` + phase + `}]}`))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", phase, err)
		}
	}
}
