package client

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// avoidFor is how long a proxy that failed or fell silent comes last.
const avoidFor = 5 * time.Second

// roster knows the proxies, and which of them have failed lately. It is shared
// by all operations of a client, so that only the first pays for finding out.
type roster struct {
	urls []string

	mu     sync.Mutex
	failed []time.Time
	heard  []time.Time // when an answer last began to arrive
}

func newRoster(urls []string) *roster {
	return &roster{urls: urls, failed: make([]time.Time, len(urls)), heard: make([]time.Time, len(urls))}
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

func (r *roster) hear(proxy int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[proxy] = time.Now()
}

func (r *roster) heardSince(proxy int, t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard[proxy].After(t)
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
