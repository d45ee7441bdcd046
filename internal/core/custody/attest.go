package custody

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A shelf's log has every loss and every revocation that is in force. So its leader can tell its own
// proxy whether that has missed one, without a clock. Package node has the argument, above its prover.

// wholeWithin is how lately all voters must have answered, for another answer to be worth waiting for.
const wholeWithin = 600 * time.Millisecond

// Whole reports whether the leader is likely to attest soon after AskAll.
func (l *Leader) Whole() bool {
	return l.env.Now-l.permit.heardAll() < wholeWithin && l.permit.mayGrant(l.Committed)
}

// AskAll sends all voters a new stamp at once, and returns it. The leader must be open.
func (l *Leader) AskAll() (stamp time.Duration) { return l.group.AskAll() }

// Attests reports whether all voters have echoed a stamp, and this proxy's atlas has all the losses and revocations in the log.
func (l *Leader) Attests(stamp time.Duration) bool {
	view, committed := l.env.View, l.Committed
	if !l.Open() || l.permit.heardAll() < stamp || !l.permit.mayGrant(committed) || committed.Revoked > view.Version {
		return false
	}
	for lane := range committed.Lanes {
		if lane.Express && committed.FencedLost(lane.Peer) && !view.IsLost(lane.Peer) {
			return false
		}
	}
	return true
}

// logRevocation makes the shelf turn back the requests that were let in before a revocation. See atlas.Atlas.Revokes.
func (l *Leader) logRevocation(revoked atlas.Version) {
	if revoked > l.Draft.Revoked {
		l.Do(shelf.Change{Revoked: revoked})
	}
}
