package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// retraceEvery is how often a request for a traced object leaves anyway, to find out whether its shelf is back.
const retraceEvery = 100 * time.Millisecond

// traced remembers the objects that reads have traced to a stranded shelf. No window bounds what goes
// to such a shelf, so a sale's attempts would otherwise bury the leader that is trying to open it.
type traced struct {
	env    *env.Env
	router *locate.Router

	at         map[object.Key]time.Duration
	answeredAt map[object.ShelfID]time.Duration // empty if at is
	retraceAt  time.Duration
}

func newTraced(e *env.Env, router *locate.Router) traced {
	return traced{env: e, router: router, at: map[object.Key]time.Duration{}, answeredAt: map[object.ShelfID]time.Duration{}}
}

func (t *traced) add(key object.Key) {
	if len(t.at) < maxPending {
		t.at[key] = t.env.Now
	}
}

// answered notes that a shelf serves. The atlas may call it stranded for some seconds more.
func (t *traced) answered(shelf object.ShelfID) {
	if len(t.at) > 0 {
		t.answeredAt[shelf] = t.env.Now
	}
}

// refuses reports whether a request should be refused without leaving.
func (t *traced) refuses(keys ...object.Key) bool {
	if len(t.at) == 0 || !slices.ContainsFunc(keys, t.outOfReach) {
		return false
	}
	if t.env.Now < t.retraceAt {
		return true
	}
	t.retraceAt = t.env.Now + retraceEvery
	return false
}

func (t *traced) outOfReach(key object.Key) bool {
	at, found := t.at[key]
	if !found {
		return false
	}
	shelf := t.router.Aim(&wire.Route{Key: key})
	return t.answeredAt[shelf] < at && t.router.Outages.Stranded(shelf)
}

func (t *traced) tick() {
	maps.DeleteFunc(t.at, func(_ object.Key, at time.Duration) bool { return t.env.Now-at > doubtLife })
	if len(t.at) == 0 {
		clear(t.answeredAt)
	}
}
