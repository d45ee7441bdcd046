package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

const rushSource = "def buy(objects, turns):\n    for _ in range(turns):\n        pass\n    objects[0].value = 1\n    objects[1].value += 1\n" +
	"def look(objects, turns):\n    for _ in range(turns):\n        pass\n"

// shippedClient does what the shipped clients do. An attempt may take 10 s. After a second of silence it tries the next
// proxy as well, with so many attempts open at most. It waits after a refusal, and gives up after 30 s.
func shippedClient(s *story.Stage, region string, first, attempts int, op *object.Operation, ended func(served bool)) {
	open := make([]bool, attempts)
	var over bool
	var notBefore time.Duration
	end := func(served bool) {
		if !over {
			over = true
			ended(served)
		}
	}
	var try func()
	try = func() {
		if over || s.Now() < notBefore {
			return
		}
		for i := range open {
			if !open[i] {
				open[i], notBefore = true, s.Now()+time.Second
				s.After(time.Second, try)
				s.In(region)[(first+i)%len(s.In(region))].Submit(op, 10*time.Second, func(a node.Answer) {
					open[i] = false
					if a.Outcome.Status == object.Succeeded {
						end(true)
						return
					}
					pause := 50 * time.Millisecond
					if a.Outcome.Status == object.Overloaded {
						pause = max(a.RetryAfter, time.Second)
					}
					notBefore = s.Now() + pause
					s.After(pause, try)
				})
				return
			}
		}
	}
	s.After(30*time.Second, func() { end(false) })
	try()
}

// costlyRush is calls on a new order and one shared stock, from all regions: ten calm seconds, three of rush, and calm again.
type costlyRush struct {
	turns      string // of the procedure's loop; 33,000 are reckoned at 2 ms
	calm, rush int    // calls a second
	attempts   int    // that a client has open at most
	seconds    int
	readOnly   bool
}

// play demands that the calls of the last ten seconds are as prompt as those of the first ten.
func (r costlyRush) play(s *story.Stage) {
	seconds, regions := r.seconds, []string{"osaka", "tokyo", "seoul", "frankfurt", "virginia"}
	stock := s.Create("osaka-2")
	s.Deploy("osaka-2", "m", rushSource)
	waits, failed, n := make([][]time.Duration, seconds/10), make([]int, seconds/10), 0
	for second := range seconds {
		rate := r.calm
		if second >= 10 && second < 13 {
			rate = r.rush
		}
		for range rate {
			n++
			region, due := regions[n%len(regions)], s.Now()
			op := s.Call("m", "buy", []object.Key{object.Key(fmt.Sprintf("order/%d@%s", n, region)), stock}, nil, []byte(r.turns))
			if r.readOnly {
				op = s.Call("m", "look", nil, op.Keys, []byte(r.turns))
			}
			shippedClient(s, region, n, r.attempts, op, func(served bool) {
				if served {
					waits[second/10] = append(waits[second/10], s.Now()-due)
				} else {
					failed[second/10]++
				}
			})
			s.Advance(time.Second / time.Duration(rate))
		}
	}
	s.Advance(31 * time.Second)

	var table strings.Builder
	medians := make([]time.Duration, len(waits))
	for i, served := range waits {
		if slices.Sort(served); len(served) > 0 {
			medians[i] = served[len(served)/2].Round(time.Millisecond)
		}
		fmt.Fprintf(&table, "\ndue from %3d s: %4d served, median %7v; %4d failed", 10*i, len(served), medians[i], failed[i])
	}
	s.T.Log(&table)
	if failed[0] > 0 || medians[0] > time.Second/2 {
		s.T.Fatal("the calm rate is too high to begin with")
	}
	if last := len(waits) - 1; failed[last] > 0 || medians[last] > time.Second {
		s.T.Errorf("in the last ten seconds %d calls failed, and %d were served, after %v", failed[last], len(waits[last]), medians[last])
	}
}

// The holder allows 125 of these calls a second, and is asked for 60. Once they wait for over a second, each is sent to
// three proxies. Its copies run nothing, and so must not use up turns.
func TestCopiesOfCostlyCallsDoNotKeepABacklogAlive(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, costlyRush{turns: "33000", calm: 60, rush: 400, attempts: 3, seconds: 70}.play)
}

// The same rush, from clients that send no copies, is over in seconds. So the rate itself is well within the holder's means.
func TestABacklogOfCostlyCallsWithoutCopiesDrains(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, costlyRush{turns: "33000", calm: 60, rush: 400, attempts: 1, seconds: 40}.play)
}

// These copies have no receipt, so each of them runs.
func TestCopiesOfCostlyCallsThatOnlyReadDoNotKeepABacklogAlive(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, costlyRush{turns: "33000", calm: 60, rush: 400, attempts: 3, seconds: 70, readOnly: true}.play)
}
