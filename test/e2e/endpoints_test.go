package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const mailSource = `
def send(objects, args, ctx):
    objects[0].value = "sent"
    for n in range(args):
        ctx.send("warehouse", n)
`

func smallCluster(t *testing.T) (*cluster, *client.Client) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Dir: t.TempDir()})
	admin := c.at("osaka-1")
	_, err := admin.Deploy(within(t), "mail", mailSource)
	check(t, err)
	return c, admin
}

// Ten minutes, in seconds, are the control.
func TestAMessageWaitsAsLongAsItsEndpointAsks(t *testing.T) {
	for name, c := range map[string]struct {
		wait   time.Duration
		header func(time.Duration) string
	}{
		"ten-minutes": {10 * time.Minute, func(d time.Duration) string { return fmt.Sprint(d.Seconds()) }},
		"four-hours":  {4 * time.Hour, func(d time.Duration) string { return fmt.Sprint(d.Seconds()) }},
		"a-date":      {10 * time.Minute, func(d time.Duration) string { return time.Now().Add(d).UTC().Format(http.TimeFormat) }},
	} {
		t.Run(name, func(t *testing.T) {
			_, admin := smallCluster(t)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Retry-After", c.header(c.wait))
				w.WriteHeader(http.StatusServiceUnavailable)
			}))
			defer server.Close()
			_, err := admin.PutEndpoint(within(t), client.Endpoint{Name: "warehouse", URL: server.URL})
			check(t, err)
			_, err = admin.Call(within(t), "mail.send", client.Call{Write: []string{"order"}, Args: 1})
			check(t, err)
			var wait time.Duration
			eventually(t, func() error {
				page, err := admin.ListFollowUps(within(t), client.Pending, "", 1)
				if err != nil || len(page.FollowUps) == 0 || page.FollowUps[0].Tries == 0 {
					return fmt.Errorf("the message has not been tried: %v", err)
				}
				wait = time.Until(page.FollowUps[0].RetryAt)
				return nil
			})
			if wait < c.wait-time.Minute {
				t.Errorf("the endpoint asked for %v, and the next try is in %v", c.wait, wait.Round(time.Second))
			}
		})
	}
}
