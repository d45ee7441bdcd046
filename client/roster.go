package client

import (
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
}

func newRoster(urls []string) *roster {
	return &roster{urls: urls, failed: make([]time.Time, len(urls))}
}

func (r *roster) avoid(proxy int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[proxy] = time.Now()
}

// choose returns an eligible proxy that is not being avoided: the one with the preferred URL,
// or else the first. Failing that, it returns the one whose failure is the oldest.
func (r *roster) choose(preferred string, eligible func(proxy int) bool) (proxy int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.urls, preferred); i >= 0 && eligible(i) && time.Since(r.failed[i]) > avoidFor {
		return i, true
	}
	for i, failed := range r.failed {
		switch {
		case !eligible(i):
		case time.Since(failed) > avoidFor:
			return i, true
		case !ok || failed.Before(r.failed[proxy]):
			proxy, ok = i, true
		}
	}
	return proxy, ok
}
