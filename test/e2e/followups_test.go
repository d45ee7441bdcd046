package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const ordersSource = `
def order(objects, args, ctx):
    objects[0].value = "ordered"
    ctx.send("warehouse", args)
    ctx.later(1, "books.count", write=["orders"])
`

// warehouse turns every message away once, and then takes it.
type warehouse struct {
	mu       sync.Mutex
	verifier *standardwebhooks.Webhook
	seen     map[string]bool // by ID
	taken    map[string]int  // the orders, by ID
}

func (w *warehouse) ServeHTTP(answer http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	body, _ := io.ReadAll(r.Body)
	id, order := r.Header.Get("Webhook-Id"), 0
	switch {
	case w.verifier.Verify(body, r.Header) != nil || json.Unmarshal(body, &order) != nil:
		answer.WriteHeader(http.StatusGone)
	case !w.seen[id]:
		w.seen[id] = true
		answer.WriteHeader(http.StatusServiceUnavailable)
	default:
		w.taken[id] = order
	}
}

func TestOrdersReachTheWarehouseAndTheBooksThoughTheirHolderDies(t *testing.T) {
	t.Parallel()
	const orders = 20
	c := start(t, dev.Options{Regions: 3, Proxies: 3, NoDelays: true})
	victim, survivor := c.Processes()[0], c.Processes()[8]
	admin := c.terminal(survivor.Name, c.Token)
	admin.env = admin.env[:2] // without a certificate authority
	w := &warehouse{seen: map[string]bool{}, taken: map[string]int{}}
	server := httptest.NewServer(w)
	defer server.Close()
	var err error
	w.verifier, err = standardwebhooks.NewWebhook(admin.types("endpoint set warehouse "+server.URL, 0, "whsec_"))
	check(t, err)
	admin.types("endpoint list", 0, server.URL)
	_, err = c.at(survivor.Name).Deploy(within(t), "shop", ordersSource)
	check(t, err)
	_, err = c.at(survivor.Name).Deploy(within(t), "books", "def count(objects, args):\n    objects[0].value += 1")
	check(t, err)

	sent := map[string]int{}
	for n := range orders {
		made, err := c.at(victim.Name).Call(within(t), "shop.order", client.Call{Write: []string{fmt.Sprint("order/", n)}, Args: n})
		check(t, err)
		sent[made.FollowUps[0].ID] = n
	}
	victim.Kill()
	counted := func(pending, failed int) func() error {
		return func() error {
			page, err := c.at(survivor.Name).ListFollowUps(within(t), client.Failed, "", 0)
			if page.Pending != pending || page.Failed != failed || len(page.Unanswered) > 0 {
				return errors.Join(err, fmt.Errorf("the counts are %+v", page))
			}
			return err
		}
	}
	eventually(t, counted(0, orders)) // None cannot be added to
	w.mu.Lock()
	if fmt.Sprint(w.taken) != fmt.Sprint(sent) {
		t.Errorf("the warehouse has %v, and the shop has sent %v", w.taken, sent)
	}
	w.mu.Unlock()

	admin.types("follow-ups count", 0, "0 pending, of which 0 late; 20 failed")
	var failed []client.FollowUp
	check(t, json.Unmarshal([]byte(admin.types("follow-ups list --state failed --limit 1 --json", 0, "books.star:2")), &failed))
	admin.types("follow-ups drop "+failed[0].ID, 0, "1 dropped")
	admin.types("put orders 0", 0, "version")
	admin.types("follow-ups retry --all --for warehouse", 0, "0 retried")
	admin.types("follow-ups retry --all --for books.count", 0, "19 retried")
	eventually(t, func() error {
		books, err := c.at(survivor.Name).Get(within(t), "orders")
		if string(books.Value) != "19" {
			return errors.Join(err, fmt.Errorf("the books have %s orders", books.Value))
		}
		return counted(0, 0)()
	})
	expect(t, c.at(survivor.Name), "orders", "19")
	admin.types("endpoint remove warehouse", 0, "removed")

	_, err = c.at(survivor.Name).Call(within(t), "shop.order", client.Call{Write: []string{"unwanted"}, Args: 0})
	check(t, err)
	admin.types("follow-ups drop --all --state pending --for warehouse", 0, "1 dropped")
	eventually(t, counted(0, 0))
}
