package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// rollCallLife is how long a voter counts as present after it has said so.
const rollCallLife = 3 * heartbeatEvery

// rollCall tells a voter that has lost its leader whether enough others are left to elect
// one. Ballots cannot tell it in time, since voters campaign in turn. It decides nothing in Raft.
type rollCall struct {
	heard  map[object.ProxyID]time.Duration // when each last said that it has no leader either
	sentAt time.Duration
}

// callRoll tells the other voters that this one is there, once its leader's lease has run out.
func (e *election) callRoll() {
	now := e.host.Now
	if e.following.promiseRuns() || e.following.promise.to == 0 || now-e.rollCall.sentAt < heartbeatEvery || !e.config.votes(e.host.Self) {
		return
	}
	e.rollCall.sentAt = now
	for _, id := range e.config.Members() {
		if id != e.host.Self {
			e.host.Send(id, &Message{Group: e.id, Type: uint8(msgLeaderless), Term: e.vote.Term})
		}
	}
}

func (c *rollCall) hear(from object.ProxyID, now time.Duration) {
	if c.heard == nil {
		c.heard = map[object.ProxyID]time.Duration{}
	}
	c.heard[from] = now
}

// Electing reports whether a majority of the voters are in touch and without a leader, so that they should soon have one.
func (e *election) Electing() bool {
	present := func(id object.ProxyID) bool {
		at, heard := e.rollCall.heard[id]
		return id == e.host.Self || heard && e.host.Now-at < rollCallLife
	}
	return e.group.leading() == nil && len(e.rollCall.heard) > 0 &&
		!slices.ContainsFunc(e.config.halves(), func(voters []object.ProxyID) bool { return count(voters, present) <= len(voters)/2 })
}
