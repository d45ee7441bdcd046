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
	awaitRound func()
	setAt      time.Duration // when the alarm last was
	closed     bool
}

// NewDoor takes a function that returns once the core has taken all the input that it has now.
func NewDoor(awaitRound func()) *Door { return &Door{awaitRound: awaitRound} }

// Pass returns when it is a request's turn, or that has not come in time.
func (d *Door) Pass(claim admission.Claim, timeout time.Duration) (v Verdict, waited time.Duration) {
	d.mu.Lock()
	now := systemclock.Mono()
	if d.closed || d.doorway.Enters(claim.Priority, now) {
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

func tell(told chan<- Verdict, v Verdict) { told <- v }

// arm asks for a poll, if it is time for one.
func (d *Door) arm() {
	if d.armed || d.closed || !d.doorway.WantsPoll() {
		return
	}
	d.armed = true
	d.setAt = systemclock.Mono()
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
	d.awaitRound()
	d.polled(systemclock.Mono())
}

func (d *Door) polled(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = false
	d.doorway.Polled(now-d.setAt, now, tell)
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
