package capacity

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

// climb searches proxies on two cores that take 100 µs an operation, but for what trouble does to their readings.
func climb(t *testing.T, trouble func(rate float64, r *runner.Reading)) (*Result, error) {
	w, err := workload.Read("../../workloads/peak.json")
	if err != nil {
		t.Fatal(err)
	}
	s := &Search{Stairs: Stairs(w, 6, 1000), Cores: 2}
	for i, p := range s.Stairs.Phases {
		r := runner.Reading{Phase: i}
		r.Offered = int64(p.Rate * p.Seconds)
		r.Answered = r.Offered
		r.Costs = []report.Cost{{CPU: time.Duration(r.Answered) * 100 * time.Microsecond}}
		trouble(p.Rate, &r)
		if _, over := s.Note(r); over {
			return s.Result()
		}
	}
	t.Fatal("the search outlasted its workload")
	return nil, nil
}

func TestTheSearchOutlastsAHiccupAndEndsAtTheLastStepThatHeld(t *testing.T) {
	for name, fail := range map[string]func(*runner.Reading){
		"a backlog": func(r *runner.Reading) { r.Answered = r.Offered * 96 / 100 },
		"refusals":  func(r *runner.Reading) { r.Failed = r.Offered / 8 },
		"waits":     func(r *runner.Reading) { r.Checkouts[8*9+1] = 1 },
	} {
		r, err := climb(t, func(rate float64, r *runner.Reading) {
			if rate == 1120 || rate == 1254 || rate > 2000 {
				fail(r)
			}
		})
		if err != nil || r.Saturated.Rate != 1974 || len(r.Steps) != 10 || !strings.HasPrefix(r.String(), "saturated at 1974 a second: 10000 operations") {
			t.Errorf("%s: %v, %+v", name, err, r)
		}
	}
}

func TestAPeersApplicationCountsInOneFigureOfTwo(t *testing.T) {
	r, err := climb(t, func(_ float64, r *runner.Reading) { r.Application = 3 * r.Costs[0].CPU })
	if err != nil || math.Round(float64(r.Saturated.OpsPerCoreS)) != 10000 || math.Round(float64(r.Saturated.OpsPerCoreSWithApp)) != 2500 {
		t.Errorf("%v, %+v", err, r)
	}
}

func TestAFigureThatIsNotTheProxiesOwnSaysSo(t *testing.T) {
	if r, err := climb(t, func(float64, *runner.Reading) {}); err != nil || !strings.Contains(r.String(), "not saturated") {
		t.Error(r, err)
	}
	if r, err := climb(t, func(_ float64, r *runner.Reading) { r.Late = r.Offered / 50 }); err != nil || !strings.HasPrefix(r.String(), "warning: THE GENERATOR WAS LATE") {
		t.Error(r, err)
	}
	if r, err := climb(t, func(_ float64, r *runner.Reading) { r.Answered = 0 }); err == nil {
		t.Error(r)
	}
}
