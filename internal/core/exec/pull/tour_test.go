package pull_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

// Under pull, 40 proxies write three shared objects that start in three regions:
// half of the operations need one of them, and half need all. Times are simulated.
func TestPulledObjectsTourTogetherAndStopWhenNobodyWaits(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const seconds, rate = 12, 400
	c := pulling(t, 10, 4)
	machines := c.Machines()
	shared := []object.Key{"part@osaka", "total@london", "rates@virginia"}
	var waits []time.Duration
	for n := range seconds * rate {
		at, began := machines[n%len(machines)], c.Now()
		values := map[object.Key]string{own(at, n): "1"}
		for _, key := range shared[:1+n/len(machines)%2*2] {
			values[key] = "1"
		}
		at.Submit(c.Write(values), 30*time.Second, func(a node.Answer) {
			if a.Outcome.Status == object.Succeeded {
				waits = append(waits, c.Now()-began)
			}
		})
		c.Advance(time.Second / rate)
	}
	if !c.Until(30*time.Second, func() bool { return len(waits) == seconds*rate }) {
		t.Fatalf("only %d of %d operations succeeded", len(waits), seconds*rate)
	}
	slices.Sort(waits)
	median, longest := waits[len(waits)/2], waits[len(waits)-1]
	t.Logf("p50 %v, longest %v", median, longest)
	if median > 1500*time.Millisecond || longest > 6*time.Second {
		t.Error("a lap takes about 2 s, so the objects did not tour well")
	}

	c.Advance(2 * time.Second)
	before := moves(c)
	c.Advance(10 * time.Second)
	if moves(c) != before {
		t.Errorf("%d moves were made when nobody had waited for 2 s", moves(c)-before)
	}
}

// Every proxy asks for one object, and gives up long before a lap could end.
func TestATourSkipsShelvesThatHaveGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	c := pulling(t, 30, 5)
	for _, at := range c.Machines() {
		at.SetDiskDelay(30 * time.Millisecond)
		at.Submit(c.Write(map[object.Key]string{"shared@osaka": "1"}), time.Second, func(node.Answer) {})
	}
	c.Advance(6 * time.Second)
	before := moves(c)
	c.Advance(10 * time.Second)
	if before < 10 || moves(c) != before {
		t.Errorf("%d moves were made in the first 6 s, and %d when nobody had waited for 5 s", before, moves(c)-before)
	}
}

// A rush on one object leaves a backlog at every proxy. Each operation has a first key
// of its own, and its client turns to another proxy every second.
func TestStarvingOperationsMeetWhereTheyShareAnObject(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	c := pulling(t, 30, 5)
	machines, began, left := c.Machines(), c.Now(), 0
	var try func(op *object.Operation, n int)
	try = func(op *object.Operation, n int) {
		machines[n].Submit(op, time.Second, func(a node.Answer) {
			if a.Outcome.Status == object.Succeeded {
				left--
			} else {
				try(op, (n*7+1)%len(machines))
			}
		})
	}
	for n, at := range machines {
		at.SetDiskDelay(30 * time.Millisecond)
		for i := range 4 {
			left++
			try(c.Write(map[object.Key]string{own(at, 4*n+i): "1", "shared@osaka": "1"}), n)
		}
	}
	if !c.Until(15*time.Second, func() bool { return left == 0 }) {
		t.Errorf("%d operations are left, so they did not share their gatherings", left)
	}
	t.Log("the backlog took", c.Now()-began)
}

// All operations of a backlog need one object, and each a few of many that travel as much.
func TestStarvingOperationsMeetAtTheObjectThatMostOfThemNeed(t *testing.T) {
	expectBacklogToMeet(t, func(random *rand.Rand) map[object.Key]string {
		values := map[object.Key]string{"shared": "1"}
		for range 8 {
			values[object.Key(fmt.Sprint("other/", random.IntN(30)))] = "1"
		}
		return values
	})
}

// Each operation of a backlog needs one or two of four objects, so none is the most needed.
func TestStarvingOperationsMeetThoughNoObjectIsCommonToThem(t *testing.T) {
	expectBacklogToMeet(t, func(random *rand.Rand) map[object.Key]string {
		values := map[object.Key]string{}
		for range 1 + random.IntN(2) {
			values[object.Key(fmt.Sprint("shared/", random.IntN(4)))] = "1"
		}
		return values
	})
}

// expectBacklogToMeet demands that one proxy runs two thirds of a backlog of old writes. That share varies by a
// twentieth with any change of timing, so it is judged over several backlogs.
func expectBacklogToMeet(t *testing.T, draw func(*rand.Rand) map[object.Key]string) {
	const operations, backlogs = 600, 6
	met := 0
	for seed := range uint64(backlogs) {
		met += mostAtOneProxy(t, operations, 1+seed, draw)
	}
	if met < backlogs*operations*2/3 {
		t.Errorf("only %d of %d operations have met", met, backlogs*operations)
	}
}

func mostAtOneProxy(t *testing.T, operations int, seed uint64, draw func(*rand.Rand) map[object.Key]string) int {
	c := pulling(t, 5, 3)
	machines, random := c.Machines(), rand.New(rand.NewPCG(1, seed))
	var backlog []*object.Operation
	for range operations {
		backlog = append(backlog, c.Write(draw(random)))
	}
	c.Advance(exec.StarveAfter)
	ranAt, left := map[object.ProxyID]int{}, operations
	for step := 0; left > 0 && step < 300; step++ {
		due := backlog
		backlog = nil
		for _, op := range due {
			machines[random.IntN(len(machines))].Submit(op, 3*time.Second, func(a node.Answer) {
				if a.Outcome.Status == object.Succeeded {
					ranAt[a.Holder]++
					left--
				} else {
					backlog = append(backlog, op)
				}
			})
		}
		c.Advance(100 * time.Millisecond)
	}
	t.Log("operations by proxy:", ranAt)
	if left > 0 {
		t.Errorf("%d operations are left", left)
	}
	return slices.Max(slices.Collect(maps.Values(ranAt)))
}

func pulling(t *testing.T, regions, proxies int) *sim.Cluster {
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := sim.Start(sim.Options{Regions: regions, Proxies: proxies, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// own makes a key in a machine's region.
func own(at *sim.Machine, n int) object.Key {
	return object.Key(fmt.Sprintf("own/%d@%s", n, at.Region))
}

func moves(c *sim.Cluster) (sum uint64) {
	for _, m := range c.Machines() {
		sum += m.Core().Stats().Moves
	}
	return sum
}
