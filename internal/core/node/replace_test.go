package node_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

func TestANewProxyAdoptsTheShelfOfOneThatHasGone(t *testing.T) {
	for name, goAway := range map[string]func(*sim.Cluster, *sim.Machine){
		"left": func(c *sim.Cluster, m *sim.Machine) { c.Command("tokyo-1", atlas.Command{Leave: []string{m.Name}}) },
		"dead": func(_ *sim.Cluster, m *sim.Machine) { m.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, sim.Options{Regions: 4, Proxies: 3})
			old := c.Machine("osaka-2")
			shelf := c.Atlas().Proxy(old.ID()).Shelf
			c.Put(old.Name, "cart@osaka", "1")
			c.Advance(3 * time.Second) // until the parcel that brought it is forgotten
			c.Watch(func(from, to *sim.Machine, m wire.Message) bool {
				if _, is := m.(*wire.Parcel); is {
					t.Errorf("%s sent a parcel to %s", from, to)
				}
				return true
			})
			goAway(c, old)
			c.Advance(15 * time.Second)
			fresh := c.Add("osaka")
			if err := c.Settle(30 * time.Second); err != nil {
				t.Fatal(err)
			}
			if got := c.Get("seoul-1", "cart@osaka"); got.Holder != fresh.ID() || c.Atlas().Proxy(fresh.ID()).Shelf != shelf {
				t.Errorf("the cart is at %s, and shelf %d at %s", c.MachineOf(got.Holder), shelf, c.MachineOf(c.Atlas().Shelf(shelf).Home))
			}
		})
	}
}

func TestAShelfThatNobodyAdoptsRetires(t *testing.T) {
	settings := atlas.DefaultSettings()
	settings.RetireAfter = 15 * time.Second
	c := start(t, sim.Options{Regions: 4, Proxies: 3, Settings: settings})
	shelfOf := func(name string) object.ShelfID { return c.Atlas().Proxy(c.Machine(name).ID()).Shelf }
	waiting, unwanted := shelfOf("osaka-2"), shelfOf("seoul-2")
	c.Command("tokyo-1", atlas.Command{Leave: []string{"osaka-2"}})
	c.Command("tokyo-1", atlas.Command{Leave: []string{"seoul-2"}, Retire: true})
	c.Add("tokyo")
	c.Advance(10 * time.Second)
	if a := c.Atlas(); a.Shelf(waiting).State != atlas.Open || a.Shelf(unwanted).State != atlas.Retired {
		t.Fatalf("the shelves are %v and %v", a.Shelf(waiting).State, a.Shelf(unwanted).State)
	}
	c.Advance(settings.RetireAfter)
	if state := c.Atlas().Shelf(waiting).State; state != atlas.Retired {
		t.Errorf("the shelf that waited is %v", state)
	}
}

func TestAProxyThatMissedADeltaCatchesUpWithoutAWholeAtlas(t *testing.T) {
	c := start(t, sim.Options{Regions: 6, Proxies: 3})
	late, deaf := c.Machine("osaka-2"), true
	c.Watch(func(from, to *sim.Machine, m wire.Message) bool {
		if _, whole := m.(*atlas.Atlas); whole {
			t.Errorf("%s sent the whole atlas to %s", from, to)
		}
		_, update := m.(atlas.Update)
		return !update || to != late || !deaf
	})
	add := func(name string) {
		c.Machine("tokyo-1").Command(atlas.Command{AddToken: &atlas.Token{Name: name}}, time.Second, func(node.CommandResult) {})
		c.Advance(time.Second)
	}
	add("missed")
	deaf = false
	add("next")
	if tokens := late.SavedAtlas().Tokens; len(tokens) != 2 {
		t.Errorf("it has %v", tokens)
	}
}
