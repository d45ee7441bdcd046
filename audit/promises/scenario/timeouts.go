package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// shortTimeouts has thousands of attempts time out, amid backups and bad weather. Half of them make a connection first.
func shortTimeouts(r *Run) {
	c := r.start(size(5, 2))
	keys := c.spread(4)
	backups, folder := 0, r.scratch("backup-")
	stops := []func(){c.meanwhile(200*time.Millisecond, func() {
		backups++
		c.CommandFor(patience, rig.Any(c.Members()), "backup", fmt.Sprint(folder, backups))
	})}
	for range 100 {
		stops = append(stops, c.meanwhile(50*time.Millisecond, func() {
			op, at := rig.Any([]func(string) *record.Op{load.Get, addOne})(rig.Any(keys)), rig.Any(c.Members())
			if rand.IntN(2) == 0 {
				at.HangUp()
			}
			if reply := c.Try(op, at, time.Millisecond+rand.N(300*time.Millisecond)); op.ID != "" && reply.Outcome() == record.Unknown {
				c.Insist(op, patience)
			}
		}))
	}
	c.weather(time.Duration(r.Rounds) * 50 * time.Second)
	load.Each(stops, len(stops), func(stop func()) { stop() })
}
