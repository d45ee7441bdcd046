package storefront_test

import (
	"cmp"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

const (
	door    = "show/aurora/door"
	front   = "show/aurora/section/front"
	balcony = "show/aurora/section/balcony"
	// service stands for a service token, where a shopper's name would be.
	service = ""
)

func accountOf(name string) string { return "show/aurora/account/" + name }

type (
	args    = map[string]any
	account struct {
		Place    int
		Admitted bool
		Holds    map[string]struct{ Ticket ticket }
		Orders   []order
	}
	order struct {
		ID, Status string
		Total      int
		Tickets    []ticket
	}
	ticket struct{ Section, Seat string }
)

// cluster runs the real procedures under their real rules, on objects in a map and by a clock that the test moves.
type cluster struct {
	t       *testing.T
	module  *procedure.Module
	objects map[string]json.RawMessage
	now     object.Millis
	calls   uint64
	pending []*object.FollowUp
	sent    map[string][]string // messages, by endpoint
}

// newCluster has the show on sale, and these shoppers past the door.
func newCluster(t *testing.T, shoppers ...string) *cluster {
	module, err := procedure.Compile(storefront.Module, storefront.Source)
	c := &cluster{t: t, module: module, now: 1_800_000_000_000, sent: map[string][]string{}}
	if err = cmp.Or(err, json.Unmarshal(storefront.Show, &c.objects)); err != nil {
		t.Fatal(err)
	}
	for _, name := range shoppers {
		c.must(c.call(name, "join", nil, accountOf(name), door))
	}
	c.wait(time.Duration(len(shoppers)) * 3 * time.Second)
	return c
}

func (c *cluster) call(shopper, function string, arguments any, write ...string) object.Outcome {
	c.calls++
	encoded, _ := json.Marshal(arguments)
	op := &object.Operation{
		ID: object.NewOpID(c.now, c.calls, 0), Writes: uint8(len(write)),
		Call: &object.Call{Module: storefront.Module, Function: function, Args: encoded},
	}
	for _, key := range write {
		op.Keys = append(op.Keys, object.Key(key))
	}
	if shopper != service {
		op.User = &object.User{Subject: shopper}
	}
	return c.run(object.Context{Now: c.now}, op)
}

func (c *cluster) run(ctx object.Context, op *object.Operation) object.Outcome {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		if value := c.objects[string(key)]; value != nil {
			values[i] = object.Value{Version: 1, JSON: value}
		}
	}
	effects := c.module.RunIn(ctx, op, values)
	for _, put := range effects.Puts {
		c.objects[string(op.Keys[put.Key])] = put.Value
	}
	for _, f := range effects.Outcome.FollowUps {
		if f.Message != nil {
			c.sent[f.Message.Endpoint] = append(c.sent[f.Message.Endpoint], string(f.Message.Value))
		} else {
			c.pending = append(c.pending, f)
		}
	}
	return effects.Outcome
}

// wait lets time pass, and runs all that falls due.
func (c *cluster) wait(d time.Duration) {
	c.now += object.Millis(d.Milliseconds())
	for {
		i := slices.IndexFunc(c.pending, func(f *object.FollowUp) bool { return f.Due() <= c.now })
		if i < 0 {
			return
		}
		c.runPending(i)
	}
}

func (c *cluster) runPending(i int) {
	f := c.pending[i]
	c.pending = slices.Delete(c.pending, i, i+1)
	if outcome := c.run(f.Context(c.now), f.Operation()); outcome.Error {
		c.t.Fatalf("the follow-up %s has failed: %s", f.Call.Function, outcome.Detail)
	}
}

func (c *cluster) must(outcome object.Outcome) {
	c.t.Helper()
	if outcome.Status != object.Succeeded {
		c.t.Fatal(outcome.Detail)
	}
}

func (c *cluster) account(name string) (a account) {
	_ = json.Unmarshal(c.objects[accountOf(name)], &a)
	return a
}

func (c *cluster) taken(section string) map[string]string {
	var value struct{ Taken map[string]string }
	_ = json.Unmarshal(c.objects[section], &value)
	return value.Taken
}

func (c *cluster) hold(name, section, seat string) object.Outcome {
	return c.call(name, "hold", args{"seat": seat}, accountOf(name), section)
}

// holdID returns the ID of her hold on a seat, or "".
func (c *cluster) holdID(name, seat string) string {
	for id, held := range c.account(name).Holds {
		if held.Ticket.Seat == seat {
			return id
		}
	}
	return ""
}

// order holds seats at the front, and checks out.
func (c *cluster) order(name string, seats ...string) order {
	c.t.Helper()
	for _, seat := range seats {
		c.must(c.hold(name, front, seat))
	}
	c.must(c.call(name, "checkout", nil, accountOf(name)))
	orders := c.account(name).Orders
	return orders[len(orders)-1]
}

func (c *cluster) confirm(payment, name string, o order) {
	c.t.Helper()
	c.must(c.call(service, "confirm", args{"order": o.ID, "amount": o.Total}, accountOf(name), "payment/"+payment))
}
