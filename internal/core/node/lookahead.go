package node

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// leastLookahead is the least work that is worth waking a helper for.
	leastLookahead = 16
	// maxPlans is how often one line of work is planned. If most guesses are wrong, planning
	// again after each would cost more than the work.
	maxPlans = 4
	// lineTime is about the longest that a line takes.
	lineTime = 50 * time.Millisecond
	// A core that is ahead of its helper looks again after helperPoll. After helperPatience without progress it runs the call itself.
	helperPoll     = 500 * time.Microsecond
	helperPatience = 3 * time.Millisecond
)

// lookahead settles the order of the work at the head of a work queue. What its calls will find
// can then be guessed, and a helper can run them meanwhile. See timeshare.Speculation.
//
// Usually that takes a backlog, and the core waits for each result. While a shelf here is swamped, every
// call on a hot object goes that way, and a core that is ahead of the helper ends its round instead.
type lookahead struct {
	speculation *timeshare.Speculation
	replicas    *replicaSet

	line    lane
	plans   int // made of this line
	untimed untimed

	offloads bool // a shelf is swamped
	// aheadSince is since when the head of the line has waited for the helper, or 0.
	aheadSince time.Duration
}

func (l *lookahead) tick() {
	l.offloads = l.speculation.Possible() && slices.ContainsFunc(l.replicas.shelves, func(s *shelfReplica) bool { return s.open() && s.executor.Swamped() })
}

// limitGap keeps a swamped holder's rounds close together. A visit needs five of them, and its batches are large anyway.
func (l *lookahead) limitGap(gap time.Duration) time.Duration {
	if l.offloads {
		return min(gap, 2*helperPoll)
	}
	return gap
}

// takes reports whether some work should join the queue though there is room for it.
func (l *lookahead) takes(m wire.KeyRouted) bool {
	r, isOp := m.(*wire.OpRequest)
	return l.offloads && isOp && r.Route.Hot && r.Op.Call != nil
}

// pauses reports whether the line should wait for a later round, by which the helper will have got further.
func (l *lookahead) pauses(now time.Duration) bool {
	if !l.offloads || len(l.line) == 0 {
		return false
	}
	if r, isOp := l.line[0].message.(*wire.OpRequest); !isOp || !l.speculation.Awaits(r.Op) {
		l.aheadSince = 0
	} else if l.aheadSince == 0 {
		l.aheadSince = now
	}
	return l.aheadSince != 0 && now-l.aheadSince < helperPatience
}

// advance takes the next work off the line, if any is settled.
func (l *lookahead) advance() (next arrival, settled bool) {
	if len(l.line) == 0 {
		return next, false
	}
	next = l.line[0]
	l.line = l.line[1:]
	return next, true
}

func (l *lookahead) worthwhile(work int) bool {
	return l.offloads && work > 0 || work >= leastLookahead && l.speculation != nil && l.speculation.Possible()
}

// clear drops the line, and the guesses that have found no use.
func (l *lookahead) clear() {
	l.line = nil
	if l.speculation != nil {
		l.speculation.Drop()
	}
}

// finish runs the waiters at the end of the plan, once the line is done.
func (l *lookahead) finish() {
	for _, s := range l.replicas.shelves {
		if s.open() {
			s.executor.RunPlanned()
		}
	}
	l.clear()
}

// end lets the operations run that have waited on their shelves, or join the next plan. They would otherwise spoil it.
func (l *lookahead) end() {
	l.finish()
	l.replicas.runWaiters()
}

func (l *lookahead) begin(line []arrival, now time.Duration) {
	l.aheadSince = 0
	l.line = line
	l.plans = 0
	l.plan(now)
}

// mend plans the rest of the line again after a wrong guess.
func (l *lookahead) mend(now time.Duration) {
	if l.speculation.Failed() && l.plans < maxPlans && l.worthwhile(len(l.line)) {
		l.plan(now)
	}
}

// plan hands the line's calls to the helper. On a swamped holder those that it cannot foresee go last. One whose
// cart comes in the meantime would otherwise run amid the others, and spoil all later guesses. So would one that is dropped as too old.
func (l *lookahead) plan(now time.Duration) {
	plan := l.speculation.NewPlan(len(l.line))
	first, last := l.line[:0], []arrival(nil)
	for _, a := range l.line {
		r, isOp := a.message.(*wire.OpRequest)
		foresees := func(s *shelfReplica) bool {
			return !outlived(r, now-a.at+lineTime) && s.open() && s.executor.Foresee(r, plan)
		}
		if isOp && !slices.ContainsFunc(l.replicas.shelves, foresees) && l.offloads {
			last = append(last, a)
		} else {
			first = append(first, a)
		}
	}
	copy(l.line[len(first):], last)
	for _, s := range l.replicas.shelves {
		if s.open() {
			s.executor.ForeseeWaiters(plan)
		}
	}
	l.plans++
	l.speculation.Start(plan)
}
