package scenario

import (
	"slices"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// busyWrites a second give a holder its shortest beat (journal/beats.md).
const busyWrites = 1100

// quickFailover kills and pauses a busy holder three times each, and times a write that is sent just then.
// After a kill it also times the replacement of the voter, which the status shows up to a second late.
func quickFailover(r *Run) {
	c := r.start(size(3, 3))
	c.write(seat, 0, c.first())
	c.blameFromNow("BRIEF-1")
	var stops []func()
	var writes atomic.Int64
	for range 64 {
		stops = append(stops, c.meanwhile(10*time.Millisecond, func() {
			c.Insist(addOne(seat), failover, c.In("osaka")...)
			writes.Add(1)
		}))
	}
	isBusy := func() bool {
		writes.Store(0)
		r.sleep(2 * time.Second)
		return writes.Load()/2 >= busyWrites
	}
	killed := record.Waits{Promise: "LIVE-9", What: "a write after its holder's death", Limit: 600 * time.Millisecond}
	paused := record.Waits{Promise: "LIVE-9", What: "a write after its busy holder fell silent", Limit: 800 * time.Millisecond}
	replaced := record.Waits{Promise: "LIVE-10", What: "the replacement of a dead voter", Limit: 4 * time.Second}
	began := c.Record.Now()
	timeWrite := func(w *record.Waits, away *rig.Proxy) {
		sent := time.Now()
		c.Insist(addOne(seat), failover, rig.Without(c.In("osaka"), away)...)
		w.Each = append(w.Each, time.Since(sent).Round(time.Millisecond))
	}
	for range 3 {
		r.need(r.until(patience, isBusy), "the machine is too slow to keep a holder busy")
		holder := c.holder(seat)
		holder.Pause()
		timeWrite(&paused, holder)
		holder.Resume()
		c.mustSettle()

		r.sleep(time.Second)
		holder = c.holder(seat)
		shelf, _ := c.votersAt(holder)
		rig.Kill(holder)
		died := time.Now()
		timeWrite(&killed, holder)
		r.until(failover, func() bool {
			return slices.ContainsFunc(c.status().Shelves, func(s rig.Shelf) bool {
				return s.ID == shelf.ID && len(s.Healthy) == 5 && !slices.Contains(s.Voters, holder.Name)
			})
		})
		replaced.Each = append(replaced.Each, time.Since(died).Round(time.Millisecond))
		c.startAll(holder)
		c.mustSettle()
	}
	load.Each(stops, len(stops), func(stop func()) { stop() })
	for _, w := range []record.Waits{killed, paused, replaced} {
		w.From = began
		c.noteWaits(w)
	}
	c.mustFinish()
}
