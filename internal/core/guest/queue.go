package guest

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// mostPassing is how many urgent parties in a row may pass one whose turn has come.
const mostPassing = 7

// arrival is a party that waits at its host.
type arrival struct {
	*wire.Party
	at     time.Duration
	serial uint64
	// stamp is that with which it has had the time checked, or 0.
	stamp time.Duration
}

func (a *arrival) turn() time.Duration { return a.at + time.Duration(a.Priority)*admission.Step }

// queue orders parties as the work queue does requests. Those of high priority pass the rest, which keep one turn in eight.
type queue struct {
	lines   [len(object.Priorities)][]arrival
	passing int // the urgent parties that have gone since the last other
}

func (q *queue) empty() bool {
	return !slices.ContainsFunc(q.lines[:], func(line []arrival) bool { return len(line) > 0 })
}

// oldest is when the party came that has waited longest, or else now.
func (q *queue) oldest(now time.Duration) time.Duration {
	for _, line := range q.lines {
		if len(line) > 0 {
			now = min(now, line[0].at)
		}
	}
	return now
}

func (q *queue) push(a arrival) { q.lines[a.Priority] = append(q.lines[a.Priority], a) }

// putBack returns parties that were taken, in the order in which they came.
func (q *queue) putBack(taken []arrival) {
	for _, a := range slices.Backward(taken) {
		q.lines[a.Priority] = slices.Insert(q.lines[a.Priority], 0, a)
	}
}

// take appends the next parties, with about so many guests, in the order in which they came. All checkouts
// write one counter, so if they went first the other calls would have to wait for that chain.
func (q *queue) take(taken []arrival, guests int) []arrival {
	for guests > 0 && !q.empty() {
		line := &q.lines[q.next()]
		taken = append(taken, (*line)[0])
		guests -= max(len((*line)[0].Guests), 1)
		(*line)[0] = arrival{}
		*line = (*line)[1:]
	}
	slices.SortFunc(taken, func(a, b arrival) int { return cmp.Compare(a.serial, b.serial) })
	return taken
}

func (q *queue) next() (next object.Priority) {
	if len(q.lines[object.High]) > 0 && q.passing < mostPassing {
		q.passing++
		return object.High
	}
	q.passing = 0
	var first *arrival
	for _, line := range q.lines {
		if len(line) > 0 && (first == nil || line[0].turn() < first.turn()) {
			first = &line[0]
		}
	}
	return first.Priority
}
