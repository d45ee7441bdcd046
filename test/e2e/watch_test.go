package e2e

import (
	"fmt"
	"iter"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

func TestAWatchOutlivesItsProxyAndItsHolder(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 4, Proxies: 2, Settings: pulling()})
	next, stop := iter.Pull2(c.at("frankfurt-2", "frankfurt-1", "seoul-2").Watch(within(t), "k"))
	defer stop()
	var version uint64
	stale := false
	// await reads events until the watcher is in some state, and checks their order.
	await := func(what string, holds func(client.Event) bool) {
		t.Helper()
		for {
			e, err, more := next()
			if err != nil || !more {
				t.Fatalf("waiting for %s: %v", what, err)
			}
			if e.Kind != client.Changed {
				stale = e.Kind == client.Stale
			} else if e.Exists() && e.Version <= version {
				t.Fatalf("version %d follows %d", e.Version, version)
			}
			version = max(version, e.Version)
			if holds(e) {
				return
			}
		}
	}
	change := func(at string, value int) {
		t.Helper()
		written, err := c.at(at).Put(within(t), "k", map[string]int{"n": value})
		check(t, err)
		await(fmt.Sprint("value ", value), func(client.Event) bool { return version == written && !stale })
	}

	await("the absent key", func(e client.Event) bool { return e.Kind == client.Changed && !e.Exists() })
	change("osaka-2", 1)
	if got := send(t, c.Token, "PUT", c.Process("tokyo-2").URL+"/v1/objects/k", "{\r\n \"n\":\n2}"); got.status != 200 {
		t.Fatalf("%+v", got)
	}
	await("a value on one line", func(e client.Event) bool { return string(e.Value) == `{"n":2}` })
	c.terminal("seoul-1", c.Token).types("watch k --limit 1 --json", 0, `"value":{"n":2}`)
	c.terminal("seoul-1", c.Token).types("watch k@atlantis", 1, "no region")

	c.Process("tokyo-2").Kill()
	change("osaka-2", 3)
	c.Process("frankfurt-2").Pause()
	await("stale", func(client.Event) bool { return stale })
	change("osaka-2", 4)
	c.Process("frankfurt-2").Resume()
	check(t, c.at("osaka-2").Delete(within(t), "k"))
	await("the deletion", func(e client.Event) bool { return e.Kind == client.Changed && !e.Exists() })
}

func TestTheLabPlaysWatchersOverTLS(t *testing.T) {
	t.Parallel()
	playWatchers(t, 0)
}

func TestTheLabPlaysWatchersOnAGeneratorOfTheirOwn(t *testing.T) {
	t.Parallel()
	playWatchers(t, 1)
}

func playWatchers(t *testing.T, apart int) {
	w, err := workload.Parse([]byte(`{"name": "watched", "seed": 1, "events": 3, "blocks_per_event": 2, "seats_per_block": 900, "carts": 500,
		"phases": [{"seconds": 1, "sales": [{"rate": 30, "blocks": 2, "watchers": 20, "mix": {"checkout": 5, "reprice": 1}}]},
		           {"seconds": 1, "sales": [{"rate": 30, "blocks": 2, "watchers": 50, "mix": {"checkout": 5, "reprice": 1}}]}]}`))
	check(t, err)
	layout, err := w.Lay(3, 2)
	check(t, err)
	layout.UsePlainShop()
	bundle, err := dev.NewBundle(atlas.DefaultSettings())
	check(t, err)
	var ports loopback.Ports
	defer ports.Release()
	here := agent.New(agent.Config{Binary: binary, Dir: t.TempDir()})
	defer here.Close(false)
	generators := []*agent.Link{here.Link()}
	for range apart {
		other := agent.New(agent.Config{Binary: binary, Dir: t.TempDir()})
		t.Cleanup(func() { other.Close(false) })
		generators = append(generators, other.Link())
	}

	r, err := runner.Run(t.Context(), runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle, TLS: true}, WaitLimit: longestWait,
		Machines:   []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}},
		Generators: generators, WatcherGenerators: apart,
	})
	check(t, err)
	first, second := r.Phases[0].Watch, r.Phases[1].Watch
	if !r.OK || first.Watchers != 20 || second.Watchers != 50 || first.Missed+second.Missed > 0 || second.LagMaxMs == 0 {
		t.Fatal(r)
	}
}
