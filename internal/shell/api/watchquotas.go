package api

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

const (
	// keysPerCaller leaves others some of a proxy's feeds.
	keysPerCaller = watch.MaxFeeds / 2
	// absentKeysPerUser bounds the feeds that a user can make up. Keys that exist are the application's,
	// and shared with other watchers. But any number fit a pattern with a *, and each costs every proxy
	// on the way to its bucket. A key counts as absent until its first state has come.
	absentKeysPerUser = watch.MaxKeys
	// A crowd of accounts could make up that many each at the same moment, before any has paid. So beyond freeNewKeys
	// in a watch, the keys that nobody watches here share one rate. It is enough for the first watchers of several stadiums at once.
	freeNewKeys               = 64
	newKeyEvery, newKeysBurst = 2 * time.Millisecond, 4 * time.Second
	newKeysPayer              = "new keys" // no token has such a name
)

// payForNewKeys charges that rate for a user's watch, or tells why she must wait.
func payForNewKeys(rates *admit.Rates, keys []object.Key, topics map[object.Key]*topic) *problem.Problem {
	charged := -freeNewKeys
	for _, key := range keys {
		if topics[key] == nil {
			charged++
		}
	}
	if charged > 0 && rates.Add(newKeysPayer, time.Duration(charged)*newKeyEvery, newKeysBurst, time.Now()) > 0 {
		return problem.RateLimited.Because("users have begun too many watches here of over %d keys that nobody else watches", freeNewKeys)
	}
	return nil
}

// watchQuotas has the keys that each caller watches. streams.mu guards it.
//
// Invariant: each caller has a stream.
type watchQuotas map[admit.Caller]ownKeys

// ownKeys is a caller's only stream, which is all that most have, or else in how many she watches each key.
type ownKeys struct {
	only   *stream
	counts map[*topic]int // none is 0
}

// counts is nil for a caller without a stream.
func (q watchQuotas) counts(o admit.Caller) map[*topic]int {
	if only := q[o].only; only != nil {
		q[o] = ownKeys{counts: map[*topic]int{}}
		q.add(only)
	}
	return q[o].counts
}

// check tells why a caller may not watch some more keys. Topics are those that anybody watches.
func (q watchQuotas) check(o admit.Caller, isUser bool, keys []object.Key, topics map[object.Key]*topic) *problem.Problem {
	own := q.counts(o)
	added, absent := 0, 0
	for _, key := range keys {
		if t := topics[key]; own[t] == 0 {
			added++
			if t == nil || !t.latest.Exists() {
				absent++
			}
		}
	}
	if len(own)+added > keysPerCaller {
		return problem.RateLimited.Because("one caller may watch %d keys at this proxy", keysPerCaller)
	}
	if isUser && absent > 0 && absent+countAbsent(own) > absentKeysPerUser {
		return problem.RateLimited.Because("a user may watch %d absent keys at this proxy", absentKeysPerUser)
	}
	return nil
}

func countAbsent(topics map[*topic]int) (count int) {
	for t := range topics {
		if !t.latest.Exists() {
			count++
		}
	}
	return count
}

func (q watchQuotas) add(s *stream) {
	own := q.counts(s.owner)
	if own == nil {
		q[s.owner] = ownKeys{only: s}
		return
	}
	for i := range s.keys { // without copying the cursors, which belong to the writer
		own[s.keys[i].topic]++
	}
}

func (q watchQuotas) remove(s *stream) {
	own := q[s.owner].counts
	if own == nil {
		delete(q, s.owner)
		return
	}
	for i := range s.keys {
		own[s.keys[i].topic]--
		if own[s.keys[i].topic] == 0 {
			delete(own, s.keys[i].topic)
		}
	}
	if len(own) == 0 {
		delete(q, s.owner)
	}
}
