package api

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// A watched key costs every proxy on the way to its holder, for as long as it is watched. Keys that
// exist are the application's, but a user can make up absent ones. So those count against her rate.
const (
	// An absent key counts as one request in each absentKeyPeriod, which is a little more than it costs.
	absentKeyPeriod = time.Second
	// lingerPeriods are paid when a stream ends. A key's feeds expire one after another along its way.
	lingerPeriods = 5
	// maxPrepaid bounds prepaidKeys. A key that finds no room is paid for in full whenever a stream of it ends.
	maxPrepaid = 16_384
)

// prepaidKeys has the time until which each user has paid for an absent key of a stream that has ended.
// So she pays for no moment twice, however often her stream begins anew, as a browser's shared one does.
type prepaidKeys struct {
	until   map[usersKey]time.Time
	sweptAt time.Time
}

type usersKey struct {
	user string
	key  object.Key
}

// linger returns the time that one of a key's watchers owes on leaving, and notes it as paid.
func (p *prepaidKeys) linger(k usersKey, watchers int, now time.Time) time.Duration {
	if p.until == nil {
		p.until = map[usersKey]time.Time{}
	}
	if now.Sub(p.sweptAt) >= absentKeyPeriod {
		p.sweptAt = now
		maps.DeleteFunc(p.until, func(_ usersKey, until time.Time) bool { return until.Before(now) })
	}
	until, known := p.until[k]
	paid := max(until.Sub(now), 0)
	owed := max(lingerPeriods*absentKeyPeriod-paid, 0) / time.Duration(watchers)
	if known || len(p.until) < maxPrepaid {
		p.until[k] = now.Add(paid + owed)
	}
	return owed
}

// extend notes that one of a key's watchers has paid for a period.
func (p *prepaidKeys) extend(k usersKey, watchers int) {
	if until, known := p.until[k]; known {
		p.until[k] = until.Add(absentKeyPeriod / time.Duration(watchers))
	}
}

// payForAbsentKeys charges a stream's user, if a period has passed. It reports whether her rate allows that.
func (w *streamWriter) payForAbsentKeys(s *stream, now time.Duration) bool {
	if now-s.paidAt < absentKeyPeriod {
		return true
	}
	s.paidAt = now
	var cost time.Duration
	for t := range s.absentTopics() {
		cost += s.perRequest / time.Duration(t.audience.size)
	}
	if cost == 0 {
		return true
	}
	if w.server.rates.Add(s.owner.Name, cost, admit.RateBurst, time.Now()) > 0 {
		return false
	}
	for t := range s.absentTopics() {
		w.prepaid.extend(usersKey{s.owner.Name, t.key}, t.audience.size)
	}
	return true
}

// payForLingering charges the user of a stream that is about to be dropped.
func (w *streamWriter) payForLingering(s *stream) {
	if s.perRequest == 0 {
		return
	}
	now := time.Now()
	var cost time.Duration
	for t := range s.absentTopics() {
		owed := w.prepaid.linger(usersKey{s.owner.Name, t.key}, t.audience.size, now)
		cost += time.Duration(float64(s.perRequest) * float64(owed) / float64(absentKeyPeriod))
	}
	w.server.rates.Fine(s.owner.Name, cost, now)
}

// unjudged reports whether it is too early to tell which of a user's keys are absent. Her stream is not dropped
// until then, or she could either hang up without paying, or be fined for reloading a seat map.
func (s *stream) unjudged(now time.Duration) bool {
	return s.perRequest > 0 && now-s.began < admit.FairTimeout && slices.ContainsFunc(s.keys, func(k watched) bool { return k.topic.shown.AsOf == 0 })
}

// absentTopics are those that a stream's user pays for. The watchers of a key share its cost.
// Keys without a state do not count, since an outage is not her doing.
func (s *stream) absentTopics() iter.Seq[*topic] {
	return func(yield func(*topic) bool) {
		for _, k := range s.keys {
			if state := &k.topic.shown; !state.Exists() && state.AsOf != 0 && !yield(k.topic) {
				return
			}
		}
	}
}
