package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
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

// slowReceiver counts requests by their paths, and answers none until it is opened.
type slowReceiver struct {
	open chan struct{}

	mu      sync.Mutex
	arrived map[string]int
}

func (r *slowReceiver) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	r.arrived[request.URL.Path]++
	r.mu.Unlock()
	<-r.open
}

func (r *slowReceiver) count(path string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.arrived[path]
}

// With one endpoint, which is the control, every try has a connection at once. With eight, half of them wait for one.
func TestNoMessageLeavesForAURLAfterAnAdminHasStoppedThat(t *testing.T) {
	const messages = 64
	acts := map[string]func(t *testing.T, admin *client.Client, base string){
		"moved": func(t *testing.T, admin *client.Client, base string) {
			_, err := admin.PutEndpoint(within(t), client.Endpoint{Name: "warehouse", URL: base + "/new"})
			check(t, err)
		},
		"removed": func(t *testing.T, admin *client.Client, _ string) {
			check(t, admin.RemoveEndpoint(within(t), "warehouse"))
		},
		"dropped": func(t *testing.T, admin *client.Client, _ string) {
			page, err := admin.ListFollowUps(within(t), client.Pending, "", messages)
			check(t, err)
			if len(page.FollowUps) != messages {
				t.Fatalf("%d messages are listed", len(page.FollowUps))
			}
			for _, f := range page.FollowUps {
				check(t, admin.DropFollowUp(within(t), f.ID, f.Carrier))
			}
		},
	}
	for name, act := range acts {
		for _, endpoints := range []int{1, 8} {
			t.Run(fmt.Sprint(name, "-of-", endpoints), func(t *testing.T) {
				_, admin := smallCluster(t)
				receiver := &slowReceiver{open: make(chan struct{}), arrived: map[string]int{}}
				server := httptest.NewServer(receiver)
				defer server.Close()
				open := sync.OnceFunc(func() { close(receiver.open) })
				defer open()
				for _, name := range []string{"warehouse", "b", "c", "d", "e", "f", "g", "h"}[:endpoints] {
					_, err := admin.PutEndpoint(within(t), client.Endpoint{Name: name, URL: server.URL + "/old"})
					check(t, err)
				}
				_, err := admin.Call(within(t), "mail.send", client.Call{Write: []string{"order@osaka"}, Args: messages})
				check(t, err)
				time.Sleep(2 * time.Second)

				act(t, admin, server.URL)
				time.Sleep(2 * time.Second) // for every proxy to hear of it, and for all that has left to arrive
				before := receiver.count("/old")
				open()
				time.Sleep(3 * time.Second)
				if late := receiver.count("/old") - before; late > 0 {
					t.Errorf("%d of %d messages left for the old URL over 2 s after the admin's answer, and %d for the new one", late, messages, receiver.count("/new"))
				}
			})
		}
	}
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
