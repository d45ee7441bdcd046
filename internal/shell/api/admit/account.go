package admit

import (
	"sync/atomic"
	"time"
)

// What things cost, erring high. journal/floods.md has the measurements.
const (
	connectionCost = 60 * time.Microsecond
	HandshakeCost  = 400 * time.Microsecond
	SyscallCost    = 10 * time.Microsecond
	RequestCost    = 10 * time.Microsecond
	byteInCost     = 8 * time.Nanosecond // most of it is parsing
	byteOutCost    = time.Nanosecond
	// wakeCost is that of a turn's timers, and of the thread that wakes to look for its goroutine. No connection can time those.
	wakeCost = 20 * time.Microsecond
	// QuestionCost is that of a small question to the core, and ReportCost that of
	// an answer which is put together from many parts.
	QuestionCost = 50 * time.Microsecond
	ReportCost   = 2 * time.Millisecond

	// FirstRequestCredit comes with a connection, and takes an ordinary request as far as the gate.
	FirstRequestCredit = 40 * time.Microsecond

	operationCredit = 150 * time.Microsecond
	// tokenCredit is enough to check a user's token of the usual size, by one of the usual algorithms.
	tokenCredit = 250 * time.Microsecond
)

// stepsPerTurn may follow the first in one turn: the request, its token, its signature and its route.
const stepsPerTurn = 4

// Account is what one connection may spend without waiting. Only the connection's own goroutine changes it.
//
// Go looks at the peers' sockets and the disk only when a processor has no work. An operation waits for the
// gate and the core, which pace its connection. Nothing paces any other work: handshakes, refusals, health checks,
// large bodies, bytes that come one at a time. So a connection pays for all that it causes, in estimated
// processor time. Each operation earns it enough credit for one ordinary request, and what exceeds its
// credit waits for a throttle.
//
// A stranger chooses what is parsed and computed, and so can make any estimate wrong. Until a request
// has shown a token its work is therefore also timed, and the throttle is charged what exceeds the estimate.
type Account struct {
	Credit time.Duration // negative for a debt, which the next Spend settles
	// Deadline, unless it is zero, ends a wait for the throttle.
	Deadline time.Time

	forToken time.Duration // further credit, which only SpendOnToken uses
	throttle *Throttle
	later    *Throttle     // takes its place once the connection has arrived
	arrivals *Throttle     // the first one, from then on
	closed   chan struct{} // closed with the connection
	caller   Caller
	steps    int          // that are left of its turn, which ends with the next read at the latest
	waited   atomic.Int64 // nanoseconds, in all

	timed     bool          // while its request has shown no token
	working   time.Time     // since when its work is being timed; zero while it waits
	estimated time.Duration // what it has paid since its last read, and not yet used
	seat      seat          // which it has from a turn until it rests
}

// CountFor says whose turns the connection takes from now on. The first call ends its arrival.
func (a *Account) CountFor(who Caller) {
	a.caller = who
	a.endArrival()
}

func (a *Account) endArrival() {
	if a.later != nil {
		a.Rest()
		a.throttle, a.later, a.arrivals, a.steps = a.later, nil, a.throttle, 0
		a.work()
	}
}

// SpendOnToken is Spend for checking a new token. That is part of an ordinary request: after a restart, or a
// neighbour's failure, every token is new. Were those to wait for the throttle, they would queue in front of an idle gate.
//
// A crowd that comes through a balancer also brings new tokens on old connections. It is arriving all the same,
// so what exceeds the credit may use the share for that, if fewer wait there.
func (a *Account) SpendOnToken(cost time.Duration) error {
	covered := min(cost, a.forToken)
	a.forToken -= covered
	a.Credit += covered
	if cost > a.Credit && a.later == nil && a.arrivals != nil && a.caller.Group != "" && a.arrivals.waiters() < a.throttle.waiters() {
		a.Rest()
		a.throttle, a.later, a.steps = a.arrivals, a.throttle, 0
	}
	return a.Spend(cost)
}

// Rest must come before any wait, which would otherwise count as work. The next read, write or spend ends it.
func (a *Account) Rest() {
	if a.working.IsZero() {
		return
	}
	if a.estimated -= time.Since(a.working); a.estimated < 0 {
		a.throttle.charge(-a.estimated)
		a.estimated = 0
	}
	a.working = time.Time{}
	a.throttle.leave(a.seat)
	a.seat = nil
}

func (a *Account) work() {
	if a.timed && a.working.IsZero() {
		a.working = time.Now()
	}
}

// EarnCredit pays for one ordinary request, whose operation the gate and the core pace.
func (a *Account) EarnCredit() { a.Credit, a.forToken = operationCredit, tokenCredit }

// EarnCreditFor pays for reading so many requests, each of which has an account of its own.
func (a *Account) EarnCreditFor(requests int) {
	a.Credit = min(a.Credit+time.Duration(requests)*operationCredit, Burst)
}

// Forfeit takes back the credit for a token that has turned out to be false, and charges the throttle what was spent of it.
func (a *Account) Forfeit() {
	left := max(a.Credit, 0)
	a.throttle.charge(operationCredit + tokenCredit - left - a.forToken)
	a.Credit, a.forToken = a.Credit-left, 0
}

func (a *Account) StartTiming() {
	a.timed = true
	a.work()
}

// StopTiming follows a valid token. No stranger chose what that cost to check, so any time beyond the estimate was a wait for a processor.
func (a *Account) StopTiming() {
	if !a.working.IsZero() {
		a.working = time.Now()
	}
	a.Rest()
	a.timed = false
}

// Spend returns when work of that cost may be done, or with net.ErrClosed or os.ErrDeadlineExceeded.
// The cost is then still owed, so that a short deadline is no way round the throttle.
func (a *Account) Spend(cost time.Duration) error {
	defer a.work()
	a.estimated += cost
	a.Credit -= cost
	if a.Credit >= 0 {
		return nil
	}
	who := begun
	if a.steps == 0 {
		who, a.steps = a.caller, stepsPerTurn
	} else {
		a.steps--
	}
	if who != begun || a.seat == nil || !a.throttle.extend(-a.Credit) {
		if err := a.await(who); err != nil {
			return err
		}
	}
	a.Credit = 0
	return nil
}

func (a *Account) await(who Caller) (err error) {
	a.Rest()
	began := time.Now()
	a.seat, err = a.throttle.enter(who, &waiter{cost: -a.Credit, timed: a.timed}, a.closed, a.Deadline)
	a.waited.Add(int64(time.Since(began)))
	return err
}
