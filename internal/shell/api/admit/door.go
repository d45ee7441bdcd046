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
	// AwaitJobs, if set, returns once the server has come to all that it has queued. A verdict only queues a job.
	// If polls did not wait for those, they would pile up where the door cannot see them, with all answers behind them.
	AwaitJobs func()

	mu      sync.Mutex
	doorway Doorway[*ticket]
	armed   bool
	alarm   interface {
		After(time.Duration)
		Close()
	}
	core     Core
	made     time.Time
	awaiting bool // the alarm has rung, and the core has yet to begin a round
	// pressed is set once somebody waits for the poll under way, which was at pressedAt.
	pressed   bool
	pressedAt time.Duration
	closed    bool

	crowdedUntil time.Duration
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

func NewDoor(core Core) *Door { return &Door{core: core, made: time.Now()} }

// Enters reports whether a request may start at once. If not, it should Wait or Pass.
func (d *Door) Enters(claim admission.Claim) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.arm()
	return d.enters(claim, d.now())
}

// TurnsAway refuses a request that has not entered, if its wait would be in vain. That saves all that a wait costs.
func (d *Door) TurnsAway(claim admission.Claim) Verdict {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.arm()
	return d.doorway.TurnsAway(claim, d.now())
}

// RefusedBehind takes the news that a window has refused a request which the door had let in, and has given it a turn.
func (d *Door) RefusedBehind() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doorway.turns.Cede()
}

// Crowded reports whether a poll has lately left anybody waiting.
func (d *Door) Crowded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.now() < d.crowdedUntil
}

func (d *Door) enters(claim admission.Claim, now time.Duration) bool {
	return d.closed || d.entersInRest(now) || d.doorway.Enters(claim, now)
}

// Wait calls hear once, when it is a request's turn or that has not come in time. Hear must not block, nor use the door.
func (d *Door) Wait(claim admission.Claim, timeout time.Duration, hear func(Verdict)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.arm()
	now := d.now()
	if d.enters(claim, now) {
		hear(Verdict{})
		return
	}
	t := &ticket{hear: hear}
	t.overdue = time.AfterFunc(timeout+Leeway, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		tell(t, Verdict{Refused: true, Unpaced: true})
	})
	d.doorway.Wait(claim, t, timeout, now, tell)
}

// Pass is Wait for a caller that has a goroutine to wait in.
func (d *Door) Pass(claim admission.Claim, timeout time.Duration) (v Verdict, waited time.Duration) {
	since, told := time.Now(), make(chan Verdict, 1)
	d.Wait(claim, timeout, func(v Verdict) { told <- v })
	v = <-told
	return v, time.Since(since)
}

// ticket is a request in the doorway. One that was overdue keeps its place there, and what it is then told is lost.
type ticket struct {
	hear    func(Verdict) // nil once it has heard
	overdue *time.Timer
}

func tell(t *ticket, v Verdict) {
	if t.hear != nil {
		t.overdue.Stop()
		t.hear(v)
		t.hear = nil
	}
}

// now is the door's clock. Nothing here needs to count the time in which the machine was suspended, which takes a system call.
// It begins well after 0, which a line takes for the time of its last refusal.
func (d *Door) now() time.Duration { return time.Hour + time.Since(d.made) }

// entersInRest lets a request past the quotas while the core sleeps for longer than those would take. All that came
// in a gap between rounds arrives at once, and any that waited would end the gap that makes them cheap.
func (d *Door) entersInRest(now time.Duration) bool {
	if d.doorway.KeepsWaiting() || !d.core.SpendSpare(leastCost) {
		return false
	}
	d.doorway.turns.Count(now)
	return true
}

// arm asks for a poll, if it is time for one. Until somebody waits for that, the core may rest, and its length is no sign of load.
func (d *Door) arm() {
	if !d.pressed && d.doorway.KeepsWaiting() {
		d.pressed, d.pressedAt = true, d.now()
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
	if d.AwaitJobs != nil {
		d.AwaitJobs()
	}
	d.mu.Lock()
	d.awaiting = true
	if d.pressed {
		d.core.Hurry()
	}
	d.mu.Unlock()
	d.core.AwaitRound()
	d.polled(d.now())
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
	if d.doorway.KeepsWaiting() {
		d.crowdedUntil = now + admission.Patience
	}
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
