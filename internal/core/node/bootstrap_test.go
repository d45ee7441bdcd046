package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

func TestTheFirstProxysDiskFromWhenItWasAloneCannotForkTheAtlas(t *testing.T) {
	c := sim.New(sim.Options{})
	first := c.Add("osaka")
	c.Add("osaka")
	c.Advance(2 * time.Second)
	restore := first.Backup()
	for _, region := range []string{"tokyo", "seoul", "tokyo", "seoul", "osaka", "frankfurt"} {
		c.Add(region)
	}
	if err := c.Settle(time.Minute); err != nil {
		t.Fatal(err)
	}
	c.Put("tokyo-1", "kept", "1")

	restore()
	heal := c.Isolate(first)
	first.Restart()
	c.Advance(20 * time.Second) // it leads a cluster of its own
	heal()

	if err := c.Settle(2 * time.Minute); err != nil {
		t.Fatal(err)
	}
	if a := c.Get("osaka-1", "kept"); a.Outcome.Status != object.Succeeded || string(a.Outcome.Got[0].JSON) != "1" {
		t.Fatalf("the first proxy reads %+v", a.Outcome)
	}
}

// The first proxy's snapshot of the atlas's group is from when it was alone, and only its log says otherwise.
func TestTheFirstProxyKeepsAGoodDiskWhateverItHearsFirst(t *testing.T) {
	c := start(t, sim.Options{Regions: 3, Proxies: 1, Segment: 1 << 20})
	for _, m := range c.Machines() {
		m.Crash()
		m.Restart()
	}
	first := c.MachineOf(1)
	first.Pause() // so that its first round has messages in it
	c.Advance(3 * time.Second)
	first.Resume()
	if err := c.Settle(time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestAnOldDiskOfTheFirstProxyAdmitsNobodyThroughItsNeighbour(t *testing.T) {
	c := sim.New(sim.Options{})
	first, neighbour := c.Add("osaka"), c.Add("osaka")
	c.Advance(2 * time.Second)
	first.Crash()
	first.Restart()
	c.Advance(5 * time.Second)
	var result node.CommandResult
	who := &atlas.JoinRequest{Name: "tokyo-1", Region: "tokyo", Addr: "tokyo-1:1", PublicKey: []byte("key"), Formats: format.ThisBuild()}
	neighbour.Core().Command(atlas.Command{Join: who}, 5*time.Second, func(r node.CommandResult) { result = r })
	c.Advance(6 * time.Second)
	if !strings.Contains(result.Detail, "confirm-disk") {
		t.Fatalf("a join gets %+v", result)
	}
}
