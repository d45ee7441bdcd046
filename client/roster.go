package client

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// avoidFor is how long a proxy that failed or fell silent comes last.
const avoidFor = 5 * time.Second

// probeRoundTrips allows for a new connection, with TLS, and has one to spare.
const probeRoundTrips = 4

// roster knows the proxies, and which of them have failed lately. It is shared
// by all operations of a client, so that only the first pays for finding out.
type roster struct {
	urls []string

	mu     sync.Mutex
	failed []time.Time
	signs  []signs
}

// signs are the signs of life that a client has had from a proxy.
type signs struct {
	heard    time.Time     // when an answer last began to arrive
	served   time.Time     // the same, leaving out probes
	probed   time.Time     // when it was last asked whether it is there
	quickest time.Duration // the shortest wait for an answer lately
	run      string        // what it has last asked attempts to name
}

func newRoster(urls []string) *roster {
	return &roster{urls: urls, failed: make([]time.Time, len(urls)), signs: make([]signs, len(urls))}
}

func (r *roster) learnRun(proxy int, run string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signs[proxy].run = run
}

func (r *roster) avoid(proxy int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[proxy] = time.Now()
}

// favour makes a proxy the first choice, by avoiding those that are listed before it. It ignores an unknown URL.
func (r *roster) favour(url string) {
	if proxy := slices.Index(r.urls, url); proxy >= 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		for passed := range proxy {
			r.failed[passed] = time.Now()
		}
		r.failed[proxy] = time.Time{}
	}
}

func (r *roster) hear(proxy int, asked time.Time, served bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, took := &r.signs[proxy], time.Since(asked)
	if !s.heard.IsZero() {
		took = min(took, s.quickest+(took-s.quickest)/8) // it falls at once, and rises slowly
	}
	s.heard, s.quickest = time.Now(), took
	if served {
		s.served = s.heard
	}
}

func (r *roster) signsOf(proxy int) signs {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signs[proxy]
}

// judge says whether a proxy that has owed an answer since some time should be probed now, or has failed that test.
// One probe does for all attempts that began before it. A proxy that has never been heard may be far, or have
// a crowd to admit. A probe would add to that crowd, so it is only given until its attempt's place is needed.
func (r *roster) judge(proxy int, asked time.Time, hedgeAfter time.Duration) (probe, silent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.signs[proxy]
	if s.heard.IsZero() {
		return false, time.Since(asked) >= maxUnderWay*hedgeAfter
	}
	probeAfter, allowed := max(hedgeAfter*3/10, 2*s.quickest), max(hedgeAfter/5, probeRoundTrips*s.quickest)
	if s.served.After(asked) {
		asked = s.served
	}
	if s.heard.After(asked) { // it has passed the test, which is repeated
		asked, probeAfter = s.heard, max(probeAfter, hedgeAfter-allowed)
	}
	switch {
	case time.Since(asked) < probeAfter:
		return false, false
	case !s.probed.After(asked):
		s.probed = time.Now()
		return true, false
	}
	return false, time.Since(s.probed) >= allowed
}

// losses has the time that one operation or watch has lost at each proxy.
type losses []time.Duration

// steps counts a loss so coarsely that a prompt failure is none, and any silence is one.
func (l losses) steps(proxy int) int { return int(l[proxy] / (avoidFor / 2)) }

// choose returns an eligible proxy: the one with the preferred URL, unless that is being avoided, or else
// the one with the least loss, so that no number of silent proxies hides the rest.
// Among equals it takes the first that is not being avoided, or else the one whose failure is the oldest.
func (r *roster) choose(preferred string, own losses, eligible func(proxy int) bool) (proxy int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	avoided := func(i int) time.Duration { return max(r.failed[i].Add(avoidFor).Sub(now), 0) }
	if i := slices.Index(r.urls, preferred); i >= 0 && eligible(i) && avoided(i) == 0 {
		return i, true
	}
	for i := range r.urls {
		if eligible(i) && (!ok || cmp.Or(cmp.Compare(own.steps(i), own.steps(proxy)), cmp.Compare(avoided(i), avoided(proxy))) < 0) {
			proxy, ok = i, true
		}
	}
	return proxy, ok
}
