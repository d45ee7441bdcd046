package admit

import (
	"time"

	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// A machine has clerks only if that leaves workCores for the core and the starts. On fewer they cost a third of the work or more.
	workCores, mostClerks = 2, 2
	// clerksStay is how long their processors are kept after they were last needed. Each change of that number stops the world.
	clerksStay = time.Second
)

// clerk does chores on a processor that the work does not use, and so outside their share. It starts nothing.
// A proxy has clerks while chores are left over at a poll, if it has the cores and can get more time on them.
type clerk struct {
	// shift counts the goroutines that it has had. One whose step blocks is replaced, and ends after that step.
	shift  int
	busyAt time.Duration // when its step began, or 0 if it has none
}

func clerksFor(cores int) []clerk {
	if cores < workCores+mostClerks {
		return nil
	}
	return make([]clerk, mostClerks)
}

// callClerks has all that are idle or stuck take on the chores that are left over.
func (k *Gatekeeper) callClerks(now time.Duration) {
	if len(k.clerks) == 0 || k.gate.Waiting() == k.gate.InLine() || k.core.Ration() > 0 {
		return
	}
	if k.clerksUntil == 0 {
		go k.borrowForClerks()
	}
	k.clerksUntil = now + clerksStay
	for i := range k.clerks {
		if c := &k.clerks[i]; now-c.busyAt > lookAgain {
			c.shift++
			c.busyAt = now
			go k.workShift(c, c.shift)
		}
	}
}

func (k *Gatekeeper) workShift(c *clerk, shift int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for c.shift == shift && k.core.Ration() == 0 {
		c.busyAt = k.now()
		step, found := k.gate.nextForClerk(c.busyAt)
		if !found {
			c.busyAt = 0
			return
		}
		k.mu.Unlock()
		step.Visitor.Take(&Visit{Step: step, byClerk: true})
		k.mu.Lock()
	}
}

func (k *Gatekeeper) borrowForClerks() {
	for range k.clerks {
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
	}
	for needed := true; needed; {
		time.Sleep(clerksStay)
		k.mu.Lock()
		if needed = k.now() < k.clerksUntil; !needed {
			k.clerksUntil = 0
		}
		k.mu.Unlock()
	}
}

// nextForClerk takes reading last, since the other chores are few or only wake a goroutine, which a throttle then paces.
func (g *Gate[T]) nextForClerk(now time.Duration) (Step[T], bool) {
	for task := range g.queues {
		if len(g.queues[task]) > 0 {
			return takeEnd(&g.queues[task], 0), true
		}
	}
	return g.unread.next(false, now)
}
