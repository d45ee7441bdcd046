package storefront_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/property"
)

const warehouse, bank = "storefront-warehouse", "storefront-bank"

func (c *cluster) rejects(outcome object.Outcome, saying string) {
	c.t.Helper()
	if outcome.Status != object.Rejected || !strings.Contains(outcome.Detail, saying) {
		c.t.Errorf("want a rejection that says %q, and got %v %q", saying, outcome.Status, outcome.Detail)
	}
}

func (c *cluster) expect(what string, got, want any) {
	c.t.Helper()
	if !reflect.DeepEqual(got, want) {
		c.t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestTheDoorAdmitsOneAtATimeAndInTurn(t *testing.T) {
	c := newCluster(t)
	c.rejects(c.hold("ann", front, "A1"), "no such object")
	for _, name := range []string{"ann", "bob", "ann", "cat"} {
		c.must(c.call(name, "join", nil, accountOf(name), door))
	}
	for i, name := range []string{"ann", "bob", "cat"} {
		c.expect("place", c.account(name).Place, i+1)
		c.wait(3*time.Second - time.Millisecond)
		c.rejects(c.hold(name, front, "A1"), "not your turn")
		c.wait(time.Millisecond)
		c.must(c.hold(name, balcony, fmt.Sprint("H", i+1)))
	}
}

func TestAHoldLastsAMinuteWhateverOlderTimersDo(t *testing.T) {
	c := newCluster(t, "ann", "bob")
	c.must(c.hold("ann", front, "A1"))
	c.wait(30 * time.Second)
	c.must(c.call("ann", "release", args{"hold": c.holdID("ann", "A1")}, accountOf("ann"), front))
	c.must(c.hold("ann", front, "A1"))
	c.wait(time.Minute - time.Millisecond)
	c.rejects(c.hold("bob", front, "A1"), "taken")
	c.wait(time.Millisecond)
	c.rejects(c.call("ann", "checkout", nil, accountOf("ann")), "no seats")
	c.must(c.hold("bob", front, "A1"))
}

func TestFourTicketsCountHoldsAndOrders(t *testing.T) {
	c := newCluster(t, "ann")
	c.confirm("1", "ann", c.order("ann", "A1"))
	unpaid := c.order("ann", "A2", "A3")
	c.must(c.hold("ann", balcony, "H1"))
	c.rejects(c.hold("ann", balcony, "H2"), "at most")
	c.must(c.call("ann", "cancel", args{"order": unpaid.ID}, accountOf("ann")))
	c.must(c.hold("ann", balcony, "H2"))
}

func TestEveryWayThatAPaymentEnds(t *testing.T) {
	const prompt, late = 119 * time.Second, 120 * time.Second
	for name, want := range map[string]struct {
		after              time.Duration
		payments           string
		status, seat       string
		delivered, refunds int
	}{
		"in time":             {prompt, "1", "paid", "sold", 1, 0},
		"confirmed twice":     {prompt, "1 1", "paid", "sold", 1, 0},
		"paid twice":          {prompt, "1 2 1 2", "paid", "sold", 1, 1},
		"never":               {prompt, "", "expired", "", 0, 0},
		"late":                {late, "1", "refunded", "", 0, 1},
		"late and then again": {late, "1 1", "refunded", "", 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "ann")
			o := c.order("ann", "A1", "A2")
			c.expect("total", o.Total, 24000)
			c.wait(want.after)
			for payment := range strings.FieldsSeq(want.payments) {
				c.confirm(payment, "ann", o)
			}
			c.wait(time.Hour)
			c.expect("status", c.account("ann").Orders[0].Status, want.status)
			c.expect("seat", c.taken(front)["A2"], want.seat)
			c.expect("deliveries", len(c.sent[warehouse]), want.delivered)
			c.expect("refunds", len(c.sent[bank]), want.refunds)
		})
	}
}

func TestAShopperWithAValidTokenGainsNothingByLying(t *testing.T) {
	c := newCluster(t, "ann", "eve")
	own, anns := accountOf("eve"), accountOf("ann")
	annsOrder, unpaid := c.order("ann", "A1"), c.order("eve", "A2")
	c.must(c.hold("ann", front, "A3"))
	c.must(c.hold("eve", front, "A4"))
	c.objects["show/other/section/front"] = c.objects[front]
	before, pending := maps.Clone(c.objects), len(c.pending)

	for _, attack := range []struct {
		function string
		args     any
		write    []string
		answer   string
	}{
		{"confirm", args{"order": unpaid.ID, "amount": unpaid.Total}, []string{own, "payment/1"}, "no rule"},
		{"admit", nil, []string{own, door}, "no rule"},
		{"mark", args{"seat": "A1", "as": "free"}, []string{front}, "no rule"},
		{"join", nil, []string{own + "@tokyo", door}, "only to"}, // a second account, for four more tickets
		{"join", nil, []string{own + "2", door}, "only to"},
		{"join", nil, []string{"show/other/account/eve", door}, "only to"},
		{"join", nil, []string{"show/other/account/eve", "show/other/door"}, "no such object"},
		{"hold", args{"seat": "A5"}, []string{anns, front}, "only to"},
		{"hold", args{"seat": "A5"}, []string{own, "show/other/section/front"}, "only to"},
		{"hold", args{"seat": "A5"}, []string{own, front + "@tokyo"}, "no such object"},
		{"hold", args{"seat": "A5"}, []string{own, balcony}, "no such seat"}, // at the balcony's price
		{"hold", args{"seat": "A01"}, []string{own, front}, "no such seat"},
		{"hold", args{"seat": []string{"A5", "A6"}}, []string{own, front}, "no such seat"},
		{"hold", args{"seat": "A1"}, []string{own, front}, "taken"},
		{"release", args{"hold": c.holdID("ann", "A3")}, []string{own, front}, "has ended"},
		{"release", args{"hold": c.holdID("ann", "A3")}, []string{anns, front}, "only to"},
		{"release", args{"hold": c.holdID("eve", "A4")}, []string{own, balcony}, "has ended"},
		{"cancel", args{"order": annsOrder.ID}, []string{own}, "not waiting"},
		{"cancel", args{"order": annsOrder.ID}, []string{anns}, "only to"},
		{"checkout", args{"total": 1}, []string{own}, "last order"},
	} {
		c.rejects(c.call("eve", attack.function, attack.args, attack.write...), attack.answer)
	}
	c.expect("the objects are unchanged", reflect.DeepEqual(c.objects, before), true)
	c.expect("follow-ups", len(c.pending), pending)

	rules, eve := c.module.Rules(), &object.User{Subject: "eve"}
	for key, want := range map[string]bool{own: true, front: true, door: true, "show/aurora": true, anns: false, "payment/1": false} {
		c.expect("may read "+key, rules.MayRead(eve, object.Key(key)), want)
	}
	if strings.Contains(string(c.objects[front])+string(c.objects[door]), "ann") {
		t.Error("what everybody may read names a shopper")
	}
}

func TestAShopperGainsNothingByLyingToTheBank(t *testing.T) {
	c := newCluster(t, "eve")
	o := c.order("eve", "A1")
	c.confirm("cheap", "eve", order{ID: o.ID, Total: 1})
	c.confirm("stray", "nobody", o)
	c.must(c.call(service, "confirm", args{"order": o.ID, "amount": o.Total}, front, "payment/odd"))
	c.must(c.call("eve", "cancel", args{"order": o.ID}, accountOf("eve")))
	c.wait(0)

	// She can work out her next order's ID. A payment that was refunded before the order existed must not buy it later.
	next := order{ID: object.NewOpID(c.now, c.calls+3, 0).String(), Total: o.Total}
	c.confirm("early", "eve", next)
	c.expect("her guess", c.order("eve", "A1").ID, next.ID)
	c.confirm("early", "eve", next)
	c.expect("deliveries", len(c.sent[warehouse]), 0)
	c.expect("refunds", len(c.sent[bank]), 4)

	c.confirm("honest", "eve", next)
	c.rejects(c.call("eve", "cancel", args{"order": next.ID}, accountOf("eve")), "not waiting")
}

// A service token's prefixes say which keys it may name, but not in which position.
func TestAServiceTokenCannotPassOneObjectOffAsAnother(t *testing.T) {
	c := newCluster(t, "ann", "bob")
	anns, o := accountOf("ann"), c.order("ann", "A1")
	c.must(c.hold("ann", front, "A2"))
	for _, key := range []string{"show/other/section/front", "scratch/section/front", "show/aurora/copy/front"} {
		c.objects[key] = c.objects[front]
	}
	c.objects["payment/forged"] = c.objects[anns]
	before, pending := maps.Clone(c.objects), len(c.pending)

	payment := args{"order": o.ID, "amount": o.Total}
	for _, attack := range []struct {
		function string
		args     any
		write    []string
		answer   string
	}{
		{"confirm", payment, []string{"payment/1", anns}, "no payment"},             // would return her account
		{"confirm", payment, []string{"payment/1", accountOf("cat")}, "no payment"}, // would keep cat from ever joining
		{"confirm", payment, []string{anns, "show/aurora/account/payment/1"}, "no payment"},
		{"mark", args{"seat": "A1", "as": "free"}, []string{front}, "follow-ups"},
		{"admit", nil, []string{anns, door}, "follow-ups"},
		{"join", nil, []string{"payment/1", door}, "no account"},
		{"join", nil, []string{accountOf("cat"), front}, "no door"},
		{"hold", args{"seat": "A3"}, []string{"payment/forged", front}, "no account"},
		{"hold", args{"seat": "A3"}, []string{anns, "scratch/section/front"}, "no section"},
		{"hold", args{"seat": "A3"}, []string{anns, "show/aurora/copy/front"}, "no section"},
		{"hold", args{"seat": "A3"}, []string{anns, "show/other/section/front"}, "one show"},
		{"release", args{"hold": c.holdID("ann", "A2")}, []string{"payment/forged", front}, "no account"},
		{"checkout", nil, []string{"payment/forged"}, "no account"},
		{"cancel", args{"order": o.ID}, []string{"payment/forged"}, "not waiting"},
	} {
		c.rejects(c.call(service, attack.function, attack.args, attack.write...), attack.answer)
	}
	c.expect("the objects are unchanged", reflect.DeepEqual(c.objects, before), true)
	c.expect("follow-ups", len(c.pending), pending)

	c.must(c.call(service, "confirm", payment, "payment/forged", "payment/1"))
	c.expect("deliveries", len(c.sent[warehouse]), 0)
	c.expect("refunds", len(c.sent[bank]), 1)
}

func TestAHistoryStaysShortAndKeepsWhatWasPaid(t *testing.T) {
	c := newCluster(t, "eve")
	c.confirm("1", "eve", c.order("eve", "A1"))
	for range 50 {
		c.order("eve", "A2")
		c.wait(2 * time.Minute)
	}
	orders := c.account("eve").Orders
	c.expect("orders", len(orders), 20)
	c.expect("the first", orders[0].Status, "paid")
}

func TestAShopperCannotPileUpTimers(t *testing.T) {
	c := newCluster(t, "eve")
	for range 3000 {
		if c.hold("eve", front, "A1").Status == object.Succeeded {
			c.must(c.call("eve", "checkout", nil, accountOf("eve")))
			orders := c.account("eve").Orders
			c.must(c.call("eve", "cancel", args{"order": orders[len(orders)-1].ID}, accountOf("eve")))
		}
		if c.wait(100 * time.Millisecond); len(c.pending) > 100 {
			t.Fatalf("she has %d follow-ups pending", len(c.pending))
		}
	}
	c.wait(time.Minute)
	c.must(c.hold("eve", front, "A1"))
}

// Follow-ups have no order and may be late, so here they run whenever chance picks them.
func TestSeatsAndMoneyAddUpInAnyOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	names := []string{"ann", "bob", "cat"}
	property.Check(t, func(r *property.Rand) {
		c, paid := newCluster(t, names...), map[string]int{}
		for range 150 {
			name, seat := property.Pick(r, names...), fmt.Sprint("A", 1+r.IntN(8))
			orders := append([]order{{}}, c.account(name).Orders...)
			o := orders[max(0, len(orders)-1-r.IntN(2))]
			switch r.IntN(10) {
			case 0, 1, 2:
				c.hold(name, front, seat)
			case 3:
				c.call(name, "release", args{"hold": c.holdID(name, seat)}, accountOf(name), front)
			case 4:
				c.call(name, "checkout", nil, accountOf(name))
			case 5:
				c.call(name, "cancel", args{"order": o.ID}, accountOf(name))
			case 6:
				payment := fmt.Sprint(name, o.ID, r.IntN(2))
				paid[payment] = o.Total
				c.confirm(payment, name, o)
			default:
				if len(c.pending) > 0 {
					i := r.IntN(len(c.pending))
					c.now = max(c.now, c.pending[i].Due())
					c.runPending(i)
				}
			}
			c.claimedSeats(names)
		}
		c.wait(time.Hour)
		c.checkBooks(c.claimedSeats(names), paid)
	})
}

// claimedSeats demands that no seat is two people's or is free on the map, and that nobody has over four.
func (c *cluster) claimedSeats(names []string) (seats []string) {
	for _, name := range names {
		var own []ticket
		a := c.account(name)
		for _, held := range a.Holds {
			own = append(own, held.Ticket)
		}
		for _, o := range a.Orders {
			if o.Status == "unpaid" || o.Status == "paid" {
				own = append(own, o.Tickets...)
			}
		}
		for _, t := range own {
			if len(own) > 4 || slices.Contains(seats, t.Seat) || c.taken(front)[t.Seat] == "" {
				c.t.Fatalf("%s has %v, others have %v, and the map shows %v", name, own, seats, c.taken(front))
			}
			seats = append(seats, t.Seat)
		}
	}
	return seats
}

// checkBooks demands that the seats sold are those delivered, and that the money kept is their price.
func (c *cluster) checkBooks(sold []string, paid map[string]int) {
	kept, want, delivered := 0, map[string]string{}, map[string]string{}
	for _, amount := range paid {
		kept += amount
	}
	for _, text := range slices.Concat(c.sent[bank], c.sent[warehouse]) {
		var message struct {
			Amount  int
			Tickets []ticket
		}
		_ = json.Unmarshal([]byte(text), &message)
		kept -= message.Amount
		for _, t := range message.Tickets {
			delivered[t.Seat] += "sold"
		}
	}
	for _, seat := range sold {
		want[seat] = "sold"
	}
	c.expect("the map", c.taken(front), want)
	c.expect("delivered", delivered, want)
	c.expect("money kept", kept, 12000*len(sold))
}
