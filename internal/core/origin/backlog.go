package origin

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
)

const (
	// maxDeferred is how many deferred calls an account may have under way from one proxy.
	maxDeferred = 64
	// longDeferral is the wait that shows that an account asks for more than its share.
	longDeferral = 500 * time.Millisecond
)

// backlog has the calls under way that their holders have deferred, and since when.
// It refuses others like them, which would only join the queue.
//
// Many users may share an account, through one service's token. So short of a
// flood, a call is like another only if it also has the same first key.
type backlog map[timeshare.Account]map[*object.Operation]time.Duration

func (b backlog) add(op *object.Operation, now time.Duration) {
	account := timeshare.AccountOf(op)
	if b[account] == nil {
		b[account] = map[*object.Operation]time.Duration{}
	}
	if _, known := b[account][op]; !known {
		b[account][op] = now
	}
}

func (b backlog) remove(op *object.Operation) {
	if len(b) == 0 {
		return
	}
	account := timeshare.AccountOf(op)
	delete(b[account], op)
	if len(b[account]) == 0 {
		delete(b, account)
	}
}

func (b backlog) blocks(op *object.Operation, now time.Duration) bool {
	if len(b) == 0 {
		return false
	}
	calls := b[timeshare.AccountOf(op)]
	if len(calls) >= maxDeferred {
		return true
	}
	for other, since := range calls {
		if other.Keys[0] == op.Keys[0] && now-since > longDeferral {
			return true
		}
	}
	return false
}
