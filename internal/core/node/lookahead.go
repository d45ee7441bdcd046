package node

import (
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// leastLookahead is the least work that is worth waking a helper for.
	leastLookahead = 16
	// maxPlans is how often one line of work is planned. If most guesses are wrong, planning
	// again after each would cost more than the work.
	maxPlans = 4
)

// lookahead settles the order of the work at the head of a work queue. What its calls will find
// can then be guessed, and a helper can run them meanwhile. See timeshare.Speculation.
type lookahead struct {
	speculation *timeshare.Speculation
	replicas    *replicaSet

	line  []arrival
	plans int // made of this line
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
	return work >= leastLookahead && l.speculation != nil && l.speculation.Possible()
}

func (l *lookahead) begin(line []arrival) {
	l.line = line
	l.plans = 0
	l.plan()
}

// mend plans the rest of the line again after a wrong guess.
func (l *lookahead) mend() {
	if l.speculation.Failed() && l.plans < maxPlans && l.worthwhile(len(l.line)) {
		l.plan()
	}
}

func (l *lookahead) plan() {
	plan := timeshare.NewPlan(len(l.line))
	for _, a := range l.line {
		r, isOp := a.message.(*wire.OpRequest)
		for _, s := range l.replicas.shelves {
			if !isOp || s.open() && s.executor.Foresee(r, plan) {
				break
			}
		}
	}
	l.plans++
	l.speculation.Start(plan)
}
