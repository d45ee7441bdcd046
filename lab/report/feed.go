package report

// Feed is what the consumers of a change feed of all keys have seen.
type Feed struct {
	// Lag runs from when an operation ran, before its commit, until the consumer has its change.
	Changes  int    `json:"changes"`
	LagP50Ms Figure `json:"lag_p50_ms"`
	LagP99Ms Figure `json:"lag_p99_ms"`
	LagMaxMs Figure `json:"lag_max_ms"`
	// Checked counts the changes that were checked against the history. It includes those that came after the play.
	Checked int `json:"checked,omitempty"`
	// RereadPerS is how fast one consumer has read them all again.
	RereadPerS int `json:"reread_per_s"`
	// Rows counts those of the table in PostgreSQL, and Kills how often its follower was killed.
	Rows  int `json:"rows"`
	Kills int `json:"kills"`
}
