package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

func TestOneSlowClockInASmallIslandRefusesNoGoodID(t *testing.T) {
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 2})
	if err != nil {
		t.Fatal(err)
	}
	c.Machine("osaka-1").SetWallError(-time.Hour)
	island := append(c.In("osaka"), c.In("tokyo")...)
	c.Isolate(island...)
	c.Advance(4 * time.Second)
	answers := 0
	for _, m := range island {
		m.Submit(c.Write(map[object.Key]string{"k@osaka": "1"}), time.Second, func(a node.Answer) {
			answers++
			if a.Outcome.Status == object.Invalid {
				t.Errorf("%s: %s", m, a.Outcome.Detail)
			}
		})
	}
	c.Advance(3 * time.Second)
	if answers != len(island) {
		t.Errorf("%d of %d operations ended", answers, len(island))
	}
}

func TestLateMessagesMakeNoGoodIDInvalid(t *testing.T) {
	c := start(t, sim.Options{Regions: 3})
	victim := c.Machine("osaka-2")
	var late []func()
	stop := c.Watch(func(from, to *sim.Machine, m wire.Message) bool {
		if _, raft := m.(*replica.Message); raft && to == victim && from.Region != "osaka" {
			late = append(late, func() { c.Inject(from, to, m) })
		}
		return true
	})
	c.Advance(time.Second)
	stop()
	c.Advance(70 * time.Second)
	victim.Crash()
	victim.Restart() // and so knows the time only from messages
	c.Advance(10 * time.Second)
	c.Cut(slices.Concat(c.In("tokyo"), c.In("seoul")), []*sim.Machine{victim})
	c.Advance(200 * time.Millisecond)
	for _, deliver := range late {
		deliver()
	}
	c.Advance(100 * time.Millisecond)
	op := c.Write(map[object.Key]string{"k@osaka": "1"})
	op.ID = object.NewOpID(c.Wall()+10_000, 1, 2)
	if outcome := c.Do(victim.Name, op).Outcome; outcome.Status == object.Invalid {
		t.Error(outcome.Detail)
	}
}

// The proxy's groups have told it their times only in messages that were 70 s on the way.
func TestAProxyThatHasHeardOnlyLateMessagesCallsNoGoodIDInvalid(t *testing.T) {
	c := start(t, sim.Options{Regions: 3})
	victim := c.Machine("osaka-2")
	var late []func()
	stop := c.Watch(func(from, to *sim.Machine, m wire.Message) bool {
		if _, raft := m.(*replica.Message); raft && to == victim {
			late = append(late, func() { c.Inject(from, to, m) })
		}
		return true
	})
	c.Advance(time.Second)
	stop()
	c.Advance(70 * time.Second)
	victim.Crash()
	c.Watch(func(_, to *sim.Machine, m wire.Message) bool {
		_, raft := m.(*replica.Message)
		return !raft || to != victim
	})
	victim.Restart()
	c.Advance(time.Second)
	for _, deliver := range late {
		deliver()
	}
	c.Advance(200 * time.Millisecond)
	op := c.Write(map[object.Key]string{"k@osaka": "1"})
	op.ID = object.NewOpID(c.Wall()+50_000, 1, 2)
	if outcome := c.Do(victim.Name, op).Outcome; !strings.Contains(outcome.Detail, "too few clocks") {
		t.Errorf("the answer is %v: %s", outcome.Status, outcome.Detail)
	}
}

// The heartbeats that waited through the pause tell an old time, by which expired tokens would be valid.
func TestMessagesThatWaitedThroughAPauseDoNotPutTheTimeBack(t *testing.T) {
	c := start(t, sim.Options{})
	m := c.Machine("virginia-1")
	m.Pause()
	heal := c.Isolate(m)
	c.Advance(10 * time.Second)
	heal()
	m.Resume()
	for range 100 {
		c.Advance(50 * time.Millisecond)
		if lag := c.Wall() - m.Core().Stats().Wall; lag > 2000 && m.Freshness() == node.CaughtUp {
			t.Fatalf("tokens are judged by a time that lags by %d ms", lag)
		}
	}
}
