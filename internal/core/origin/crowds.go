package origin

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// smallCrowd is how many operations make a stop hardly longer than its commit.
	smallCrowd = 128
	// lateFor is how long a late answer is remembered, which is about a lap.
	lateFor = 3 * time.Second
)

// crowds does for operations that gather their objects here what windows do for the others. A
// busy object runs all who wait at each stop, so all wait alike: for one lap, which grows with the crowds at all stops.
//
// Its one signal is that an operation has waited for longer than a client waits in silence. Each lower priority
// is then held to a small crowd for that object, at every origin that has the same signal, and the lap shrinks.
type crowds map[object.Key]*crowd

// crowd is the operations under way that name one object, by priority.
type crowd struct {
	size      [len(object.Priorities)]int
	lateUntil [len(object.Priorities)]time.Duration
}

func (cs crowds) enter(keys []object.Key, priority object.Priority) {
	for _, key := range keys {
		if cs[key] == nil {
			cs[key] = &crowd{}
		}
		cs[key].size[priority]++
	}
}

func (cs crowds) leave(keys []object.Key, priority object.Priority, waited, now time.Duration) {
	for _, key := range keys {
		c := cs[key]
		c.size[priority]--
		if waited > admission.Patience {
			c.lateUntil[priority] = now + lateFor
		}
		if c.idle(now) {
			delete(cs, key)
		}
	}
}

// yields reports whether an operation should be refused for the sake of a higher priority.
func (cs crowds) yields(keys []object.Key, priority object.Priority, now time.Duration, most int) bool {
	for _, key := range keys {
		if c := cs[key]; c != nil && c.size[priority] >= most && c.lateAbove(priority, now) {
			return true
		}
	}
	return false
}

func (cs crowds) tick(now time.Duration) {
	maps.DeleteFunc(cs, func(_ object.Key, c *crowd) bool { return c.idle(now) })
}

func (c *crowd) lateAbove(priority object.Priority, now time.Duration) bool {
	for _, until := range c.lateUntil[:priority] {
		if now < until {
			return true
		}
	}
	return false
}

func (c *crowd) idle(now time.Duration) bool {
	return c.size == [len(object.Priorities)]int{} && !c.lateAbove(object.Priority(len(object.Priorities)), now)
}
