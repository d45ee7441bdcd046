package controller

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// tellUnreachedEvery is how often a revocation's sender is told which shelves it waits for.
const tellUnreachedEvery = 250 * time.Millisecond

// unreached lists the shelves that could still run a request with a token that a command has revoked.
// One that is lost can log nothing, and may serve until its recovery has fenced it. See atlas.Atlas.Revokes.
func (c *commands) unreached(cmd *command, current *atlas.Atlas) (ids []object.ShelfID) {
	if cmd.revokesNothing || current.Revoked < cmd.version || !current.Revokes(cmd.Command) || !cmd.Command.Binds() {
		return nil
	}
	for i := range current.Shelves {
		if s := &current.Shelves[i]; s.Recovering() || !s.Ended() && c.news.shelf(s.ID).Revoked < cmd.version {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// awaitsShelves reports whether a revocation is yet to be logged by some shelves, and tells its sender which.
func (c *commands) awaitsShelves(cmd *command, current *atlas.Atlas) bool {
	ids := c.unreached(cmd, current)
	if len(ids) > 0 && c.env.Now-cmd.toldAt >= tellUnreachedEvery {
		cmd.toldAt = c.env.Now
		c.env.Send(cmd.ReplyTo.Proxy, &wire.CommandResponse{RequestID: cmd.ReplyTo.RequestID, Atlas: cmd.version, Unreached: ids})
	}
	return len(ids) > 0
}
