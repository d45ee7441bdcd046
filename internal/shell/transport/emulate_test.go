package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
)

func TestRelayedMessageIsDelayedOnce(t *testing.T) {
	c := planCluster(t, repeat(2, "osaka", "sao-paulo")...)
	c.emulate = true
	c.run()
	from, relay, to := c.node(1), c.node(3), c.node(4)
	if took := c.reach(from, to, 1); took < 125*time.Millisecond-early {
		t.Errorf("it took only %v", took)
	}
	relay.mu.Lock()
	defer relay.mu.Unlock()
	if relay.counts.Relayed == 0 || relay.sender.output.lag(relay.table.peer(to.id)) != 0 {
		t.Error("the second hop was not taken, or is delayed too")
	}
}

func TestSlowDelaysAndKeepsOrderWhenItEnds(t *testing.T) {
	c := planCluster(t, "a", "a")
	c.emulate = true
	c.run()
	from, to := c.node(1), c.node(2)
	_ = from.Slow(80 * time.Millisecond)
	began := time.Now()
	from.tell(to, 1)
	_ = from.Slow(0)
	from.tell(to, 2)
	eventually(t, "both arrive", func() bool { return len(to.from(from)) == 2 })
	if took := time.Since(began); took < 80*time.Millisecond-early || to.from(from)[0].Index != 1 {
		t.Errorf("message %d came first, after %v", to.from(from)[0].Index, took)
	}
}

func TestIsolationHoldsBothWaysThroughRelaysAndHeals(t *testing.T) {
	for name, other := range map[string]int{"a neighbour": 1, "a relay": 2, "behind a relay": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := planCluster(t, "a", "a", "b", "b")
			c.emulate = true
			c.run()
			one, other := c.node(1), c.nodes[other]
			_ = one.Isolate(only(other))
			// Long enough for the link to be bypassed, given up and dialed anew.
			for end := time.Now().Add(pingBusyAfter + deadAfter + 2*upkeepEvery); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				one.tell(other, 1)
				other.tell(one, 1)
			}
			other.Send(one.id, &replica.Message{Snapshot: &replica.Snapshot{}})
			for _, n := range c.nodes[1:] {
				if n != other {
					c.reach(one, n, 2)
					c.reach(n, one, 2)
				}
			}
			eventually(t, "the snapshot is given up", func() bool {
				other.mu.Lock()
				defer other.mu.Unlock()
				return other.table.peer(one.id).bulk == nil
			})
			if crossed := len(one.from(other)) + len(other.from(one)); crossed > 0 {
				t.Errorf("%d messages crossed the cut", crossed)
			}
			_ = one.Isolate(nil)
			t.Log("healed in", c.reach(one, other, 3), c.reach(other, one, 3))
		})
	}
}

func TestProductionHasNoSwitchesAndNoDelays(t *testing.T) {
	n := planCluster(t, "osaka", "sao-paulo").run().node(1)
	if !errors.Is(n.Slow(time.Second), ErrNotEmulated) || !errors.Is(n.Isolate(everybody), ErrNotEmulated) {
		t.Error("a switch was accepted")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if lag := n.sender.output.lag(n.table.peer(2)); lag != 0 {
		t.Errorf("messages are delayed by %v", lag)
	}
}

func TestOnlyBytesThatLeaveTheRegionAreCounted(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b").run()
	from := c.node(1)
	for _, to := range []*node{c.node(2), c.node(4)} {
		from.Send(to.id, &replica.Message{Index: 1, Context: make([]byte, 100_000)})
		from.Flush()
		eventually(t, "it arrives", func() bool { return to.has(from, 1) })
	}
	if sent, relayed := from.Stats().WANBytes, c.node(3).Stats().WANBytes; sent < 100_000 || sent > 110_000 || relayed > 10_000 {
		t.Errorf("the origin counted %d bytes and the relay %d", sent, relayed)
	}
}
