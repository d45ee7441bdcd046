package capacity

import (
	"math"
	"strings"
	"testing"

	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
)

func TestASalesSearchOutlastsAHiccupAndCountsOnlyWrites(t *testing.T) {
	sale := Sale{Blocks: 40, Reads: 1, Rate: 10_000}
	s := &SaleSearch{Sale: sale, Workload: sale.Workload(3)}
	for i, p := range s.Workload.Phases {
		writes := p.TotalRate() / 2
		served := min(writes, 15_000)
		if i == saleWarmUps+1 {
			served /= 2
		}
		r := runner.Reading{Phase: i, Costs: []report.Cost{{Proxy: "a", CoreSeconds: 1.5}, {Proxy: "b", CoreSeconds: 3}}}
		r.Offered, r.Answered = int64(2*writes*p.Seconds), int64((writes+served)*p.Seconds)
		if _, over := s.Note(r, "a", 0); over {
			break
		}
	}
	last := s.Steps[len(s.Steps)-1]
	if best := s.Best(); math.Round(best) != 14_693 || len(s.Steps) != 8 || last.Thread != 0.5 || last.OtherThread != 1 {
		t.Errorf("%.0f writes a second after %d steps, the last of which was %v", best, len(s.Steps), last)
	}
}

func TestABacklogIsTimedFromTheKill(t *testing.T) {
	w := Sale{Blocks: 40, Rate: 1000, Kills: true}.Workload(3)
	r := &report.Report{Phases: make([]report.Phase, len(w.Phases))}
	for i, p := range w.Phases {
		r.Phases[i].Timeline.Over1s = make([]int, int(p.Seconds))
		if len(p.Faults) > 0 {
			r.Phases[i-1].CheckoutMaxMs, r.Phases[i].Timeline.Over1s[1] = 1500, 7
		}
	}
	if got := Failover(r); !strings.Contains(got, "longest checkout 1500 ms, no backlog after 2s") {
		t.Error(got)
	}
}
