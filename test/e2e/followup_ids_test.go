package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const ticketSource = `
def hold(objects, args, ctx):
    objects[0].value = {"paid": 0, "expired": 0}
    return ctx.later(2, "ticket.expire", write = [objects[0].key])

def pay(objects, args):
    objects[0].value["paid"] += 1
    return "paid"

def expire(objects, args):
    objects[0].value["expired"] += 1
    return "expired"
`

// A shop names a hold by the ID that ctx.later returned, and pays for it under that ID. "own-id" is the control.
func TestAWriteUnderTheIDOfAPendingCallKeepsItsOutcome(t *testing.T) {
	for _, name := range []string{"own-id", "its-id"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Dir: t.TempDir()})
			shop, cart := c.at("osaka-1"), client.Call{Write: []string{"cart@osaka"}}
			_, err := shop.Deploy(within(t), "ticket", ticketSource)
			check(t, err)
			held, err := shop.Call(within(t), "ticket.hold", cart)
			check(t, err)
			timer, id := held.FollowUps[0].ID, client.NewID()
			if name == "its-id" {
				id = timer
			}
			if _, err := shop.Call(within(t), "ticket.pay", cart, client.WithID(id)); client.OutcomeOf(err) == client.Refused {
				return // that would be right too
			}
			if told, err := shop.FollowUpOutcome(within(t), timer, "cart@osaka"); err == nil && string(told.Result) != `"expired"` {
				t.Errorf("a call that is pending is said to have run, with the result %s", told.Result)
			}
			eventually(t, func() error {
				if o, err := shop.Get(within(t), "cart@osaka"); err != nil || string(o.Value) != `{"paid":1,"expired":1}` {
					return fmt.Errorf("the cart is %s: %w", o.Value, err)
				}
				return nil
			})
			time.Sleep(time.Second)
			if again, err := shop.Call(within(t), "ticket.pay", cart, client.WithID(id)); err != nil || string(again.Result) != `"paid"` {
				t.Errorf("the repeat of a payment that took effect got %s: %v", again.Result, err)
			}
			if told, err := shop.FollowUpOutcome(within(t), timer, "cart@osaka"); err != nil || string(told.Result) != `"expired"` {
				t.Errorf("the call's outcome is told as %s: %v", told.Result, err)
			}
		})
	}
}
