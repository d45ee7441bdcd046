package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// maxCommands bounds the commands and the surveys that wait.
const maxCommands = 4096

// maxApplied bounds the commands that the atlas remembers.
const maxApplied = 256

// command is a command that has not been answered yet.
type command struct {
	*wire.CommandRequest
	version atlas.Version // that carries it out or turns it down; 0 until proposed
	problem string
}

// amends reports whether a petition is about procedures or tokens, and so moves nothing.
func (p *command) amends() bool {
	return p.Command.Deploy != nil || p.Command.AddToken != nil || p.Command.RevokeToken != ""
}

// OnCommand takes a command, or a request for a survey or for the newest version.
func (c *Controller) OnCommand(p *wire.CommandRequest) {
	if p.Newest {
		c.inquire(p)
	} else if p.Command == nil {
		c.ask(p.ReplyTo)
	} else if len(c.commands) < maxCommands && !slices.ContainsFunc(c.commands, func(q *command) bool { return q.ReplyTo == p.ReplyTo }) {
		c.commands = append(c.commands, &command{CommandRequest: p})
	}
}

// carryOut applies a new petition, and reports whether it had to be dropped. A late
// copy gets the first answer, since carrying it out again could undo a command that has
// come in between. Joins need no such memory: a key is only ever admitted once.
func (p *plan) carryOut(cmd *command) (dropped bool) {
	if cmd.version != 0 {
		return false
	}
	joins := cmd.Command.Join != nil
	if past := appliedIn(p.next, cmd.ReplyTo); past != nil {
		cmd.version = past.Version
		cmd.problem = past.Problem
		return false
	}
	if !joins && cmd.Since < p.next.Forgotten {
		return true // nobody can tell any more, so its asker hears nothing and reports "unknown"
	}
	cmd.version = p.next.Version
	p.amended = true
	err := p.next.CheckStale(*cmd.Command, cmd.Since)
	if err == nil {
		err = p.next.Do(*cmd.Command)
	}
	if err != nil {
		cmd.problem = err.Error()
	} else if !cmd.amends() {
		p.changed = true
	}
	if joins {
		p.joinedAt = p.env.Now
	} else {
		p.remember(cmd)
	}
	return false
}

func appliedIn(a *atlas.Atlas, replyTo wire.ReplyTo) *atlas.AppliedCommand {
	for i := range a.Applied {
		if past := &a.Applied[i]; past.Proxy == replyTo.Proxy && past.RequestID == replyTo.RequestID {
			return past
		}
	}
	return nil
}

func (p *plan) remember(cmd *command) {
	past := p.next.Applied
	if len(past) >= maxApplied {
		p.next.Forgotten = past[0].Version
		past = past[1:]
	}
	p.next.Applied = append(slices.Clip(past), atlas.AppliedCommand{
		Proxy: cmd.ReplyTo.Proxy, RequestID: cmd.ReplyTo.RequestID, Version: cmd.version, Problem: cmd.problem,
	})
}

// answer answers a petition whose version has been agreed, and reports whether it did.
func (c *Controller) answer(p *command) bool {
	current := c.machine.Atlas
	if p.version == 0 || current.Version < p.version {
		return false
	}
	lacks := func(q atlas.Proxy) bool { return c.answers(&q) && c.proxy(q.ID).saved < p.version }
	if p.problem == "" && p.amends() && slices.ContainsFunc(current.Proxies, lacks) {
		return false
	}
	c.env.Send(p.ReplyTo.Proxy, current)
	c.env.Send(p.ReplyTo.Proxy, &wire.CommandResponse{RequestID: p.ReplyTo.RequestID, Atlas: p.version, Problem: p.problem})
	return true
}
