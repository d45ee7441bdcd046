package baselines

import (
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/object"
)

// maxWrites is room for 6,000 writes a second that each take a quarter of one.
const maxWrites = 1500

// admission bounds the writes under way to each key. It refuses the rest in the shopper's own
// region, with knowledge of all regions that no real application would have. So a hot key that is
// overloaded keeps a short queue, and a refusal costs the baseline nothing.
type admission struct {
	mu     sync.Mutex
	writes map[object.Key]int
}

// pass runs a write to some keys, or refuses it.
func (a *admission) pass(keys []object.Key, write func() object.Outcome) object.Outcome {
	if !a.admit(keys) {
		return object.Outcome{Status: object.Overloaded, Detail: "too many wait for the same objects"}
	}
	defer a.finish(keys)
	return write()
}

func (a *admission) admit(keys []object.Key) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(keys, func(key object.Key) bool { return a.writes[key] == maxWrites }) {
		return false
	}
	if a.writes == nil {
		a.writes = map[object.Key]int{}
	}
	for _, key := range keys {
		a.writes[key]++
	}
	return true
}

func (a *admission) finish(keys []object.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range keys {
		a.writes[key]--
		if a.writes[key] == 0 {
			delete(a.writes, key)
		}
	}
}
