package admit

import (
	"time"

	"github.com/halden-market/fletch/internal/shell/users"
)

const (
	// longestParse is the most that one body is charged for, since the process may have been stopped meanwhile.
	longestParse = time.Second
	// A user's body may have FreeValues JSON values. Each further one takes valueCost to check, to respell and to give to a procedure.
	FreeValues, valueCost = 256, time.Microsecond
)

// Parsing makes senders pay for the time that their bodies really take.
//
// A body pays for its bytes as they arrive, but its sender chooses what is in them, and can make that estimate twenty times too low.
// Charging the throttle the rest at once would keep all its callers waiting. So a token parses one large body at a time, and
// the next only once the rest has been paid, in turns as short as anybody's.
//
// Users' bodies are small, but a crowd of accounts sends many at once. So they pay beforehand, by their values. They take
// their turns as one caller, and so stand before nobody else. The zero value is ready.
type Parsing struct {
	slots Slots // each is taken from a body's beginning until it is paid for
}

// Begin returns when a body that a connection has read may be parsed. Unless its deadline came first, end must follow.
func (p *Parsing) Begin(a *Account, body []byte) (end func(), begun bool) {
	if len(body) <= SmallBody {
		return func() {}, a.caller.Group != anyUser || a.payForValues(body) == nil
	}
	throttle, who := a.throttle, a.caller
	release, taken := p.slots.Take(who.Name, 1, a.Deadline, a.closed)
	began := time.Now()
	return func() {
		owed := min(time.Since(began), longestParse) - time.Duration(len(body))*byteInCost
		go func() {
			for ; owed > 0; owed -= Burst / 2 {
				_ = throttle.Wait(who, min(owed, Burst/2), nil)
			}
			release()
		}()
	}, taken
}

func (a *Account) payForValues(body []byte) (err error) {
	if values := users.CountValues(body) - FreeValues; values > 0 {
		_, err = a.throttle.enter(Caller{Group: anyUser}, &waiter{cost: time.Duration(values) * valueCost}, a.closed, a.Deadline)
	}
	return err
}
