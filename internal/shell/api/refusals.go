package api

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// reasons are all that reasonOf returns. docs/overload.md explains each.
var reasons = []string{"door", "holder", "pending", "caller", "memory", "costly", "large", "follow_ups", "feeds", "diverted", "unavailable", "other"}

var reasonByDetail = map[string]string{
	admit.GateFull:        "door",
	origin.HolderFull:     "holder",
	origin.TooManyPending: "pending",
	budget.Refusal:        "memory",
	origin.Costly:         "costly",
	admit.LargeRequests:   "large",
	admit.LargeAnswers:    "large",
	budget.Throttled:      "large",
	followup.EndpointFull: "follow_ups",
	followup.TooMany:      "follow_ups",
	recording.Refusal:     "feeds",
}

// reasonOf says in a word why an operation got 429 or 503.
func reasonOf(p *problem.Problem) string {
	switch {
	case p.Cause == node.Diverting:
		return "diverted"
	case p.Status == http.StatusServiceUnavailable:
		return "unavailable"
	case p.Code == problem.RateLimited.Code:
		return "caller"
	}
	return cmp.Or(reasonByDetail[p.Cause], "other")
}

// refusedPriority is an operation's priority, as far as it had been read when it was refused.
func (s *Server) refusedPriority(x *exchange) object.Priority {
	usual := object.Normal
	if x.reads() || x.ReadOnly {
		usual = object.Low
	}
	return max(s.priorityOf(x, usual), x.Priority)
}

// refusalSpan is the least time over which a rate of refusals is taken. Reports may follow each other closely.
const refusalSpan = 2 * time.Second

// refusalMeter counts the operations that were refused, for Prometheus and for the status alike.
// One that is answered never comes here.
type refusalMeter struct {
	mu     sync.Mutex
	counts map[refusalKind]*refusalCount
	since  time.Time          // when the span under way began
	rates  []traffic.Refusals // of the last span; shared with reports, and so never changed in place
}

type refusalKind struct {
	reason   string
	priority object.Priority
}

type refusalCount struct {
	exported prometheus.Counter
	inSpan   int
}

func newRefusalMeter(registry prometheus.Registerer) *refusalMeter {
	counters := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: MetricRefusals, Help: "Reads and writes that got 429 or 503 here, by reason and priority.",
	}, []string{"reason", "priority"})
	m := &refusalMeter{counts: map[refusalKind]*refusalCount{}, since: time.Now()}
	for _, reason := range reasons {
		for priority, name := range object.Priorities {
			m.counts[refusalKind{reason, object.Priority(priority)}] = &refusalCount{exported: counters.WithLabelValues(reason, name)}
		}
	}
	return m
}

func (m *refusalMeter) observe(reason string, priority object.Priority) {
	m.mu.Lock()
	defer m.mu.Unlock()
	count := m.counts[refusalKind{reason, priority}]
	count.exported.Inc()
	count.inSpan++
}

// recent returns the rates of the last span that has ended.
func (m *refusalMeter) recent(now time.Time) []traffic.Refusals {
	m.mu.Lock()
	defer m.mu.Unlock()
	span := now.Sub(m.since)
	if span < refusalSpan {
		return m.rates
	}
	m.since = now
	m.rates = nil
	for kind, count := range m.counts {
		if count.inSpan > 0 {
			rate := float64(count.inSpan) / span.Seconds()
			m.rates = append(m.rates, traffic.Refusals{Reason: kind.reason, Priority: kind.priority.String(), Rate: float32(rate)})
			count.inSpan = 0
		}
	}
	return m.rates
}
