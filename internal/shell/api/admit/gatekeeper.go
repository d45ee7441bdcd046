package admit

import (
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	systemclock "github.com/halden-market/fletch/internal/shell/clock"
)

// Visitor is a connection or a request at the gate.
type Visitor interface {
	// Take does a step. It may block.
	Take(*Visit)
}

// Visit is a visitor's step, for as long as that lasts.
type Visit struct {
	Step[Visitor]
	// Waited is the time since the gate heard of it, whether it has been read meanwhile or not.
	Waited time.Duration
	// cost is added to the time that it is seen to take, for work that it leaves to another goroutine.
	cost    time.Duration
	byClerk bool
	// whole is the reading that it is a part of, if any. That counts the requests that it has brought, and those of them that wait in line.
	whole         *Visit
	brought, kept int
}

// For is the same reading, for one of several requests that it has brought.
func (v *Visit) For(request Visitor) Visit {
	return Visit{Step: Step[Visitor]{Task: Read, Visitor: request, Since: v.Since}, whole: v}
}

// Core is what a Gatekeeper needs of its proxy.
type Core interface {
	// AwaitRound returns once the core has taken all the input that it has now.
	AwaitRound()
	// Hurry ends the core's rest between two rounds. It does not block.
	Hurry()
	// NoteCrowd says that the proxy has no room for others' clients, for some time. It does not block.
	NoteCrowd(time.Duration)
	// SpendSpare takes some time out of the rest that the core is having, and reports whether there was that much.
	SpendSpare(time.Duration) bool
	// Ration is how many cores the proxy gets, if it wants more. Otherwise it is 0.
	Ration() float64
	// Overflows is that of the core's last output.
	Overflows() bool
}

// Crew does jobs in the order of their coming. No job waits for another that blocks.
type Crew interface {
	Do(job func())
	// CatchUp returns once all the jobs so far have begun.
	CatchUp()
}

const (
	// lookAgain is how often the chores get their share, and deadlines are kept, while a poll lasts.
	lookAgain = 10 * time.Millisecond
	// passCost is about what it takes to serve or refuse a request on a goroutine of its own.
	passCost = 60 * time.Microsecond
)

// Gatekeeper runs a Gate on real time. Its steps are jobs of the crew that also writes the answers, one queued at a time.
//
// Go's poller serves all files in the order in which they became ready. An alarm that is due at once goes to the back of that line.
// Once it has rung, the crew has caught up, and the core has begun a round, all work that was under way has had its turn. That is a poll.
//
// A step is charged until it ends or the next begins. So one that blocks costs nothing meanwhile, and
// the bounds are on the clock's time, however many processors take steps, and however much of them the proxy gets.
//
// Invariants:
//   - While the gate has steps, one is queued, or the timer is set.
//   - While it wants a poll, one is under way.
type Gatekeeper struct {
	core    Core
	crew    Crew
	made    time.Time
	stepJob func()

	mu       sync.Mutex
	gate     Gate[Visitor]
	patience time.Duration
	queued   bool
	timer    *time.Timer
	latest   *Visit // nil once it has been charged
	began    time.Duration

	alarm interface {
		After(time.Duration)
		Close()
	}
	polling      bool
	pressed      bool // somebody waits for the poll under way
	crowdedUntil time.Duration
	filled       bool // by a test, so that no poll ends

	clerks      []clerk
	clerksUntil time.Duration // 0 while they have no processors
}

func NewGatekeeper(core Core, crew Crew, cores int) *Gatekeeper {
	k := &Gatekeeper{core: core, crew: crew, made: time.Now(), patience: GatePatience, clerks: clerksFor(cores)}
	k.stepJob = k.step
	return k
}

// now need not count the time in which the machine was suspended, which takes a system call.
func (k *Gatekeeper) now() time.Duration { return time.Hour + time.Since(k.made) }

// Notice is that of Gate. The step that reads may call Enters, TurnsAway and Wait, in this order.
func (k *Gatekeeper) Notice(v Visitor, party Party, caller object.Caller) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gate.Notice(v, party, caller, k.now())
	k.proceed()
}

// Enters is that of Gate.
func (k *Gatekeeper) Enters(read *Visit) bool {
	if read.byClerk {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.useRest()
	return k.gate.Enters(&read.Step, k.now())
}

// TurnsAway is that of Gate.
func (k *Gatekeeper) TurnsAway(read *Visit, claim Claim) (retryAfter time.Duration, refused bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if read.whole != nil {
		read.whole.brought++
	}
	return k.gate.TurnsAway(&read.Step, claim, k.now())
}

// Wait is that of Gate. A request keeps half of its timeout for the work.
func (k *Gatekeeper) Wait(read *Visit, claim Claim, timeout time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gate.Wait(&read.Step, claim, min(k.patience, timeout/2), k.now())
	if read.whole != nil && read.Task == Start {
		read.whole.kept++
	}
	k.proceed()
}

// sleeper is a visitor that has a goroutine to wait in, and does its work there.
type sleeper struct {
	cost time.Duration
	wake chan Step[Visitor]
}

func newSleeper(cost time.Duration) sleeper { return sleeper{cost, make(chan Step[Visitor], 1)} }

func (s sleeper) Take(v *Visit) { s.wake <- v.Step }

// Pass returns when a request that was read elsewhere may start, or be refused.
func (k *Gatekeeper) Pass(claim Claim, timeout time.Duration) (retryAfter time.Duration, refused bool) {
	s := newSleeper(passCost)
	k.mu.Lock()
	now := k.now()
	read := Step[Visitor]{Visitor: s, Since: now}
	k.useRest()
	if k.gate.Enters(&read, now) {
		k.gate.Charge(&read, s.cost)
		s.wake <- read
	} else if read.RetryAfter, refused = k.gate.TurnsAway(&read, claim, now); refused {
		read.Task = Refuse
		k.gate.queues[Refuse] = append(k.gate.queues[Refuse], read)
	} else {
		k.gate.Wait(&read, claim, min(k.patience, timeout/2), now)
	}
	k.proceed()
	k.mu.Unlock()
	step := <-s.wake
	return step.RetryAfter, step.Task == Refuse
}

// await returns a channel that is ready when a chore of some cost may be done. While the proxy can get
// more processor time, new connections are seen to on cores of their own, and take little from the work.
func (k *Gatekeeper) await(task Task, cost time.Duration) <-chan Step[Visitor] {
	const asidePart = 8
	s := newSleeper(cost / asidePart)
	if cores := k.core.Ration(); cores > 0 {
		s.cost = time.Duration(float64(cost) / cores)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gate.Add(task, s, k.now())
	k.proceed()
	return s.wake
}

// useRest lengthens the slice by time for which the core has slept. All that came in a gap
// between rounds arrives at once, and any that waited would end the gap that makes them cheap.
func (k *Gatekeeper) useRest() {
	if !k.gate.HasRoom() && !k.pressed && k.core.SpendSpare(Slice/8) {
		k.gate.used -= Slice / 8
	}
}

// step is the crew's job.
func (k *Gatekeeper) step() {
	k.mu.Lock()
	now := k.now()
	k.settle(now)
	k.useRest()
	step, found := k.gate.Next(now)
	if k.queued = false; !found {
		k.pause()
		k.mu.Unlock()
		return
	}
	v := &Visit{Step: step, Waited: now - step.Since}
	if s, sleeps := v.Visitor.(sleeper); sleeps {
		v.cost = s.cost
	}
	k.latest, k.began = v, now
	k.proceed()
	k.mu.Unlock()

	step.Visitor.Take(v)

	k.mu.Lock()
	defer k.mu.Unlock()
	if k.latest == v {
		k.settle(k.now())
		k.poll()
	}
}

// settle charges for the latest step. Reading those that were kept is a part of their work, and no chore.
func (k *Gatekeeper) settle(now time.Duration) {
	if v := k.latest; v != nil {
		took := now - k.began + v.cost
		work := took * time.Duration(v.kept) / time.Duration(max(v.brought, 1))
		k.gate.Charge(&Step[Visitor]{Task: Start}, work)
		k.gate.Charge(&v.Step, took-work)
		k.latest = nil
	}
}

func (k *Gatekeeper) proceed() {
	if !k.queued && k.gate.Waiting() > 0 {
		k.queued = true
		k.crew.Do(k.stepJob)
	}
	k.poll()
}

// pause waits for the poll. Until somebody does, the core may rest.
func (k *Gatekeeper) pause() {
	if k.gate.Waiting() == 0 {
		return
	}
	k.poll()
	k.callClerks(k.now())
	if k.pressed {
		return
	}
	k.pressed = true
	k.core.Hurry()
	if k.timer == nil {
		k.timer = time.AfterFunc(lookAgain, k.look)
	} else {
		k.timer.Reset(lookAgain)
	}
}

func (k *Gatekeeper) look() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.pressed {
		k.timer.Reset(lookAgain)
		k.proceed()
	}
}

// poll begins one, if it is time for that.
func (k *Gatekeeper) poll() {
	if k.polling || !k.gate.WantsPoll() {
		return
	}
	k.polling = true
	if k.alarm == nil {
		alarm, err := systemclock.NewAlarm()
		if err != nil { // no file is to be had just now
			time.AfterFunc(time.Millisecond, k.rang)
			return
		}
		k.alarm = alarm
		go alarm.Run(k.rang)
	}
	k.alarm.After(0)
}

func (k *Gatekeeper) rang() {
	k.crew.CatchUp()
	k.mu.Lock()
	if k.pressed {
		k.core.Hurry()
	}
	k.mu.Unlock()
	k.core.AwaitRound()

	k.mu.Lock()
	defer k.mu.Unlock()
	if k.filled {
		return
	}
	if k.pressed {
		k.timer.Stop()
	}
	if k.gate.Crowded() {
		k.crowdedUntil = k.now() + GatePatience
		k.core.NoteCrowd(GatePatience)
	}
	k.polling, k.pressed = false, false
	k.gate.ration, k.gate.Overflows = k.core.Ration(), k.core.Overflows()
	k.gate.Polled(k.now())
	k.proceed()
}

// Crowded reports whether the gate has lately been crowded at the end of a poll.
func (k *Gatekeeper) Crowded() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.now() < k.crowdedUntil
}

// Close lets everyone through from now on.
func (k *Gatekeeper) Close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.alarm != nil && !k.gate.open {
		k.alarm.Close()
	}
	k.gate.open, k.pressed = true, false
	k.proceed()
}
