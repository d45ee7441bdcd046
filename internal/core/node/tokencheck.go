package node

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

var errTooFewForToken = errors.New("too few proxies answer, or have caught up since their start, to tell that this token is still valid: run the command on the proxy's machine, with --data")

// checkToken judges a token for a command that the atlas's leader does not see. Newest is the newest atlas
// of the proxies that have answered. Unless they are most, they may be cut off from a cluster that has revoked it.
// And the unsure ones among them may have forgotten that.
func checkToken(hash []byte, newest *atlas.Atlas, answered, unsure []object.ProxyID) error {
	if err := newest.CheckStale(atlas.Command{By: hash}, newest.Version); err != nil {
		return err
	}
	answers := func(p *atlas.Proxy) bool { return slices.Contains(answered, p.ID) }
	if !newest.Electorate().SureWitnesses(answers, func(p *atlas.Proxy) bool { return slices.Contains(unsure, p.ID) }) {
		return errTooFewForToken
	}
	return nil
}

// tokenCheck asks the proxies for their atlases, until checkToken can decide.
type tokenCheck struct {
	env   *env.Env
	rand  *rand.Rand
	adopt func(next *atlas.Atlas, from object.ProxyID)
	poll  *tokenPoll // nil unless a check is under way
}

type tokenPoll struct {
	hash      []byte
	requestID uint64
	done      func(CommandResult)
	endsAt    time.Duration
	askedAt   time.Duration
	answered  []object.ProxyID
	unsure    []object.ProxyID // of those
}

func (c *tokenCheck) start(hash []byte, timeout time.Duration, done func(CommandResult)) {
	if c.poll != nil {
		done(CommandResult{Status: object.Unavailable, Detail: "this proxy is checking the token of another such command"})
		return
	}
	c.poll = &tokenPoll{hash: hash, requestID: c.rand.Uint64(), done: done, endsAt: c.env.Now + min(timeout/2, atlasPollTime)}
}

func (c *tokenCheck) onCopy(from object.ProxyID, m *wire.AtlasCopy) {
	if c.poll == nil || m.RequestID != c.poll.requestID {
		return
	}
	if m.Agreed != nil {
		c.adopt(m.Agreed, from)
	}
	c.poll.answered = append(c.poll.answered, from)
	if m.Unsure {
		c.poll.unsure = append(c.poll.unsure, from)
	}
}

func (c *tokenCheck) tick() {
	poll, view := c.poll, c.env.View
	if poll == nil {
		return
	}
	switch err := checkToken(poll.hash, view.Atlas, poll.answered, poll.unsure); {
	case err == nil:
		c.poll = nil
		poll.done(CommandResult{Atlas: view.Atlas})
	case !errors.Is(err, errTooFewForToken) || c.env.Now >= poll.endsAt:
		c.poll = nil
		poll.done(CommandResult{Status: object.Invalid, Detail: err.Error()})
	case c.env.Now-poll.askedAt >= atlasPollEvery:
		poll.askedAt = c.env.Now
		askOthers(c.env, &wire.AtlasRequest{RequestID: poll.requestID, Have: view.Version}, poll.answered)
	}
}

// askOthers sends a request to all proxies that have not answered it, this one included.
func askOthers(e *env.Env, request *wire.AtlasRequest, answered []object.ProxyID) {
	for _, other := range e.View.Proxies {
		if other.State != atlas.Removed && !slices.Contains(answered, other.ID) {
			e.Send(other.ID, request)
		}
	}
}
