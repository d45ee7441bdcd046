package admit

import "time"

// longestParse is the most that one body is charged for, since the process may have been stopped meanwhile.
const longestParse = time.Second

// Parsing makes each token pay for the time that its large bodies really take.
//
// A body pays for its bytes as they arrive, but its sender chooses what is in them, and can make that estimate twenty times too low.
// Charging the throttle the rest at once would keep all its callers waiting. So a token parses one large body at a time, and
// the next only once the rest has been paid, in turns as short as anybody's. The zero value is ready.
type Parsing struct {
	slots Slots // each is taken from a body's beginning until it is paid for
}

// Begin returns when a body that a connection has read may be parsed. Unless its deadline came first, end must follow.
func (p *Parsing) Begin(a *Account, bytes int) (end func(), begun bool) {
	throttle, who := a.throttle, a.caller
	release, taken := p.slots.Take(who.Name, 1, a.Deadline)
	began := time.Now()
	return func() {
		owed := min(time.Since(began), longestParse) - time.Duration(bytes)*byteInCost
		go func() {
			for ; owed > 0; owed -= Burst / 2 {
				_ = throttle.Wait(who, min(owed, Burst/2), nil)
			}
			release()
		}()
	}, taken
}
