package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

func (c *cluster) awaitWarning(cause string, refusing bool) {
	c.t.Helper()
	eventually(c.t, func() error {
		status, err := c.at("seoul-1").Status(within(c.t))
		if err == nil && !slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return w.Cause == cause && w.Refusing == refusing }) {
			err = fmt.Errorf("no warning of %s among %+v", cause, status.Warnings)
		}
		return err
	})
}

func TestTheStatusTellsOfLateAndFailedFollowUps(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	api := c.at("osaka-1")
	_, err := api.Deploy(within(t), "orders", `
def place(objects, args, ctx):
    objects[0].value = 1
    ctx.send("nobody", "placed")
    ctx.later(0, "orders.split", write=[objects[0].key])

def split(objects, args):
    return objects[0].value // 0
`)
	check(t, err)
	_, err = api.Call(within(t), "orders.place", client.Call{Write: []string{"order@osaka"}})
	check(t, err)
	c.awaitWarning("follow_ups_failed", false)
	c.awaitWarning("follow_ups_late", false)
	c.admin().types("status", 0, "Follow-ups are late: 1.")
}

func TestTheStatusTellsOfFullMemoryAfterTheLastRefusal(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Args: []string{"--memory", "512MiB"}})
	api := c.at("osaka-1")
	stored := 0
	fill := func(bytes int) {
		value := json.RawMessage(`"` + strings.Repeat("x", bytes) + `"`)
		for refused := false; !refused; {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err := api.Put(ctx, fmt.Sprintf("filler/%d@osaka", stored), value)
			cancel()
			refused = err != nil && strings.Contains(err.Error(), "short of memory")
			stored++
		}
	}
	fill(200_000)
	c.awaitWarning("memory", false)
	// Logs count as memory too, and shrink. So the first refusal may be followed by room.
	eventually(t, func() error {
		fill(3_800)
		for {
			status, err := api.Status(within(t))
			switch {
			case err != nil:
				return err
			case len(status.Refusals) > 0:
				time.Sleep(500 * time.Millisecond)
			case len(status.Warnings) == 0 || !status.Warnings[0].Refusing:
				return fmt.Errorf("after the last refusal the warnings are %+v", status.Warnings)
			default:
				return nil
			}
		}
	})
	c.admin().types("status", 1, "refuse new objects")
}
