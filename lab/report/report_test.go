package report

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/lab/workload"
)

var (
	checkout  = workload.Class{Scope: workload.Regional, Activity: workload.Buying}
	twoPhases = &workload.Workload{Phases: []workload.Phase{{Seconds: 10}, {Seconds: 10}}}
)

// ladder has 100 checkouts, due in the first second, that wait 1 to 100 ms.
func ladder() (samples []Sample) {
	for i := range 100 {
		samples = append(samples, Sample{Wait: Micros(1000 * (i + 1)), FloorMs: 20, Class: checkout, Region: uint8(i / 50), Attempts: 1})
	}
	return samples
}

func TestPercentilesAreExactAndLeaveOutRejections(t *testing.T) {
	samples := ladder()
	for range 900 {
		samples = append(samples, Sample{Wait: 1, FloorMs: 20, Class: checkout, Rejected: true})
	}
	p := Phases(twoPhases, samples)[0]
	want := Class{
		Count: 100, Rejected: 900, WritesPerS: 10, P50Ms: 50, P99Ms: 99, P999Ms: 100, MaxMs: 100, P50Floors: 2.5, P99Floors: 4.95,
		Worst10sP99Ms: 99, WorstRegionP99Ms: 100, WorstRegion: "tokyo", RejectedP99Ms: 0.001,
	}
	if got := p.Classes["regional_checkout"]; got != want || p.CheckoutP99Ms != 99 || p.AnsweredShare != 1 || p.OfferedPerS != 100 {
		t.Errorf("got %+v in %v", got, &p)
	}
}

func TestLongWaitsAreCountedByRegion(t *testing.T) {
	p := Phases(twoPhases, []Sample{{Wait: 5}, {Wait: 2e6, Region: 1}, {Wait: Endless, Region: 1}})[0]
	if len(p.Over1sByRegion) != 1 || p.Over1sByRegion["tokyo"] != 2 {
		t.Errorf("got %v", p.Over1sByRegion)
	}
}

func TestErrorsAreToldFromRejections(t *testing.T) {
	samples := append(ladder(), Sample{Class: checkout, Rejected: true}, Sample{Class: checkout, Rejected: true, Faulty: true})
	if p := Phases(twoPhases, samples)[0]; p.ProcedureErrors != 1 || !strings.Contains(p.String(), "1 of the rejections were ERRORS") {
		t.Errorf("got %v", &p)
	}
}

func TestAnUnansweredOperationIsAnEndlessWait(t *testing.T) {
	samples := ladder()
	samples[0].Wait, samples[1].Wait = Endless, Endless
	file := filepath.Join(t.TempDir(), "report.json")
	if err := (&Report{Phases: Phases(twoPhases, samples)}).Write(file); err != nil {
		t.Fatal(err)
	}
	r, err := Read(file)
	if err != nil {
		t.Fatal(err)
	}
	if c := r.Phases[0].Classes["regional_checkout"]; !c.P99Ms.IsEndless() || !c.P99Floors.IsEndless() || c.P50Ms != 52 || r.Phases[0].AnsweredShare != 0.98 {
		t.Errorf("got %+v", c)
	}
}

func TestABacklogCountsWhereItIsClearedButWaitsWhereItWasDue(t *testing.T) {
	phases := Phases(twoPhases, []Sample{{Due: 9 * time.Second, Wait: 2e6, Class: checkout}})
	first, second := phases[0].Classes["regional_checkout"], phases[1].Classes["regional_checkout"]
	if first.MaxMs != 2000 || first.WritesPerS != 0 || second.Count != 0 || second.WritesPerS != 0.1 || phases[0].AnsweredPerS != 0 {
		t.Errorf("got %+v and %+v", first, second)
	}
}

func TestCheckoutsOfAllClassesCountTogetherInTheSecondInWhichTheyWereDue(t *testing.T) {
	onSale := workload.Class{Scope: workload.OnSale, Activity: workload.Buying}
	read := workload.Class{Scope: workload.Regional, Activity: workload.Reading}
	p := Phases(twoPhases, []Sample{
		{Wait: 1e6, Class: checkout}, {Wait: 2e6, Class: onSale}, {Wait: Endless, Class: read}, {Due: time.Second, Wait: 5e3, Class: onSale},
	})[0]
	if p.CheckoutP50Ms != 1000 || p.CheckoutMaxMs != 2000 || p.Over1sShare != 0.5 {
		t.Errorf("got %v", &p)
	}
	if !slices.Equal(p.Timeline.Offered[:3], []int{3, 1, 0}) || !slices.Equal(p.Timeline.CheckoutP99Ms[:3], []Figure{2000, 5, 0}) {
		t.Errorf("got %+v", p.Timeline)
	}
}

func TestStallCoversThePendingAndTheNextTenSeconds(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		sample Sample
		want   Figure
	}{
		{Sample{Due: 17 * s, Wait: 2e6}, 0},
		{Sample{Due: 17 * s, Wait: 4e6}, 4000},
		{Sample{Due: 29 * s, Wait: 5e6, Rejected: true}, 5000},
		{Sample{Due: 31 * s, Wait: 5e6}, 0},
		{Sample{Due: 1 * s, Wait: Endless}, Never()},
	} {
		if got := Stall([]Sample{c.sample}, 20*s); got != c.want {
			t.Errorf("%+v stalls a fault at 20 s for %v", c.sample, got)
		}
	}
}

func TestWorstWindowAgreesWithSortingEveryWindow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		seconds := make([]series, 1+r.IntN(25))
		for i := range seconds {
			for range r.IntN(300) {
				seconds[i] = append(seconds[i], r.ExpFloat64()*float64(1+i%7))
			}
		}
		var want Figure
		for i := 0; i == 0 || i+10 <= len(seconds); i++ {
			want = max(want, slices.Concat(seconds[i:min(i+10, len(seconds))]...).quantile(0.99))
		}
		if got := worstWindow(seconds, 10); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestCostsIncludeTheDeadButTheirSpreadDoesNot(t *testing.T) {
	p := Phase{Seconds: 10, AnsweredPerS: 1000}
	p.Charge([]Cost{
		{Proxy: "dead", CPU: time.Second}, {Proxy: "a", CPU: time.Second, PeakRSS: 1 << 20},
		{Proxy: "b", CPU: 6 * time.Second, PeakRSS: 2 << 20, Moves: 50}, {Proxy: "c", CPU: 2 * time.Second, PeakRSS: 9 << 20},
	})
	if p.CPUUsPerOp != 1000 || p.ProxyCores != (Spread{0.2, 0.6, "b"}) || p.MaxRSSMB != 9 || p.MovesPerS != 5 {
		t.Errorf("got %v", &p)
	}
}

func TestAReportNamesNoMachineAndNoFolder(t *testing.T) {
	r := Report{
		Violations: []string{`box1:7000: open /data/x/fletch-lab-20270105-1-a/history: {"a":12} at /v1/status`},
		Failures:   []Failure{{Example: "dial tcp 10.0.0.12:7001->[fe80::1]:9: box12 and sandbox1"}},
	}
	r.Conceal([]string{"box1", "box12"})
	if got := r.Violations[0] + "; " + r.Failures[0].Example; got !=
		`HOST:7000: open fletch-lab-20270105-1-a/history: {"a":12} at /v1/status; dial tcp HOST:7001->HOST:9: HOST and sandbox1` {
		t.Error(got)
	}
}
