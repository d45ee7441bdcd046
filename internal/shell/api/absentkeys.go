package api

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// A watched key costs every proxy on the way to its holder, for as long as it is watched. Keys that
// exist are the application's, but a user can make up absent ones. So those count against her rate.
const (
	// An absent key counts as one request in each absentKeyPeriod, which is a little more than it costs.
	absentKeyPeriod = time.Second
	// lingerPeriods are paid when a stream ends. A key's feeds expire one after another along its way.
	lingerPeriods = 5
)

// payForAbsentKeys charges a stream's user, if a period has passed. It reports whether her rate allows that.
func (w *streamWriter) payForAbsentKeys(s *stream, now time.Duration) bool {
	if now-s.paidAt < absentKeyPeriod {
		return true
	}
	s.paidAt = now
	cost := s.absentCost()
	return cost == 0 || w.server.rates.Add(s.owner.Name, cost, admit.RateBurst, time.Now()) == 0
}

// payForLingering charges the user of a stream that is about to be dropped.
func (w *streamWriter) payForLingering(s *stream) {
	w.server.rates.Fine(s.owner.Name, lingerPeriods*s.absentCost(), time.Now())
}

// unjudged reports whether it is too early to tell which of a user's keys are absent. Her stream is not dropped
// until then, or she could either hang up without paying, or be fined for reloading a seat map.
func (s *stream) unjudged(now time.Duration) bool {
	return s.perRequest > 0 && now-s.began < admit.FairTimeout && slices.ContainsFunc(s.keys, func(k watched) bool { return k.topic.shown.AsOf == 0 })
}

// absentCost is how much of her rate a user's stream takes in one period. The watchers of a key share its cost.
// Keys without a state do not count, since an outage is not her doing.
func (s *stream) absentCost() (cost time.Duration) {
	for _, k := range s.keys {
		if state := &k.topic.shown; !state.Exists() && state.AsOf != 0 {
			cost += s.perRequest / time.Duration(k.topic.audience.size)
		}
	}
	return cost
}
