package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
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
//
// Invariant: line has the first messages of the queue's near and far, each in their order. They
// stay there too, and so count as waiting.
type lookahead struct {
	speculation *timeshare.Speculation
	replicas    *replicaSet

	line  []linedUp
	plans int // made of this line
}

type linedUp struct {
	message wire.Message
	near    bool
}

// advance tells whether the next work is near, if that is settled, and takes it off the line.
func (l *lookahead) advance() (near, settled bool) {
	if len(l.line) == 0 {
		return false, false
	}
	near = l.line[0].near
	l.line = l.line[1:]
	return near, true
}

func (l *lookahead) worthwhile(work int) bool {
	return work >= leastLookahead && l.speculation != nil && l.speculation.Possible()
}

// spoiledBy reports whether an operation would make the guesses wrong by running ahead of the line.
func (l *lookahead) spoiledBy(op *object.Operation) bool {
	return len(l.line) > 0 && slices.ContainsFunc(op.Keys[:op.Writes], l.speculation.Involves)
}

func (l *lookahead) begin(line []linedUp) {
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
