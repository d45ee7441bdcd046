package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
)

// knownKeys has what clients know for certain about when keys existed, which is
// what a listing can be held to. A key that is not in it was never written.
type knownKeys map[object.Key]*existence

type existence struct {
	since time.Duration // from then on it has always existed
	until time.Duration // from then on it has never existed
}

func kept(key object.Key) bool { return strings.HasPrefix(string(key), keepPrefix) }

func (c knownKeys) sent(op *object.Operation) {
	for _, key := range op.Keys[:op.Writes] {
		if c[key] == nil {
			c[key] = &existence{since: never, until: never}
		}
	}
}

func (c knownKeys) ran(r *history.Record) {
	for i, version := range r.Outcome.Versions {
		if key := r.Keys()[i]; version != 0 && kept(key) && c[key] != nil {
			c[key].since = min(c[key].since, r.Answered)
		}
	}
}

func (c knownKeys) vanished(key object.Key, at time.Duration) { c[key].until = at }

func (c knownKeys) keys() []object.Key { return slices.Sorted(maps.Keys(c)) }

func (c knownKeys) without(keys map[object.Key]bool) knownKeys {
	rest := maps.Clone(c)
	maps.DeleteFunc(rest, func(key object.Key, _ *existence) bool { return keys[key] })
	return rest
}

// check judges a full listing that began at some time and has just ended.
func (c knownKeys) check(prefix string, began time.Duration, listed []object.Key) {
	for i, key := range listed {
		switch known := c[key]; {
		case i > 0 && key <= listed[i-1]:
			violate("a listing has %s after %s", key, listed[i-1])
		case !strings.HasPrefix(string(key), prefix):
			violate("a listing of %q has %s", prefix, key)
		case known == nil || known.until < began:
			violate("a listing that began at %v has %s, which was absent throughout", began, key)
		}
	}
	for _, key := range c.keys() {
		if strings.HasPrefix(string(key), prefix) && c[key].since < began && !slices.Contains(listed, key) {
			violate("a listing that began at %v lacks %s, which existed throughout", began, key)
		}
	}
}

// list fetches all pages, each from any proxy.
func (cs *clients) list(prefix string) {
	c, began, limit := cs.cluster, cs.cluster.now, pick(cs.rng, 7, 30, 1000)
	var listed []object.Key
	var fetch func(after object.Key)
	fetch = func(after object.Key) {
		m := cs.origin("")
		m.List(node.Query{Prefix: prefix, After: after, Limit: limit, Values: limit == 30}, 3*time.Second, func(page node.Page) {
			c.tracef("page of %q after %q from %s: %v", prefix, after, m, page)
			if page.Status != object.Succeeded {
				const pause = 500 * time.Millisecond
				if !c.member(m) {
					cs.idled += pause
				}
				c.After(pause, func() { fetch(after) })
				return
			}
			listed = append(listed, page.Keys...)
			if page.Next != "" {
				fetch(page.Next)
				return
			}
			cs.knownKeys.without(c.checker.unproved).check(prefix, began, slices.DeleteFunc(listed, c.checker.isUnproved))
			cs.busy--
		})
	}
	cs.busy++
	fetch("")
}
