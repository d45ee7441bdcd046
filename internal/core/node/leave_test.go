package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// Of six proxies, each group has five. In those that lack the one that dies, it is
// planned to take the leaving proxy's place before anybody has missed it.
func TestALeaveDoesNotWaitForEverForADeadSuccessor(t *testing.T) {
	settings := atlas.DefaultSettings()
	settings.ReplaceAfter, settings.RetireAfter = 4*time.Second, 15*time.Second
	for _, dead := range []string{"osaka-1", "osaka-2", "seoul-1", "seoul-2"} {
		c := start(t, sim.Options{Regions: 3, Proxies: 2, Settings: settings})
		transfer := c.Machine("tokyo-2")
		c.Machine(dead).Crash()
		c.Command("tokyo-1", atlas.Command{Leave: []string{transfer.Name}})
		if !c.Until(time.Minute, func() bool { return c.Atlas().Proxy(transfer.ID()).State == atlas.Removed }) {
			t.Errorf("with %s dead, %s is still needed", dead, transfer)
		}
	}
}

// A group of three that loses a disk does not survive a restart, so a leave must
// rather wait for a proxy that is only away.
func TestALeaveShrinksNoGroupForAProxyThatMayComeBack(t *testing.T) {
	settings := atlas.DefaultSettings()
	settings.ReplaceAfter, settings.RetireAfter = 4*time.Second, time.Minute
	c := start(t, sim.Options{Regions: 3, Proxies: 2, Settings: settings})
	transfer, away := c.Machine("tokyo-2"), c.Machine("seoul-2")
	away.Crash()
	c.Advance(8 * time.Second)
	c.Command("tokyo-1", atlas.Command{Leave: []string{transfer.Name}})
	if c.Until(20*time.Second, func() bool {
		return len(c.Atlas().Voters) < 5 || slices.ContainsFunc(c.Atlas().Shelves, func(s atlas.Shelf) bool { return len(s.Voters) == 3 })
	}) {
		t.Fatal("a group has shrunk to three")
	}
	away.Restart()
	if !c.Until(time.Minute, func() bool { return c.Atlas().Proxy(transfer.ID()).State == atlas.Removed }) {
		t.Errorf("%s is still needed", transfer)
	}
}

// Four voters of five, with two of them in one region, would not outlast the loss of that region.
func TestGroupsShrinkToThreeOnceThereIsNoHopeOfFive(t *testing.T) {
	settings := atlas.DefaultSettings()
	settings.ReplaceAfter = 4 * time.Second
	settings.RetireAfter = 15 * time.Second
	c := start(t, sim.Options{Regions: 3, Proxies: 2, Settings: settings})
	c.Put("osaka-1", "a@osaka", "1")
	for _, name := range []string{"tokyo-2", "seoul-2"} {
		c.Machine(name).Crash()
		c.Advance(30 * time.Second)
	}
	c.Machine("osaka-1").Crash()
	c.Machine("osaka-2").Crash()
	if a := c.Put("tokyo-1", "a@osaka", "2"); a.Outcome.Status != object.Succeeded {
		t.Errorf("without Osaka, a write got %+v", a.Outcome)
	}
}

func TestAParcelFollowsAShelfThatHasJustBeenHandedOver(t *testing.T) {
	c := start(t, sim.Options{Regions: 5, Proxies: 2})
	giver, taker := c.Machine("frankfurt-1"), c.Machine("osaka-2")
	c.Put(giver.Name, "light", "1")
	c.Put(taker.Name, "heavy", "1")
	c.Get(giver.Name, "heavy")
	c.Advance(3 * time.Second)

	var parcel *wire.Parcel
	c.Watch(func(from, _ *sim.Machine, m wire.Message) bool {
		offer, offered := m.(*wire.Parcel)
		if offered && from == giver {
			parcel = offer
		}
		return !offered || from != giver
	})
	ran := false
	giver.Submit(c.Write(map[object.Key]string{"light": "2", "heavy": "2"}), time.Minute, func(a node.Answer) { ran = a.Outcome.Status.Ran() })
	c.Until(time.Second, func() bool { return parcel != nil })
	taker.Core().StepAside()
	c.Until(time.Second, func() bool { return taker.Core().Stats().Shelves == 0 })
	c.Inject(giver, taker, parcel)
	if !c.Until(20*time.Second, func() bool { return ran }) {
		t.Error("the only copy of the parcel that got through was dropped")
	}
}

// The request has too many objects to bring along, and finds the busy one on a shelf
// that has just learned that it retires.
func TestABusyObjectGoesToTheSuccessorAndNotToAVisitor(t *testing.T) {
	c := start(t, sim.Options{Regions: 5, Proxies: 3})
	visitor, transfer := c.Machine("frankfurt-1"), c.Machine("osaka-2")
	values := map[object.Key]string{"a@frankfurt": "1", "b@frankfurt": "1"}
	visitor.Submit(c.Write(values), time.Second, func(node.Answer) {})
	for range 50 {
		c.Put(transfer.Name, "busy@osaka", "1")
	}
	var opRequest wire.Message
	var sender *sim.Machine
	shelf, told := c.Atlas().Proxy(transfer.ID()).Shelf, false
	retiring := func(s atlas.Shelf) bool { return s.ID == shelf && s.State == atlas.Retiring }
	c.Watch(func(from, to *sim.Machine, m wire.Message) bool {
		if _, is := m.(*wire.OpRequest); is && to == transfer && !told {
			opRequest, sender = m, from
			return false
		}
		if d, is := m.(*atlas.Delta); is && to == transfer && !told && slices.ContainsFunc(d.Changes.Shelves, retiring) {
			told = true
			c.Inject(from, to, m)
			c.Inject(sender, to, opRequest)
		}
		return true
	})
	values["busy@osaka"] = "2"
	var holder *sim.Machine
	visitor.Submit(c.Write(values), time.Minute, func(a node.Answer) { holder = c.MachineOf(a.Holder) })
	c.Until(time.Second, func() bool { return opRequest != nil })
	c.Command("tokyo-1", atlas.Command{Leave: []string{transfer.Name}, Retire: true})
	if !c.Until(time.Minute, func() bool { return holder != nil }) || holder.Region != transfer.Region {
		t.Errorf("the operation ran at %v", holder)
	}
}

// A read follows an object to a shelf that was sealed before the parcel came. It is never retried.
func TestAReadFindsAnObjectThatASealedShelfHasDeclined(t *testing.T) {
	c := start(t, sim.Options{Regions: 5, Proxies: 3})
	giver, transfer := c.Machine("frankfurt-1"), c.Machine("virginia-2")
	c.Put(giver.Name, "light@frankfurt", "1")
	c.Put(transfer.Name, "heavy@virginia", "1")
	c.Advance(3 * time.Second)
	c.Get(giver.Name, "heavy@virginia")

	parcels := false
	c.Watch(func(from, _ *sim.Machine, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Parcel, *wire.CourierBatch:
			return parcels || from != giver
		case *wire.OpRequest, *atlas.Report: // without reports, the shelf cannot finish retiring
			return false
		case *wire.Read:
			return !m.Route.Retry
		}
		return true
	})
	giver.Submit(c.Write(map[object.Key]string{"light@frankfurt": "2", "heavy@virginia": "2"}), 200*time.Millisecond, func(node.Answer) {})
	c.Command("tokyo-1", atlas.Command{Leave: []string{transfer.Name}, Retire: true})
	c.Advance(time.Second)
	var read object.Outcome
	c.Machine("seoul-2").Read("light@frankfurt", 5*time.Second, func(a node.Answer) { read = a.Outcome })
	c.Advance(500 * time.Millisecond)
	early := read.Got
	parcels = true
	c.Advance(3 * time.Second)
	if early != nil || read.Got == nil {
		t.Errorf("the read got %v while the parcel was held up, and %v in the end", early, read.Got)
	}
}

func TestAStoppingProxySaysSoInEveryRefusal(t *testing.T) {
	c := start(t, sim.Options{Regions: 3, Proxies: 1})
	n := c.Machine("osaka-1").Core()
	n.StepAside()
	var stopping []bool
	answered := func(a node.Answer) { stopping = append(stopping, a.RetryAtOnce) }
	n.Submit(c.Write(map[object.Key]string{"a": "1"}), time.Second, answered)
	n.Read("a", node.Reader{}, time.Second, answered)
	n.Where("a", time.Second, func(l node.Location) { stopping = append(stopping, l.RetryAtOnce) })
	n.List(node.Query{Limit: 1}, time.Second, func(p node.Page) { stopping = append(stopping, p.RetryAtOnce) })
	if !slices.Equal(stopping, []bool{true, true, true, true}) {
		t.Errorf("a write, a read, a where and a listing were marked %v", stopping)
	}
}
