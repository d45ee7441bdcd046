package e2e

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

func TestTheLabChecksASaleOverTLSThatLosesItsHolder(t *testing.T) {
	w, err := workload.Parse([]byte(`{"name": "small", "seed": 1, "events": 6, "blocks_per_event": 4, "seats_per_block": 200, "carts": 1000,
		"phases": [{"seconds": 5, "rate": 100, "remote": 0.2, "roam": 0.1, "duplicate": 0.1, "cross_event": 0.1,
		  "mix": {"read_block": 4, "edit_cart": 1, "hold_seats": 2, "release_seats": 1, "checkout": 2, "reprice": 1, "open_cart": 1, "abandon_cart": 1},
		  "sales": [{"rate": 30, "event": 0, "blocks": 1, "from": ["asia"], "mix": {"hold_seats": 1, "checkout": 1}}],
		  "faults": [{"at": 1, "do": "kill", "target": "holder-of-event:0", "for": 2}]}]}`))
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

	r, err := runner.Run(t.Context(), runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle, TLS: true}, WaitLimit: longestWait,
		Machines:   []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}},
		Generators: []*agent.Link{here.Link()},
	})
	check(t, err)
	p := r.Phases[0]
	if !r.OK || p.AnsweredShare != 1 || p.MovesPerS == 0 || p.WANBytesPerOp == 0 || r.Faults[0].RedundancyRestoredMs.IsEndless() {
		t.Fatal(r)
	}
}

func TestTheLabChecksABackupAndItsRestore(t *testing.T) {
	w, err := workload.Parse([]byte(`{"name": "small", "seed": 1, "events": 6, "blocks_per_event": 4, "seats_per_block": 200, "carts": 1000,
		"phases": [{"seconds": 4, "rate": 200, "remote": 0.2, "cross_event": 0.1,
		  "mix": {"read_block": 1, "hold_seats": 2, "release_seats": 1, "checkout": 2, "open_cart": 1, "abandon_cart": 1}}]}`))
	check(t, err)
	layout, err := w.Lay(4, 2)
	check(t, err)
	layout.UsePlainShop()
	bundle, err := dev.NewBundle(atlas.DefaultSettings())
	check(t, err)
	var ports loopback.Ports
	defer ports.Release()
	here := agent.New(agent.Config{Binary: binary, Dir: t.TempDir()})
	defer here.Close(false)

	r, err := runner.Run(t.Context(), runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle, TLS: true}, WaitLimit: longestWait,
		Machines:   []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}},
		Generators: []*agent.Link{here.Link()},
		Backup:     runner.Backup{At: time.Millisecond, Dir: t.TempDir(), Into: dev.Options{Binary: binary, Regions: 3, Proxies: 2}},
	})
	check(t, err)
	if !r.OK || r.Backup.Objects < 1000 || !r.Backup.Balanced || r.Backup.RestoredInto != 6 {
		t.Fatal(r)
	}
}

// Holds of 1.5 s end among the checkouts that come for them after a second, and while their holder is dead.
func TestTheLabChecksTheExactShopThroughTheLossOfAHolder(t *testing.T) {
	t.Parallel()
	w, err := workload.Parse([]byte(`{"name": "small", "seed": 1, "events": 6, "blocks_per_event": 4, "seats_per_block": 200, "carts": 300,
		"phases": [{"seconds": 5, "rate": 100, "remote": 0.2, "roam": 0.1, "duplicate": 0.1, "cross_event": 0.1, "hold_for": 1.5,
		  "mix": {"read_block": 2, "read_cart": 1, "edit_cart": 1, "hold_seats": 3, "abandon_hold": 1, "release_seats": 1, "checkout": 2, "reprice": 1},
		  "sales": [{"rate": 30, "event": 0, "blocks": 1, "from": ["asia"], "watchers": 6, "mix": {"hold_seats": 2, "checkout": 1}}],
		  "faults": [{"at": 2, "do": "kill", "target": "holder-of-event:0", "for": 2}]}]}`))
	check(t, err)
	layout, err := w.Lay(3, 2)
	check(t, err)
	bundle, err := dev.NewBundle(atlas.DefaultSettings())
	check(t, err)
	var ports loopback.Ports
	defer ports.Release()
	here := agent.New(agent.Config{Binary: binary, Dir: t.TempDir()})
	defer here.Close(false)

	r, err := runner.Run(t.Context(), runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle, TLS: true}, OtherProgram: true, WaitLimit: longestWait,
		Machines:   []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}},
		Generators: []*agent.Link{here.Link()},
	})
	check(t, err)
	p, expiries := r.Phases[0], r.FollowUps
	if !r.OK || p.AnsweredShare != 1 || p.JWTChecksPerS == 0 || expiries.Rejected == 0 || expiries.Rejected == expiries.Ran || r.Sales[0].Held != 0 {
		t.Fatal(r)
	}
}
