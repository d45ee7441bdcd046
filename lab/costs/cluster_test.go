package costs

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	regions, perRegion = 5, 3
	// Time passes in steps, and nothing is under way for longer than horizon.
	step, horizon = 100 * time.Microsecond, 200 * time.Millisecond

	localTrip, syncTime = 400 * time.Microsecond, time.Millisecond
	epoch               = object.Millis(1_800_000_000_000)
)

// cluster is real cores in the cheapest shell that will do: no faults, no checks,
// and disks that keep nothing.
type cluster struct {
	nodes []*member // nodes[i].id is i+1
	now   time.Duration
	gap   time.Duration // the least time between a node's rounds
	// transit has what arrives in each of the coming steps.
	transit [horizon / step]arrivals
	counts
}

type counts struct {
	rounds, messages, packets, bytes, syncs int
}

type member struct {
	core   *node.Node
	id     object.ProxyID
	region int

	inbox        []delivery
	calls        []func()
	wake, rested time.Duration
	busy         time.Duration // real time spent in rounds
}

type arrivals struct {
	deliveries []delivery
	encoded    []byte
}

// delivery is a message, or else the end of a sync.
type delivery struct {
	from, to *member
	message  wire.Message
	synced   uint64
}

func start(b *testing.B) *cluster {
	joinRequest := func(i int) atlas.JoinRequest {
		name := fmt.Sprint("proxy-", i)
		return atlas.JoinRequest{Name: name, Region: workload.RegionName(i % regions), PublicKey: []byte(name)}
	}
	first := atlas.Bootstrap(joinRequest(0), atlas.DefaultSettings(), nil)
	must(b, first.Do(atlas.Command{Deploy: &atlas.Module{Name: shop.Module, Source: shop.PlainSource}}))
	for i := 1; i < regions*perRegion; i++ {
		must(b, first.Do(atlas.Command{Join: new(joinRequest(i))}))
	}
	c := &cluster{}
	for i, p := range first.Proxies {
		core, err := node.New(node.Config{Self: p.ID, Atlas: first, Seed: uint64(i)}, c.clock())
		must(b, err)
		c.nodes = append(c.nodes, &member{core: core, id: p.ID, region: i % regions})
	}
	c.advanceTo(40 * time.Second)
	return c
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func (c *cluster) node(region, position int) *member { return c.nodes[position*regions+region] }

func (c *cluster) clock() node.Clock {
	return node.Clock{Mono: c.now, Wall: epoch + object.Millis(c.now.Milliseconds())}
}

func (c *cluster) after(d time.Duration) *arrivals {
	return &c.transit[int((c.now+d)/step)%len(c.transit)]
}

func (c *cluster) advanceTo(end time.Duration) {
	for ; c.now < end; c.now += step {
		c.deliver(c.after(0))
		for _, n := range c.nodes {
			if c.now >= n.rested && (len(n.inbox)+len(n.calls) > 0 || c.now >= n.wake) {
				c.round(n)
			}
		}
	}
}

func (c *cluster) deliver(due *arrivals) {
	rest := due.encoded
	for _, d := range due.deliveries {
		if d.synced == 0 {
			var err error
			if d.message, rest, err = wire.Decode(rest); err != nil {
				panic(err)
			}
		}
		d.to.inbox = append(d.to.inbox, d)
	}
	due.deliveries = due.deliveries[:0]
	due.encoded = due.encoded[:0]
}

func (c *cluster) round(n *member) {
	began := time.Now()
	n.core.Begin(c.clock())
	for _, d := range n.inbox {
		if d.synced == 0 {
			n.core.Receive(d.from.id, d.message)
		} else {
			n.core.Synced(d.synced)
		}
	}
	for _, call := range n.calls {
		call()
	}
	out := n.core.Finish()
	n.busy += time.Since(began)

	clear(n.inbox)
	clear(n.calls)
	n.inbox = n.inbox[:0]
	n.calls = n.calls[:0]
	n.wake = out.Wake
	n.rested = c.now + c.gap
	c.rounds++
	c.carryOut(n, out)
}

func (c *cluster) carryOut(n *member, out *node.Output) {
	if len(out.Writes) > 0 {
		due := c.after(syncTime)
		due.deliveries = append(due.deliveries, delivery{to: n, synced: out.Serial})
		c.syncs++
	}
	var written [regions * perRegion]bool
	for _, s := range out.Sends {
		to := c.nodes[s.To-1]
		due := c.after(max(world.RTT(n.region, to.region), localTrip) / 2)
		before := len(due.encoded)
		due.deliveries, due.encoded = append(due.deliveries, delivery{from: n, to: to}), wire.Append(due.encoded, s.Message)
		c.messages++
		c.bytes += len(due.encoded) - before
		if !written[s.To-1] {
			written[s.To-1] = true
			c.packets++
		}
	}
}
