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
func (g *Group) callRoll() {
	now := g.host.Now
	if g.promiseRuns() || g.promise.to == 0 || now-g.rollCall.sentAt < heartbeatEvery || !g.config.votes(g.host.Self) {
		return
	}
	g.rollCall.sentAt = now
	for _, id := range g.config.Members() {
		if id != g.host.Self {
			g.host.Send(id, &Message{Group: g.id, Type: uint8(msgLeaderless), Term: g.vote.Term})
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
func (g *Group) Electing() bool {
	present := func(id object.ProxyID) bool {
		at, heard := g.rollCall.heard[id]
		return id == g.host.Self || heard && g.host.Now-at < rollCallLife
	}
	return g.lead == nil && len(g.rollCall.heard) > 0 &&
		!slices.ContainsFunc(g.config.halves(), func(voters []object.ProxyID) bool { return count(voters, present) <= len(voters)/2 })
}
