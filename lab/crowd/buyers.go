package crowd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/lab/report"
)

// buyers is the process that runs Buy.
type buyers struct {
	*child
	count int
}

// startBuyers returns once they are all connected.
func startBuyers(ctx context.Context, argv []string, order buyersOrder) (*buyers, error) {
	c, err := startChild(ctx, argv, order)
	if err != nil {
		return nil, err
	}
	return &buyers{c, order.count()}, nil
}

// Spell is a time in which the buyers bought. Their waits count from when each call was due.
type Spell struct {
	Seconds    float64 `json:"seconds"`
	Calls      Waits   `json:"calls"`
	Checkouts  Waits   `json:"checkouts"`
	ProxyCores float64 `json:"proxy_cores"`
	CrowdCores float64 `json:"crowd_cores"` // what the lab itself used, which shows whether it was the limit
	calls      []call
}

// buying has the buyers buy until during returns. A call of theirs that fails is a violation.
func (s *scene) buying(r *Report, during func() error) (spell Spell, err error) {
	if err := s.buyers.orders.Encode("begin"); err != nil {
		return spell, err
	}
	began, proxy, own := time.Now(), s.proxy.Usage().CPU, clock.ProcessTime()
	if err := during(); err != nil {
		return spell, err
	}
	spell.Seconds = time.Since(began).Seconds()
	spell.ProxyCores = (s.proxy.Usage().CPU - proxy).Seconds() / spell.Seconds
	spell.CrowdCores = (clock.ProcessTime() - own).Seconds() / spell.Seconds
	if err := errors.Join(s.buyers.orders.Encode("end"), s.buyers.answers.Decode(&spell.calls)); err != nil {
		return spell, err
	}
	var all, checkouts []time.Duration
	var failures []string
	for _, c := range spell.calls {
		all = append(all, c.Answered.Sub(c.Due))
		if c.Procedure == shop.Checkout {
			checkouts = append(checkouts, c.Answered.Sub(c.Due))
		}
		if c.Failure != "" {
			failures = append(failures, c.Failure)
		}
	}
	if len(failures) > 0 {
		r.violate("%d of the buyers' %d calls failed, such as with: %s", len(failures), len(all), failures[0])
	}
	spell.Calls, spell.Checkouts = sumUp(all), sumUp(checkouts)
	return spell, nil
}

func (s Spell) String() string {
	return fmt.Sprintf("proxy %.2f cores, lab %.2f; checkouts %v; all calls %v", s.ProxyCores, s.CrowdCores, s.Checkouts, s.Calls)
}

// Waits sums up some waits.
type Waits struct {
	Count int           `json:"count"`
	P50   report.Figure `json:"p50_ms"`
	P99   report.Figure `json:"p99_ms"`
	Max   report.Figure `json:"max_ms"`
}

func sumUp(waits []time.Duration) Waits {
	n := len(waits)
	if n == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	return Waits{n, report.Ms(waits[n/2]), report.Ms(waits[n*99/100]), report.Ms(waits[n-1])}
}

func (w Waits) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v ms", w.P50, w.P99, w.Max) }
