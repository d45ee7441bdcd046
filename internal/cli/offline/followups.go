package offline

import (
	"slices"
	"sort"

	"github.com/halden-market/fletch/internal/core/object"
)

// timers are pending calls, by the time when they are due, and then in the order in which they were made.
type timers []*object.FollowUp

// due counts those that are due by some time.
func (t timers) due(by object.Millis) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Due() > by })
}

func (t *timers) add(f *object.FollowUp) { *t = slices.Insert(*t, t.due(f.Due()), f) }

// take removes one, and moves those that are before it, since they are few.
func (t *timers) take(i int) *object.FollowUp {
	f := (*t)[i]
	copy((*t)[1:], (*t)[:i])
	*t = (*t)[1:]
	return f
}

// Pending lists the calls that have yet to run, the earliest first. The caller must not change it.
func (c *Cluster) Pending() []*object.FollowUp { return c.pending }

// RunNext lets time pass until a call is due, but not beyond a limit, and runs it. Follow-ups have no order,
// so draw picks among all that are due: it returns a number below its argument. The call is nil if none was due.
func (c *Cluster) RunNext(until object.Millis, draw func(n int) int) (*object.FollowUp, Answer) {
	if c.pending.due(until) == 0 {
		return nil, Answer{}
	}
	c.Now = max(c.Now, c.pending[0].Due())
	f := c.pending.take(draw(c.pending.due(c.Now)))
	return f, c.run(f.Context(c.Now), f.Operation())
}
