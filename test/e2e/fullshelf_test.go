//go:build quiet

package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev"
)

// Each reminder tells two systems, and ends. So the backlog shrinks with every one that may run.
const remindersSource = `
def order(objects, args, ctx):
    objects[0].value = 0
    for _ in range(args["times"]):
        ctx.later(max(args["at"] - ctx.now, 0) / 1000, "reminders.remind", write=[objects[0].key])

def remind(objects, args, ctx):
    objects[0].value += 1
    ctx.send("customers", "mail")
    ctx.send("customers", "text")
`

// It fills a shelf to its real limit, which takes about 3 GiB and four minutes, and must be done before the calls are due.
func TestAShelfThatIsFullOfFollowUpsWorksThemOff(t *testing.T) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	api := c.at("osaka-1")
	customers := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer customers.Close()
	_, err := api.PutEndpoint(within(t), client.Endpoint{Name: "customers", URL: customers.URL})
	check(t, err)
	_, err = api.Deploy(within(t), "reminders", remindersSource)
	check(t, err)

	const key = "reminded@osaka"
	due := time.Now().Add(3 * time.Minute) // orders are costly calls, and get a quarter of the holder's time
	filling, cancel := context.WithDeadline(t.Context(), due)
	defer cancel()
	order := func(times int) error {
		_, err := api.Call(filling, "reminders.order", client.Call{Write: []string{key}, Args: map[string]int64{"at": due.UnixMilli(), "times": int64(times)}})
		return err
	}
	var orders errgroup.Group
	orders.SetLimit(4)
	for left := followup.MaxOnShelf; left > 0; left -= object.MaxFollowUps {
		orders.Go(func() error { return order(min(left, object.MaxFollowUps)) })
	}
	err = orders.Wait()
	if time.Now().After(due) { // and calls that have run may have taken the orders' room
		t.Fatal("this machine is too slow to fill the shelf before the calls are due")
	}
	check(t, err)
	c.awaitWarning("follow_ups_full", true)

	// From here on there are no clients and no faults, and the endpoint takes every message.
	time.Sleep(time.Until(due) + 30*time.Second)
	reminded, err := api.Get(within(t), key)
	check(t, err)
	if string(reminded.Value) == "0" {
		t.Errorf("30 s after their time no call has run: %s\nand a new order gets: %s", c.admin().types("follow-ups count", 0, ""),
			send(t, c.Token, http.MethodPost, c.Process("osaka-1").URL+"/v1/call/reminders.order", `{"write":["`+key+`"],"args":{"at":0,"times":1}}`).Detail)
	}
}
