package admit

import (
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	systemclock "github.com/halden-market/fletch/internal/shell/clock"
)

// Door admits as much new work as the proxy has time for, without being told how much that is.
//
// Go's poller serves all files in the order in which they became ready. An alarm that is due at once goes to
// the back of that line. Once it has rung, and the core has then begun a round, the peers, the disk and the answers have all
// had their turn. That is a poll, after which a few more operations may start. So work that is under way always comes
// first, and new work gets the time that is left, also on a machine that is shared. Doorway decides who starts.
//
// Invariant: the alarm is set, or a poll is ending, whenever the doorway wants one.
type Door struct {
	mu      sync.Mutex
	doorway Doorway[chan<- Verdict]
	armed   bool
	alarm   interface {
		After(time.Duration)
		Close()
	}
	core     Core
	awaiting bool // the alarm has rung, and the core has yet to begin a round
	// pressed is set once somebody waits for the poll under way, which was at pressedAt.
	pressed   bool
	pressedAt time.Duration
	closed    bool
}

// Core is what a Door needs of its proxy.
type Core interface {
	// AwaitRound returns once the core has taken all the input that it has now.
	AwaitRound()
	// Hurry ends the core's rest between two rounds. It does not block.
	Hurry()
	// SpendSpare takes some time out of the rest that the core is having, and reports whether there was that much.
	SpendSpare(time.Duration) bool
}

// leastCost is what the cheapest operation takes in a large batch.
const leastCost = 40 * time.Microsecond

func NewDoor(core Core) *Door { return &Door{core: core} }

// Pass returns when it is a request's turn, or that has not come in time.
func (d *Door) Pass(claim admission.Claim, timeout time.Duration) (v Verdict, waited time.Duration) {
	d.mu.Lock()
	now := systemclock.Mono()
	if d.closed || d.entersInRest(now) || d.doorway.Enters(claim.Priority, now) {
		d.arm()
		d.mu.Unlock()
		return Verdict{}, 0
	}
	told := make(chan Verdict, 1)
	d.doorway.Wait(claim, told, timeout, now, tell)
	d.arm()
	d.mu.Unlock()
	overdue := time.NewTimer(timeout + Leeway)
	defer overdue.Stop()
	select {
	case v = <-told:
	case <-overdue.C: // its place stays in the doorway, and what it is told there is lost
		v = Verdict{Refused: true, Unpaced: true}
	}
	return v, systemclock.Mono() - now
}

// entersInRest lets a request past the quotas while the core sleeps for longer than those would take. All that came
// in a gap between rounds arrives at once, and any that waited would end the gap that makes them cheap.
func (d *Door) entersInRest(now time.Duration) bool {
	if d.doorway.KeepsWaiting() || !d.core.SpendSpare(leastCost) {
		return false
	}
	d.doorway.turns.Count(now)
	return true
}

func tell(told chan<- Verdict, v Verdict) { told <- v }

// arm asks for a poll, if it is time for one. Until somebody waits for that, the core may rest, and its length is no sign of load.
func (d *Door) arm() {
	if !d.pressed && d.doorway.KeepsWaiting() {
		d.pressed, d.pressedAt = true, systemclock.Mono()
		if d.awaiting {
			d.core.Hurry()
		}
	}
	if d.armed || d.closed || !d.doorway.WantsPoll() {
		return
	}
	d.armed = true
	if d.alarm == nil {
		alarm, err := systemclock.NewAlarm()
		if err != nil { // no file is to be had just now
			time.AfterFunc(time.Millisecond, d.rang)
			return
		}
		d.alarm = alarm
		go alarm.Run(d.rang)
	}
	d.alarm.After(0)
}

func (d *Door) rang() {
	d.mu.Lock()
	d.awaiting = true
	if d.pressed {
		d.core.Hurry()
	}
	d.mu.Unlock()
	d.core.AwaitRound()
	d.polled(systemclock.Mono())
}

func (d *Door) polled(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var took time.Duration
	if d.pressed {
		took = now - d.pressedAt
	}
	d.armed, d.awaiting, d.pressed = false, false, false
	d.doorway.Polled(took, now, tell)
	d.arm()
}

// Close lets everyone through from now on.
func (d *Door) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.alarm != nil && !d.closed {
		d.alarm.Close()
	}
	d.closed = true
	d.doorway.Open(tell)
}
