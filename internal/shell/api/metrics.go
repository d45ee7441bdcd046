package api

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
)

// waitBuckets are finest where commits and ocean crossings lie.
var waitBuckets = []float64{.0005, .001, .0025, .005, .01, .02, .03, .045, .065, .1, .15, .25, .35, .5, 1, 3, 10}

type metrics struct {
	requests *prometheus.CounterVec
	waits    *prometheus.HistogramVec
	traffic  *trafficMeter
	refusals *refusalMeter
	// other measures all requests that are not operations on objects.
	other                         *meter
	self                          object.ProxyID
	travel, queue, gather, commit prometheus.Observer
	overRate, overShare           prometheus.Counter
	overWatched                   prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	r := s.config.Registry
	r.MustRegister(coreCollector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(r)
	s.addAuthorityMetrics(factory)
	phases := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fletch_phase_seconds", Buckets: waitBuckets,
		Help: "Where the waits of writes went: travel to the holder and back, queue for a busy proxy, gather of their objects, commit.",
	}, []string{"phase"})
	m := &metrics{
		traffic: newTrafficMeter(r), refusals: newRefusalMeter(r),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fletch_requests_total", Help: "Requests answered, by kind and HTTP status.",
		}, []string{"kind", "code"}),
		waits: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fletch_request_seconds", Help: "The time from a request's arrival to its answer.", Buckets: waitBuckets,
		}, []string{"kind"}),
		self: s.config.Self, travel: phases.WithLabelValues("travel"), queue: phases.WithLabelValues("queue"), gather: phases.WithLabelValues("gather"), commit: phases.WithLabelValues("commit"),
	}
	limited := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fletch_caller_refusals_total", Help: "Requests refused because their caller was over its own limit: rate, connections or watched_keys.",
	}, []string{"limit"})
	m.overRate, m.overShare = limited.WithLabelValues("rate"), limited.WithLabelValues("connections")
	m.overWatched = limited.WithLabelValues("watched_keys")
	m.other = m.meter("other")
	return m
}

func (m *metrics) observePhases(answer *node.Answer, wait time.Duration) {
	queue, travel := splitWait(m.self, answer, wait)
	m.travel.Observe(travel.Seconds())
	m.queue.Observe(queue.Seconds())
	m.gather.Observe(answer.Gather.Seconds())
	m.commit.Observe(answer.Commit.Seconds())
}

// meter measures one kind of request, with no look-up of labels for a success or a 429.
type meter struct {
	// operation is the kind, if such requests are operations on objects.
	operation string
	requests  *prometheus.CounterVec
	successes prometheus.Counter
	refusals  func() prometheus.Counter
	waits     prometheus.Observer
}

func (m *metrics) meter(kind string) *meter {
	requests := m.requests.MustCurryWith(prometheus.Labels{"kind": kind})
	return &meter{
		requests: requests, successes: requests.WithLabelValues("200"), waits: m.waits.WithLabelValues(kind),
		refusals: sync.OnceValue(func() prometheus.Counter { return requests.WithLabelValues("429") }),
	}
}

func (m *metrics) operationMeter(kind string) *meter {
	meter := m.meter(kind)
	meter.operation = kind
	return meter
}

func (m *meter) observe(status int, wait time.Duration) {
	m.waits.Observe(wait.Seconds())
	switch status {
	case http.StatusOK:
		m.successes.Inc()
	case http.StatusTooManyRequests:
		m.refusals().Inc()
	default:
		m.requests.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}

// coreCollector reads the core once for each scrape.
type coreCollector struct{ server *Server }

// Describe says nothing, which Prometheus allows, so that registering the
// collector does not call a core that may not run yet.
func (coreCollector) Describe(chan<- *prometheus.Desc) {}

func (c coreCollector) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name string, value float64, help string) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, value)
	}
	counter := func(name string, value uint64, help string) {
		emit(prometheus.CounterValue, name, float64(value), help)
	}
	gauge := func(name string, value int, help string) { emit(prometheus.GaugeValue, name, float64(value), help) }
	stats, current, conns := c.server.backend.Stats(), c.server.backend.Atlas(), c.server.conns

	collectCalls(out, stats.Procedures)
	if len(current.Feeds) > 0 {
		collectFeeds(out, current.Feeds, c.server.config.Feeds.Sizes())
	}
	unfounded := diagnosis.Unfounded(current, c.server.config.Self, &stats)
	admin.CollectOutages(out, slices.Concat(unfounded, c.server.admin.Surveyor.Recent(&stats), diagnosis.Unrestored(current)))
	counter(MetricMoves, stats.Moves, "Objects given to another shelf.")
	counter(MetricExpress, stats.Express, "Objects sent to another shelf before their transfer had committed here.")
	counter("fletch_early_rejections_total", stats.EarlyRejections, "Calls that were rejected without going to their hot objects.")
	counter(MetricVisits, stats.Visits, "Operations that left for another region.")
	counter("fletch_guest_calls_total", stats.Guests, "Calls that ran here while their other objects stayed at home.")
	counter("fletch_guest_calls_declined_total", stats.Declined, "Such calls that were sent back, to come with their objects.")
	counter(MetricMigrations, stats.Migrations, "Objects moved to the region that uses them most.")
	counter(MetricRuns, stats.Runs, "Operations run here.")
	counter(MetricResends, stats.Resends, "Requests that this proxy had to send again.")
	counter("fletch_deferred_calls_total", stats.Deferred, "Costly calls that had to wait for their turn here.")
	counter("fletch_abandoned_operations_total", stats.Abandoned, "Operations given up because one holder after another failed while it had them.")
	counter("fletch_follow_up_calls_total", stats.FollowUpsDone.Ran, "Scheduled calls that were started here and ran.")
	counter("fletch_follow_up_deliveries_total", stats.FollowUpsDone.Delivered, "Messages that their endpoints have taken.")
	counter("fletch_follow_up_delivery_errors_total", stats.FollowUpsDone.Undelivered, "Tries at a message that its endpoint did not take.")
	counter(MetricElections, stats.Elections, "Elections won, other than a group's first and planned handovers.")
	counter(MetricHandovers, stats.Handovers, "Planned handovers received.")
	counter("fletch_evicted_connections_total", conns.Evicted(), "Connections closed to make room.")
	counter("fletch_refused_connections_total", conns.TurnedAway.Load(), "Connections turned away for want of room.")
	counter("fletch_throttled_total", c.server.shares.Delays(), "Times that a connection waited its turn for work other than an ordinary operation.")
	counter("fletch_watch_events_total", c.server.streams.events.Load(), "Events sent to watchers.")
	counter("fletch_watch_stale_total", c.server.streams.stales.Load(), "Times that a watcher was told that a key is stale.")
	counter("fletch_watch_dropped_total", c.server.streams.dropped.Load(), "Watchers whose connections were closed because they took nothing.")
	counter("fletch_watch_evicted_total", c.server.streams.evicted.Load(), "Streams that were ended to make room, because their callers had most.")
	counter(MetricJWTChecks, c.server.users.Checks.Load(), "Signatures of users' tokens that were checked.")

	gauge("fletch_jwts_cached", c.server.users.Cached(), "Users' tokens that are remembered as verified.")
	gauge(MetricReady, oneIf(c.server.admin.Surveyor.Unready(&stats) == ""), "1 if the proxy can take operations.")
	gauge(MetricShelves, stats.Shelves, "Shelves led.")
	gauge(MetricShortShelves, stats.ShortShelves, "Shelves led that are short of healthy voters.")
	gauge("fletch_fragile_replicas", len(stats.Fragile), "Raft groups that would lose their majority if this proxy restarted.")
	gauge("fletch_fitness", int(stats.Fitness), "0 fit to lead; 1 on probation, so its shelves do not return yet; 2 unfit, so it hands them over.")
	gauge("fletch_load_percent", int(stats.Load), "The share of its time that the proxy lately spent running or waiting for a processor.")
	gauge("fletch_stolen_percent", int(stats.Stolen), "The share that the machine's host lately took, of the processor time that the machine wanted.")
	gauge("fletch_full", oneIf(stats.Full), "1 while its load makes messages wait 30 ms or more, or requests stand in its queue. It is then handed no shelf.")
	for _, symptom := range fitness.Symptoms {
		desc := prometheus.NewDesc("fletch_unfit", "1 for the reason why the proxy is unfit or on probation.", nil, prometheus.Labels{"reason": string(symptom)})
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(oneIf(symptom == stats.Symptom)))
	}
	gauge(MetricReplicas, stats.Replicas, "Replicas kept.")
	gauge(MetricObjects, stats.Objects, "Objects on the shelves led.")
	gauge(MetricPending, stats.Pending, "Clients' requests under way from here.")
	gauge(MetricGathering, stats.Gathering, "Operations waiting here for their objects.")
	gauge(MetricOutbox, stats.Outbox, "Transfers of objects that the receiver has not yet acknowledged.")
	gauge("fletch_follow_ups_pending", stats.FollowUps.Pending, "Scheduled calls and messages on the shelves led.")
	gauge("fletch_follow_ups_late", stats.FollowUps.Late, "Those of them that have been due for over five seconds.")
	gauge("fletch_follow_ups_failed", stats.FollowUps.Failed, "Follow-ups on the shelves led that wait for an operator.")
	gauge(MetricArrows, stats.Arrows, "Location hints (arrows) kept.")
	gauge(MetricData, stats.Memory, "Memory that replicas keep: objects, receipts, outboxes and logs.")
	gauge("fletch_memory_data_limit_bytes", stats.MemoryLimit, "The share of the memory budget for that.")
	gauge("fletch_memory_pressure", int(stats.Pressure), "0 none; 1 large writes are refused; 2 new objects too; 3 all but deletes.")
	gauge(MetricWatchers, c.server.streams.count(), "Open streams of watchers.")
	gauge("fletch_watched_keys", stats.Feeds, "Keys that are watched here, or by other proxies through this one.")
	gauge("fletch_watch_subscriptions", stats.Subscriptions, "Subscriptions of other proxies to those keys.")
	gauge("fletch_backup_parts", stats.Parts, "Copies of shelves that are kept for backups under way.")
	gauge("fletch_waiting_handshakes", conns.Lobby.Waiting(), "New connections that wait for their turn to begin TLS.")
	gauge(MetricConnections, conns.Count(), "Open connections of clients.")
	gauge(MetricConnectionLimit, conns.Limit, "The most connections of clients that may be open.")
	gauge("fletch_cluster_version", int(current.Format.InUse), "The version of the formats that the cluster uses.")
	gauge("fletch_cluster_version_supported", int(format.Newest), "The newest cluster version at which this proxy's program can run.")
	gauge("fletch_atlas_version", int(current.Version), "The version of this proxy's atlas.")
	gauge("fletch_planned_shelves", liveShelves(current), "Shelves in the whole cluster that should have a holder.")
	emit(prometheus.GaugeValue, "fletch_queue_wait_seconds", stats.QueueWait.Seconds(), "How long the next request in this holder's queue has waited there.")
	emit(prometheus.GaugeValue, "fletch_clock_offset_seconds", time.Since(time.UnixMilli(int64(stats.Wall))).Seconds(),
		"How far this machine's wall clock is ahead of the cluster's.")
}

func collectCalls(out chan<- prometheus.Metric, procedures []node.ProcedureStats) {
	desc := prometheus.NewDesc("fletch_procedure_calls_total",
		"Calls and follow-ups that ran here, by outcome: succeeded, rejected by reject(), or error.", []string{"procedure", "outcome"}, nil)
	seconds := prometheus.NewDesc("fletch_procedure_seconds_total", "The processor time of the runs here.", []string{"procedure"}, nil)
	costly := prometheus.NewDesc("fletch_procedure_costly_runs_total", "Runs here that took so long that they share a quarter of the proxy's thread.", []string{"procedure"}, nil)
	for _, p := range procedures {
		out <- prometheus.MustNewConstMetric(seconds, prometheus.CounterValue, p.Time.Seconds(), p.Name)
		out <- prometheus.MustNewConstMetric(costly, prometheus.CounterValue, float64(p.Costly), p.Name)
		for outcome, count := range map[string]uint64{"succeeded": p.Succeeded, "rejected": p.Rejected, "error": p.Errors} {
			out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), p.Name, outcome)
		}
	}
}

func collectFeeds(out chan<- prometheus.Metric, feeds []atlas.Feed, sizes map[atlas.Version]int64) {
	used := prometheus.NewDesc("fletch_feed_disk_bytes", "What a change feed takes of this proxy's disk.", []string{"feed"}, nil)
	limit := prometheus.NewDesc("fletch_feed_disk_limit_bytes", "The most that it may take. There it drops changes before their time.", []string{"feed"}, nil)
	for _, f := range feeds {
		out <- prometheus.MustNewConstMetric(used, prometheus.GaugeValue, float64(sizes[f.ID]), f.Name)
		out <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(f.MaxBytes), f.Name)
	}
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func liveShelves(a *atlas.Atlas) int {
	live := 0
	for i := range a.Shelves {
		if a.Shelves[i].State <= atlas.Retiring {
			live++
		}
	}
	return live
}
