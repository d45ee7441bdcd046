package scenario

import (
	"strings"
	"time"

	"promisecheck/rig"
)

// copiedFiles restores so many of a shelf's voters from files that were copied before a write. The others had missed it,
// and all other proxies go back to snapshots. So no witness is left, and only the files can tell. The control keeps all disks.
func copiedFiles(count int) func(*Run) {
	return func(r *Run) {
		c := r.start(size(3, 2))
		c.write(seat, 0)
		c.blameFromNow("DISK-7")
		_, voters := c.shelfOf(seat)
		copied, behind, witnesses := voters[:count], voters[count:], rig.Without(c.Members(), voters...)
		c.each(rig.Without(c.Members(), behind...), (*rig.Proxy).CopyDisk)
		rig.Kill(behind...)
		c.write(seat, 1, copied[0])
		rig.Kill(c.Members()...)
		if !r.Control {
			c.each(copied, (*rig.Proxy).RestoreFiles)
			c.each(witnesses, (*rig.Proxy).RollBack)
		}
		c.startAll(c.Members()...)
		c.keepReading(seat, 15*time.Second)
		if r.Control {
			c.finish()
			return
		}
		var said string
		named := r.until(failover, func() bool {
			_, said = c.Command(witnesses[0], "status")
			return strings.Contains(said, "OUTAGE (old_disks)")
		})
		r.Check("DISK-7", named, "a write is lost, and fletch status says %.600q", said)
	}
}
