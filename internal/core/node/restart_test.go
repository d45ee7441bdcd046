package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

func TestAnOldDiskServesNothingByItsOldAtlas(t *testing.T) {
	for _, name := range []string{"osaka-2", "tokyo-1", "tokyo-2", "frankfurt-1", "virginia-2"} {
		c, err := sim.Start(sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		m := c.Machine(name)
		restore := m.Backup()
		c.Deploy("seoul-1", "late", "def ping(objects, args):\n    return 1\n")
		restore()
		m.SetSendDelay(200 * time.Millisecond) // so that it hears others well before they hear it
		m.Restart()
		ran := false
		for range 2000 {
			m.Submit(c.Call("late", "ping", nil, []object.Key{"k"}, nil), time.Second, func(a node.Answer) {
				ran = ran || a.Outcome.Status == object.Succeeded
				if a.Outcome.Status == object.NoProcedure {
					t.Fatalf("%s denies a procedure that was deployed", name)
				}
			})
			c.Advance(time.Millisecond)
		}
		if !ran {
			t.Errorf("%s never ran it", name)
		}
	}
}

func TestAProxyThatIsCatchingUpAlsoTellsOfTooFewRegions(t *testing.T) {
	few := atlas.Bootstrap(atlas.JoinRequest{Name: "osaka-1", Region: "osaka"}, atlas.DefaultSettings(), nil)
	other := few.Proxies[0]
	other.ID, other.Name, other.State = 2, "osaka-2", atlas.Up
	few.Proxies = append(few.Proxies, other)
	n, err := node.New(node.Config{Self: 2, Atlas: few}, node.Clock{})
	if err != nil {
		t.Fatal(err)
	}
	if why := n.Stats().Reason; !strings.Contains(why, "catching up") || !strings.Contains(why, "regions") {
		t.Errorf("it is not ready because %q", why)
	}
}
