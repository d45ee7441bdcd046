package admit

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// Slice is the most time that clients get between two polls. A shorter one makes smaller batches, in which each operation costs more.
	Slice = 10 * time.Millisecond
	// longestPoll is how long a poll should last. A checkout waits for about ten, at several proxies, and its client sends a copy after a second.
	longestPoll = 3 * Slice
	// A slice changes by sliceStep at a poll, and is never less than leastSlice.
	sliceStep, leastSlice = Slice / 16, Slice / 4
	// choreShare is the part of all time that chores may take while requests wait to start.
	choreShare = 0.15
	// A proxy that gets only a part of a core has no smaller crowd. Its chores get choreCores, if that is more, up to mostChoreShare.
	choreCores, mostChoreShare = 0.1, 0.5
	// GatePatience is the longest that a request waits to start. It leaves time for an answer before its client sends a copy.
	GatePatience = admission.Patience / 2
	// mostCredit is what the chores can save up. They thus get their share even if a poll lasts as long as anybody may wait.
	mostCredit = time.Duration(choreShare * float64(GatePatience))
)

// Task is what a step does. All but Start are chores.
type Task uint8

const (
	Read Task = iota
	Refuse
	Accept
	Handshake
	Start
	chores = Start
)

// choreWeights divide the chores' share. Accepting goes first, since the kernel keeps an operator behind a crowd until then.
var choreWeights = [chores]time.Duration{Read: 1, Refuse: 1, Accept: 4, Handshake: 1}

// Step is one piece of work that a Gate hands out.
type Step[T any] struct {
	Task    Task
	Visitor T
	// Since is when the visitor came.
	Since time.Duration
	// RetryAfter is for a refusal.
	RetryAfter time.Duration
	// shared is set if it is paid from the chores' share, and not from the slice.
	shared bool
}

// Gate decides what a proxy does for its clients, and when. It has no clock and no lock, so that the lab's timed
// simulator can run it too. The zero value is ready. A Gatekeeper runs it for a real proxy.
//
// Its one signal is the time that its steps have taken, and its one action is to hand out no more:
//
//   - Requests start for one Slice. The next slice follows a poll, in which the peers, the disk, the answers and the core
//     all have their turn. Nothing cuts a poll short.
//   - Chores are reading, refusing, accepting and handshakes. They share choreShare of all time, and whatever is left of a
//     slice in which no request waits to start. Whoever they do not reach stays in the kernel, at no cost.
//
// It settles because no crowd can raise either bound. A poll lasts as long as the work that the slices before it have started.
// Where that is over longestPoll, as on cores that others share, slices shrink until it is not. So it sets off no timer, and brings
// no copies. Twelve polls that keep nobody waiting restore the slice, so nothing that an overload has taught outlasts it.
//
// Invariant: a request is unread, in a line, or waiting to be refused. Those in lines are exactly those in deadlines.
type Gate[T any] struct {
	// Overflows is set while the refused are sent to a neighbour that has room.
	Overflows bool

	used       time.Duration // of the slice
	cut        time.Duration // off the slice
	ranOutAt   time.Duration // when a step first found the slice used up, or 0
	credit     time.Duration // of the chores' share
	creditedAt time.Duration
	ration     float64 // see Core
	open       bool

	unread     unread[T]
	queues     [chores][]Step[T] // of the other chores, oldest first
	choreTurns turns[[chores]time.Duration]

	lines     [lineCount]line[T]
	lineTurns turns[[lineCount]time.Duration]
	deadlines *btree.BTreeG[*ticket[T]]
	tickets   uint64
	refused   refusedSet

	// The refused are asked back in turn. Buyers do not go behind the others.
	returns              admission.Turns
	lastBuyer, lastOther admission.LastTurn
}

// turns is stride scheduling. Each of some rivals is due at a time on a clock that counts what they have had.
type turns[A [chores]time.Duration | [lineCount]time.Duration] struct {
	due   A
	clock time.Duration
}

// next is the rival that is due first among those that want a turn. One that has wanted none has saved nothing up.
func (t *turns[A]) next(wants func(int) bool) (first int, found bool) {
	for i := range len(t.due) {
		t.due[i] = max(t.due[i], t.clock)
		if wants(i) && (!found || t.due[i] < t.due[first]) {
			first, found = i, true
		}
	}
	if found {
		t.clock = t.due[first]
	}
	return first, found
}

// Notice queues a connection that may have input. Its party and caller are those of the last token that it has shown.
func (g *Gate[T]) Notice(visitor T, party Party, caller object.Caller, now time.Duration) {
	g.unread.add(Step[T]{Task: Read, Visitor: visitor, Since: now}, party, caller)
}

// Add queues any other chore.
func (g *Gate[T]) Add(task Task, visitor T, now time.Duration) {
	g.queues[task] = append(g.queues[task], Step[T]{Task: task, Visitor: visitor, Since: now})
}

// Next is the step to take now, if there is any. Charge must follow.
func (g *Gate[T]) Next(now time.Duration) (step Step[T], found bool) {
	g.credit = min(g.credit+time.Duration(g.choreShare()*float64(now-g.creditedAt)), mostCredit)
	g.creditedAt = now
	g.expire(now)
	if g.credit > 0 {
		if step, found = g.nextChore(now); found {
			step.shared = true
			return step, true
		}
	}
	if !g.HasRoom() {
		g.ranOutAt = cmp.Or(g.ranOutAt, now)
		return step, false
	}
	if 2*g.used < g.slice() { // a crowd that outruns the share for too long gets half of each slice too
		if step, found = g.unread.overdue(g.longestUnread(), now); found {
			return step, true
		}
	}
	if g.InLine() > 0 {
		return g.nextStart(now), true
	}
	if step, found = g.unread.next(true, now); found {
		return step, true
	}
	return g.nextChore(now)
}

// Charge takes the time that a step took. One that was interrupted must not stop the chores for long.
func (g *Gate[T]) Charge(step *Step[T], took time.Duration) {
	took = min(took, Slice)
	if step.Task != Start {
		g.choreTurns.due[step.Task] += took / choreWeights[step.Task]
	}
	if step.shared {
		g.credit = max(g.credit-took, -Slice)
	} else {
		g.used += took
	}
}

// Polled begins the next slice.
func (g *Gate[T]) Polled(now time.Duration) {
	if g.ranOutAt != 0 && now-g.ranOutAt > longestPoll {
		g.cut = min(g.cut+sliceStep, Slice-leastSlice)
	} else {
		g.cut = max(g.cut-sliceStep, 0)
	}
	g.used, g.ranOutAt = 0, 0
}

// choreShare is larger on cores that others share. Whoever stayed unread there would dial again and send copies, at a greater cost than her refusal.
func (g *Gate[T]) choreShare() float64 {
	if g.ration == 0 {
		return choreShare
	}
	return min(max(choreCores/g.ration, choreShare), mostChoreShare)
}

// longestUnread is a whole timeout, since a refusal takes time from work. But one that has its client served next door does more good
// than a start, for less. Such a client is also back with her next request, where a turn would keep her away.
func (g *Gate[T]) longestUnread() time.Duration {
	if g.Overflows {
		return GatePatience
	}
	return DefaultTimeout
}

func (g *Gate[T]) slice() time.Duration { return Slice - g.cut }

// HasRoom reports whether some of the slice is left.
func (g *Gate[T]) HasRoom() bool { return g.used < g.slice() || g.open }

// WantsPoll reports whether half of the slice is used. A proxy with time to spare thus has the next before anybody waits.
func (g *Gate[T]) WantsPoll() bool { return 2*g.used >= g.slice() && !g.open }

// Waiting counts the steps that are still to be taken.
func (g *Gate[T]) Waiting() int {
	count := g.InLine() + g.unread.count
	for _, queue := range g.queues {
		count += len(queue)
	}
	return count
}

// Crowded reports whether more than a few wait. One or two may on an idle proxy, after a stall.
func (g *Gate[T]) Crowded() bool { return g.Waiting() >= fewestPlaces }

// InLine counts the requests that wait to start.
func (g *Gate[T]) InLine() int {
	if g.deadlines == nil {
		return 0
	}
	return g.deadlines.Len()
}

func isStale(since, now time.Duration) bool { return now-since >= GatePatience }

func (g *Gate[T]) nextChore(now time.Duration) (step Step[T], found bool) {
	task, found := g.choreTurns.next(func(task int) bool { return len(g.queues[task]) > 0 || Task(task) == Read && g.unread.count > 0 })
	switch {
	case !found:
		return step, false
	case Task(task) == Read:
		return g.unread.next(false, now)
	}
	return takeEnd(&g.queues[task], 0), true
}

// Enters reports whether a request that a step has read may start at once. If not, TurnsAway is to be asked.
func (g *Gate[T]) Enters(read *Step[T], now time.Duration) bool {
	tooLate := isStale(read.Since, now) && g.Crowded()
	enters := g.open || g.HasRoom() && g.InLine() == 0 && !tooLate
	if enters {
		g.returns.Count(now)
		read.Task, read.shared = Start, false
	}
	return enters
}

// TurnsAway reports whether a request that a step has read is to be refused in that step, which is cheapest. If not, it is to Wait.
func (g *Gate[T]) TurnsAway(read *Step[T], claim Claim, now time.Duration) (retryAfter time.Duration, refused bool) {
	// A buyer who has been found among the unread is worth a start for as long as her client sends no copy, unless a later one would lose it.
	l := &g.lines[g.lineOf(claim)]
	inTime := !isStale(read.Since, now) || claim.Priority == object.High && now-read.Since < admission.Patience-shortWait && !l.isFull(now)
	if inTime && l.hasPlaceFor(claim.Caller, now) {
		return 0, false
	}
	return g.refuse(claim, now), true
}

// Wait puts a request that a step has read in line. A later step starts it, or refuses it once it has waited for some time.
func (g *Gate[T]) Wait(read *Step[T], claim Claim, patience, now time.Duration) {
	if g.used < 2*g.slice() { // reading it is a part of its work, unless a whole crowd is joining empty lines
		read.Task, read.shared = Start, false
	}
	if g.deadlines == nil {
		g.deadlines = orderedBy(func(t *ticket[T]) int64 { return int64(t.deadline) })
	}
	deadline := read.Since + patience
	if isStale(read.Since, now) {
		deadline = now + min(patience, shortWait)
	}
	g.tickets++
	t := &ticket[T]{visitor: read.Visitor, claim: claim, serial: g.tickets, since: read.Since, deadline: deadline, line: g.lineOf(claim)}
	g.lines[t.line].add(t, now)
	g.deadlines.Set(t)
}

func (g *Gate[T]) lineOf(claim Claim) int { return claim.line(g.refused.attemptOf(claim.Name)) }

func (g *Gate[T]) nextStart(now time.Duration) Step[T] {
	i, _ := g.lineTurns.next(func(i int) bool { return g.lines[i].len() > 0 })
	g.lineTurns.due[i] += strideOf(i)
	t := g.lines[i].start(now)
	g.returns.Count(now)
	g.deadlines.Delete(t)
	g.refused.remove(t.claim.Name)
	return Step[T]{Task: Start, Visitor: t.visitor, Since: t.since}
}

func (g *Gate[T]) expire(now time.Duration) {
	for g.InLine() > 0 {
		t, _ := g.deadlines.Min()
		if now < t.deadline {
			return
		}
		g.deadlines.Delete(t)
		l := &g.lines[t.line]
		l.remove(t)
		if isStale(t.since, now) { // a short timeout is no sign of a full line
			l.overflow(now)
		}
		g.queues[Refuse] = append(g.queues[Refuse], Step[T]{Task: Refuse, Visitor: t.visitor, Since: t.since, RetryAfter: g.refuse(t.claim, now)})
	}
}

func (g *Gate[T]) refuse(claim Claim, now time.Duration) (retryAfter time.Duration) {
	g.refused.add(claim.Name)
	if g.Overflows { // she will not use a turn, and it would put off those of others
		return 0
	}
	last := &g.lastOther
	if claim.Priority == object.High {
		last = &g.lastBuyer
	}
	return g.returns.GiveSparingly(last, claim.Priority, claim.Caller, now)
}
