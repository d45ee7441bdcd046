package custody

import "time"

// A shelf's log has every loss and every revocation that is in force. So its leader can tell its own
// proxy whether that has missed one, without a clock. Package fence has the argument, in proof.go.

// wholeWithin is how lately all voters must have answered, for another answer to be worth waiting for.
const wholeWithin = 600 * time.Millisecond

// Whole reports whether the leader is likely to attest soon after AskAll.
func (t *Tenure) Whole() bool {
	return t.env.Now-t.permit.heardAll() < wholeWithin && t.permit.mayGrant(t.pipeline.Committed)
}

// AskAll sends all voters a new stamp at once, and returns it. The leader must be open.
func (t *Tenure) AskAll() (stamp time.Duration) { return t.group.AskAll() }

// Attests reports whether all voters have echoed a stamp, and this proxy's atlas has all the losses and revocations in the log.
func (t *Tenure) Attests(stamp time.Duration) bool {
	view, committed := t.env.View, t.pipeline.Committed
	if !t.Open() || t.permit.heardAll() < stamp || !t.permit.mayGrant(committed) || committed.Revoked > view.Version {
		return false
	}
	for lane := range committed.Lanes {
		if lane.Express && committed.FencedLost(lane.Peer) && !view.IsLost(lane.Peer) {
			return false
		}
	}
	return true
}
