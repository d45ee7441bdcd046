//go:build slow

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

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
