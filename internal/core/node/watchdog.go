package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
)

const (
	// outageAfter is how long a shelf may go without serving before its voters report that. The
	// report then reaches every origin before the outage is 1.3 s old.
	outageAfter = time.Second
	// electionTime is how long they wait instead if enough of them are left to elect a leader.
	electionTime = 2 * time.Second
	// openingTime is how long a new leader has at least, to get a permit and hear from its
	// partners, which may be failing over too.
	openingTime = 550 * time.Millisecond
)

// watchdog decides when a voter tells all proxies that its shelf does not serve. See locate.Outages.
type watchdog struct {
	servedAt time.Duration // or when the voter last had no way to tell
	reportAt time.Duration // the earliest time for the next report
	reported bool          // and the shelf has not served since
}

// tick takes the last time at which the shelf is known to have served, whether it is electing a leader, and the size of the fleet.
// It says whether a report is due, or else whether an outage that was reported is over.
func (w *watchdog) tick(servedAt time.Duration, electing bool, proxies int, now time.Duration) (due, over bool) {
	w.servedAt = max(w.servedAt, servedAt)
	switch {
	case now-w.servedAt <= outageAfter:
		over = w.reported
		w.reported = false
		w.reportAt = 0
	case electing && now-w.servedAt <= electionTime:
	case now >= w.reportAt:
		due = true
		w.reported = true
		w.reportAt = now + locate.OutagePause(proxies, now-w.servedAt)
	}
	return due, over
}

// elected takes the news that this voter leads, which ends the outage for all who hear it.
func (w *watchdog) elected(now time.Duration) {
	w.reported = false
	w.reportAt = now + openingTime
}
