package api

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// maxOperationNames bounds the histograms. Further procedures are counted together, as "call".
const maxOperationNames = 64

// operationName is a route's kind, such as get, or a procedure's module and function.
type operationName struct{ kind, module, function string }

func (n operationName) String() string {
	if n.module == "" {
		return n.kind
	}
	return n.module + "." + n.function
}

// trafficMeter counts operations as their clients saw them end, for Prometheus and for the console
// alike. It is here and not in the core, which never hears of many that are refused.
type trafficMeter struct {
	counters   [traffic.Outcomes]prometheus.Counter
	histograms *prometheus.HistogramVec

	mu sync.Mutex
	// The rest is since the last Tally.
	since  time.Time
	counts [traffic.Outcomes]uint32
	waits  map[operationName]*operationWaits
}

type operationWaits struct {
	exported prometheus.Observer
	recent   traffic.Histogram
}

func newTrafficMeter(registry prometheus.Registerer) *trafficMeter {
	factory := promauto.With(registry)
	m := &trafficMeter{since: time.Now(), waits: map[operationName]*operationWaits{}}
	m.histograms = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fletch_operation_seconds", Buckets: waitBuckets,
		Help: "The waits of operations that were neither refused nor invalid, by procedure or else get, put, delete or txn.",
	}, []string{"operation"})
	counters := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fletch_operations_total",
		Help: "Reads and writes answered here, by outcome: succeeded, rejected, error (in a procedure), refused, unknown or invalid.",
	}, []string{"outcome"})
	for outcome := range traffic.Outcome(traffic.Outcomes) {
		m.counters[outcome] = counters.WithLabelValues(outcome.String())
	}
	return m
}

func (m *trafficMeter) observe(name operationName, outcome traffic.Outcome, wait time.Duration) {
	m.counters[outcome].Inc()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts[outcome]++
	if outcome.Timed() {
		waits := m.waitsOf(name, outcome != traffic.Unknown)
		waits.exported.Observe(wait.Seconds())
		waits.recent.Add(wait)
	}
}

// waitsOf takes a procedure's name as new only from a call that has run, so that callers cannot invent any.
func (m *trafficMeter) waitsOf(name operationName, ran bool) *operationWaits {
	waits := m.waits[name]
	switch {
	case waits != nil:
	case name.module != "" && (!ran || len(m.waits) >= maxOperationNames):
		waits = m.waitsOf(operationName{kind: name.kind}, ran)
	default:
		waits = &operationWaits{exported: m.histograms.WithLabelValues(name.String())}
		m.waits[name] = waits
	}
	return waits
}

// Tally returns the operations that have been answered since it was last called.
func (s *Server) Tally() *traffic.Tally {
	m, now := s.metrics.traffic, time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	tally := &traffic.Tally{Span: now.Sub(m.since), Counts: m.counts}
	tally.Fullness.Refusals = s.metrics.refusals.recent(now)
	for name, waits := range m.waits {
		if waits.recent != (traffic.Histogram{}) {
			tally.Waits = append(tally.Waits, waits.recent.Pack(name.String()))
			waits.recent = traffic.Histogram{}
		}
	}
	m.since = now
	m.counts = [traffic.Outcomes]uint32{}
	return tally
}

// outcomeOf sorts an answer by its status. The problem is the handler's, if it had one.
func outcomeOf(status int, p *problem.Problem) traffic.Outcome {
	switch status {
	case http.StatusOK, http.StatusNotModified:
		return traffic.Succeeded
	case http.StatusConflict, http.StatusPreconditionFailed:
		if p.Error {
			return traffic.Error
		}
		return traffic.Rejected
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return traffic.Refused
	case http.StatusGone, http.StatusInternalServerError, http.StatusGatewayTimeout:
		return traffic.Unknown
	}
	if p.Code == problem.Absent.Code {
		return traffic.Succeeded
	}
	return traffic.Invalid
}
