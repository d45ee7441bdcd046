package api

// The metrics that other programs read from /metrics, beside the usual process_*
// and go_*. Those that end in _total count from the start of the process.
const (
	MetricMoves      = "fletch_moves_total"
	MetricExpress    = "fletch_express_moves_total"
	MetricVisits     = "fletch_visits_total"
	MetricMigrations = "fletch_migrations_total"
	MetricRuns       = "fletch_runs_total"
	MetricResends    = "fletch_resends_total"
	MetricElections  = "fletch_elections_total"
	MetricJWTChecks  = "fletch_jwt_checks_total"
	MetricRefusals   = "fletch_refusals_total"
	MetricHandovers  = "fletch_handovers_total"

	MetricReady           = "fletch_ready"
	MetricShelves         = "fletch_shelves"
	MetricShortShelves    = "fletch_short_shelves"
	MetricReplicas        = "fletch_replicas"
	MetricObjects         = "fletch_objects"
	MetricPending         = "fletch_pending_requests"
	MetricGathering       = "fletch_gathering_operations"
	MetricOutbox          = "fletch_outbox_parcels"
	MetricArrows          = "fletch_arrows"
	MetricData            = "fletch_memory_data_bytes"
	MetricConnections     = "fletch_client_connections"
	MetricConnectionLimit = "fletch_client_connections_limit"
	MetricWatchers        = "fletch_watchers"

	// MetricWANBytes counts the bytes sent to proxies in other regions. Whoever
	// owns the links adds it to Config.Registry.
	MetricWANBytes = "fletch_wan_sent_bytes_total"
	// MetricCoreBusy is added in the same way, by whoever runs the core.
	MetricCoreBusy = "fletch_core_busy_seconds_total"
)
