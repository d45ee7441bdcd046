package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// timeCheckPatience is a few of the round trips in which a shelf's voters check the time.
	timeCheckPatience = 100 * time.Millisecond
	maxUntimed        = 4096
)

// untimed has the follow-ups that have come to a swamped shelf, until the time has been checked for
// them. Only then do they join the work queue, so that the helper can run them like any other calls.
type untimed []untimedCall

type untimedCall struct {
	arrival
	request *wire.OpRequest
	shelf   *shelfReplica
}

// hold reports whether it has taken some work.
func (u *untimed) hold(a arrival, shelves []*shelfReplica) bool {
	r, isOp := a.message.(*wire.OpRequest)
	for _, s := range shelves {
		if isOp && len(*u) < maxUntimed && r.Op.Step != nil && s.open() && s.executor.AskTimeEarly(r) {
			*u = append(*u, untimedCall{a, r, s})
			return true
		}
	}
	return false
}

// release passes on those that need wait no longer, in order.
func (u *untimed) release(now time.Duration, enqueue func(arrival)) {
	for len(*u) > 0 {
		first := (*u)[0]
		if now-first.at < timeCheckPatience && first.shelf.open() && !first.shelf.executor.KnowsTime(first.request) {
			return
		}
		(*u)[0] = untimedCall{}
		*u = (*u)[1:]
		enqueue(first.arrival)
	}
}
