package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

func TestALateCopyOfACommandDoesNotUndoTheNext(t *testing.T) {
	t.Run("at the same leader", func(t *testing.T) { lateCopy(t, false, 0) })
	t.Run("at its successor", func(t *testing.T) { lateCopy(t, true, 0) })
	t.Run("once the atlas has forgotten it", func(t *testing.T) { lateCopy(t, true, 256) })
}

func lateCopy(t *testing.T, failover bool, deploys int) {
	c := start(t, sim.Options{Regions: 3})
	sender := follower(c, "tokyo")
	leader := c.MachineOf(c.Status(sender.Name).Leader)
	var copied *wire.CommandRequest
	c.Watch(func(_, _ *sim.Machine, m wire.Message) bool {
		if command, ok := m.(*wire.CommandRequest); ok && command.Command != nil && command.Command.AddToken != nil {
			copied = command
		}
		return true
	})
	before := len(c.Atlas().Tokens)
	for _, command := range []atlas.Command{{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}}, {RevokeToken: "leaked"}} {
		if result := c.Command(sender.Name, command); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
	}
	for i := range deploys {
		if result := c.Deploy(sender.Name, "noise", fmt.Sprintf("def f(objects, args): return %d", i)); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
	}
	if failover {
		leader.Crash()
		c.Advance(5 * time.Second)
		leader = c.MachineOf(c.Status(sender.Name).Leader)
	}
	c.Inject(sender, leader, copied)
	c.Advance(3 * time.Second)
	if len(c.Atlas().Tokens) != before {
		t.Error("a revoked token is valid again")
	}
}

func TestALateCommandSparesANewProxyOfTheSameName(t *testing.T) {
	commands := map[string]atlas.Command{
		"leave": {Leave: []string{"frankfurt-2"}},
		"drain": {Drain: "frankfurt"},
		"join":  {Join: &atlas.JoinRequest{Name: "frankfurt-2", Region: "frankfurt", PublicKey: []byte("of a disk that is long gone")}},
	}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			c := start(t, sim.Options{})
			sender, reborn := follower(c, "tokyo"), c.Machine("frankfurt-2")
			var delayed *wire.CommandRequest
			stop := c.Watch(func(_, _ *sim.Machine, m wire.Message) bool {
				command, ok := m.(*wire.CommandRequest)
				if ok && command.Command != nil {
					delayed = command
				}
				return !ok
			})
			c.Command(sender.Name, command)
			stop()
			reborn.Wipe()
			reborn.Restart()
			if err := c.Settle(time.Minute); err != nil {
				t.Fatal(err)
			}
			c.Inject(sender, c.MachineOf(c.Status(sender.Name).Leader), delayed)
			c.Advance(3 * time.Second)
			if state := c.Atlas().Proxy(reborn.ID()).State; state != atlas.Up {
				t.Errorf("the new %s is %v", reborn, state)
			}
		})
	}
}

func TestAJoinThatReachesItsSeedLateSparesANewProxyOfTheSameName(t *testing.T) {
	c := start(t, sim.Options{})
	seed, reborn, asked := follower(c, "tokyo"), c.Machine("frankfurt-2"), c.Atlas().Version
	reborn.Wipe()
	reborn.Restart()
	if err := c.Settle(time.Minute); err != nil {
		t.Fatal(err)
	}
	var result *node.CommandResult
	join := atlas.Command{Join: &atlas.JoinRequest{Name: "frankfurt-2", Region: "frankfurt", PublicKey: []byte("of a joiner that has crashed")}}
	seed.Core().CommandSince(join, asked, 10*time.Second, func(r node.CommandResult) { result = &r })
	c.Until(time.Minute, func() bool { return result != nil })
	if state := c.Atlas().Proxy(reborn.ID()).State; result.Status != object.Invalid || state != atlas.Up {
		t.Errorf("it ended with %q, and the new %s is %v", result.Detail, reborn, state)
	}
}

// A proxy that has missed a revocation still accepts the token, and asks again until it is heard.
func TestARevokedTokenChangesNothingThroughAProxyThatWasCutOff(t *testing.T) {
	c := start(t, sim.Options{Regions: 3})
	stale, stolen := follower(c, "tokyo"), &atlas.Token{Name: "stolen", Hash: []byte("stolen")}
	mustDo := func(command atlas.Command) {
		if result := c.Command("osaka-1", command); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
	}
	mustDo(atlas.Command{AddToken: stolen})
	heal := c.Isolate(stale)
	mustDo(atlas.Command{RevokeToken: stolen.Name, By: stolen.Hash})
	var result *node.CommandResult
	another := atlas.Command{AddToken: &atlas.Token{Name: "another", Hash: []byte("another")}, By: stolen.Hash}
	stale.Command(another, 10*time.Second, func(r node.CommandResult) { result = &r })
	c.Advance(time.Second)
	heal()
	c.Until(time.Minute, func() bool { return result != nil })
	if tokens := c.Atlas().Tokens; result.Status != object.Invalid || len(tokens) > 0 {
		t.Errorf("it ended with %q, and there are %d tokens", result.Detail, len(tokens))
	}
}

func TestADeployOutlivesAPowerCutRightAfterItsAnswer(t *testing.T) {
	for seed := range uint64(5) {
		c := start(t, sim.Options{Seed: seed, Regions: 3})
		if result := c.Deploy("osaka-1", "m", "def f(objects, args): pass"); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
		for _, m := range c.Machines() {
			m.Crash()
		}
		for _, m := range c.Machines() {
			if m.SavedAtlas().Module("m") == nil {
				t.Fatalf("%s would start without the module", m)
			}
		}
	}
}

// A client's attempts reach different proxies, and share only an ID and its date.
func TestAnotherAttemptAtACommandChangesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const hour = object.Millis(3_600_000)
	for name, test := range map[string]struct {
		ahead, othersAhead object.Millis
		others             uint64
	}{
		"at once":                         {},
		"once it is forgotten":            {others: 1100},
		"from a clock that is ahead":      {ahead: hour, others: 1100},
		"among many whose clock is ahead": {othersAhead: hour, others: 1100},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, sim.Options{Regions: 3})
			mustDo := func(command atlas.Command) {
				t.Helper()
				if result := c.Command("osaka-1", command); result.Status != object.Succeeded {
					t.Fatal(result.Detail)
				}
			}
			add := atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}, ID: 1, Date: c.Wall() + test.ahead}
			mustDo(add)
			mustDo(atlas.Command{RevokeToken: "leaked", ID: 2, Date: c.Wall()})
			for i := range test.others {
				c.Command("osaka-1", atlas.Command{RemoveEndpoint: "none", ID: 10 + i, Date: c.Wall() + test.othersAhead})
			}
			c.Command("tokyo-1", add)
			if slices.ContainsFunc(c.Atlas().Tokens, func(token atlas.Token) bool { return token.Name == "leaked" }) {
				t.Error("a revoked token is valid again")
			}
			mustDo(atlas.Command{RemoveEndpoint: "none", ID: 3, Date: c.Wall()}) // one with the right time is not shut out
		})
	}
}
