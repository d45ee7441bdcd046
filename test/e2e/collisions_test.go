//go:build quiet

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/collide"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// The token may call one ordinary procedure, on keys of its own, and has one call under way at a time.
// Arguments of the same size whose names do not collide are the control.
func TestCallsWithCollidingArgumentsHoldUpNobody(t *testing.T) {
	colliding := collide.Dict(10000)
	ordinary := map[string]int{}
	for i := range 10000 {
		ordinary[fmt.Sprintf("%08d", i)] = 0
	}
	c := startSmall(t, 3, 1)
	honest := c.at("osaka-1")
	token, err := honest.CreateToken(within(t), client.TokenSpec{Name: "partner", Scopes: []string{"call"}, Prefixes: []string{"partner/"}, Procedures: []string{"tally.add"}})
	check(t, err)
	partner := connect(t, client.Config{URLs: []string{c.Process("osaka-1").URL}, Token: token.Secret})
	elections := func() (sum int) {
		for _, match := range regexp.MustCompile(`(?m)^fletch_elections_total\S* (\d+)`).FindAllStringSubmatch(c.metrics(), -1) {
			count, _ := strconv.Atoi(match[1])
			sum += count
		}
		return sum
	}
	for _, round := range []struct {
		name string
		args any
	}{{"ordinary", ordinary}, {"colliding", json.RawMessage(colliding)}} {
		c.settle()
		before := elections()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		var calls sync.WaitGroup
		calls.Go(func() {
			for ctx.Err() == nil {
				_, _ = partner.Call(ctx, "tally.add", client.Call{Write: []string{"partner/1@osaka"}, Args: round.args})
			}
		})
		var waits []time.Duration
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			_, err := honest.Call(within(t), "tally.add", client.Call{Write: []string{"honest@osaka"}})
			check(t, err)
			waits = append(waits, time.Since(began))
		}
		calls.Wait()
		cancel()
		slices.Sort(waits)
		median, after := waits[len(waits)/2], elections()
		t.Logf("beside %s arguments: %d honest calls, median %v, slowest %v; elections went from %d to %d", round.name, len(waits), median, waits[len(waits)-1], before, after)
		if median > 4*procedure.MaxTime || after > before { // no costly call may take over a quarter of that
			t.Errorf("calls with %s arguments have taken the holder from its other clients", round.name)
		}
	}
}
