package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/internal/shell/memorybudget"
	"github.com/halden-market/fletch/internal/shell/transport"
)

// shellMetrics are the shell's own. The API adds the core's.
type shellMetrics struct {
	registry *prometheus.Registry
	syncs    prometheus.Histogram
}

func newMetrics(links *transport.Links, memory memorybudget.Budget, l *loop) *shellMetrics {
	m := &shellMetrics{registry: prometheus.NewRegistry()}
	add := promauto.With(m.registry)
	m.syncs = add.NewHistogram(prometheus.HistogramOpts{
		Name: "fletch_disk_sync_seconds", Help: "Time to write and sync one batch of the logs.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
	add.NewGauge(prometheus.GaugeOpts{Name: "fletch_memory_budget_bytes", Help: "The memory that the process may have."}).Set(float64(memory))
	add.NewCounterFunc(prometheus.CounterOpts{Name: api.MetricCoreBusy, Help: "Time that the core's one thread has spent in rounds, waits for a processor included."},
		func() float64 { return time.Duration(l.busy.Load()).Seconds() })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "fletch_core_paced_seconds_total", Help: "Time for which rounds were put off, to save processor time."},
		func() float64 { return time.Duration(l.rested.Load()).Seconds() })
	counter := func(name, help string, read func(transport.Stats) uint64) {
		add.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read(links.Stats())) })
	}
	gauge := func(name, help string, read func(transport.Stats) int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read(links.Stats())) })
	}
	counter(api.MetricWANBytes, "Bytes sent to other regions.", func(s transport.Stats) uint64 { return s.WANBytes })
	counter("fletch_messages_sent_total", "Messages sent to proxies.", func(s transport.Stats) uint64 { return s.Sent })
	counter("fletch_messages_received_total", "Messages received from proxies.", func(s transport.Stats) uint64 { return s.Received })
	counter("fletch_messages_dropped_total", "Messages that found no way or no room.", func(s transport.Stats) uint64 { return s.Dropped })
	counter("fletch_frames_relayed_total", "Frames passed on for other proxies.", func(s transport.Stats) uint64 { return s.Relayed })
	counter("fletch_links_refused_total", "Connections that never proved to be a member's.", func(s transport.Stats) uint64 { return s.Refused })
	gauge("fletch_links_standing", "Links that this proxy wants.", func(s transport.Stats) int { return s.Standing })
	gauge("fletch_links_connected", "Standing links that are up.", func(s transport.Stats) int { return s.Connected })
	return m
}
