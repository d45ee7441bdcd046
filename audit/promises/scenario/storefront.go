package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const showDoor, showSection, showAccounts = "show/a/door", "show/a/section/all", "show/a/account/"

// boxOffice is a sale of the example storefront. The record's mutex guards the show.
type boxOffice struct {
	*cluster
	show  *record.Show
	login *issuer
}

// storefront has shoppers with two browsers each queue, hold, check out and cancel amid faults, while a careless bank confirms their payments.
func storefront(r *Run) {
	const shoppers, lasts = 60, 35 * time.Second
	c := r.start(size(4, 2))
	o := &boxOffice{cluster: c, login: r.startIssuer(), show: &record.Show{
		FirstHolds: map[string]time.Duration{}, Confirmations: map[string][]record.Payment{}, Deliveries: map[string][]string{}, Refunds: map[string][]string{},
		Accounts: map[string]record.Account{}, Payments: map[string]record.Payment{},
	}}
	o.open()
	ended := make(chan struct{})
	r.cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		c.crowd(2*shoppers, lasts, func(browser int) { o.shop(fmt.Sprint("shopper-", browser/2)) })
	}()
	c.weather(lasts)
	<-ended
	c.mustSettle()
	o.count()
}

func (o *boxOffice) open() {
	o.deployExample("storefront")
	inbox := httptest.NewServer(http.HandlerFunc(o.receive))
	o.run.cleanup(inbox.Close)
	for _, name := range []string{"storefront-bank", "storefront-warehouse"} {
		o.admin("PUT", "/v1/endpoints/"+name, fmt.Sprintf(`{"url":%q}`, inbox.URL))
	}
	o.admin("PUT", "/v1/issuers/login", o.login.spec())
	o.admin("PUT", objects+showDoor, `{"gap_ms":400,"joined":0,"admitted":0,"last_turn":0}`)
	o.admin("PUT", objects+showSection, `{"price":4500,"hold_seconds":3,"rows":{"A":200},"taken":{}}`)
	o.show.Opened = o.Record.Now()
}

func (o *boxOffice) receive(w http.ResponseWriter, request *http.Request) {
	var message struct{ Order, Refund string }
	if json.NewDecoder(request.Body).Decode(&message) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	inbox, about := o.show.Deliveries, message.Order
	if message.Refund != "" {
		inbox, about = o.show.Refunds, message.Refund
	}
	o.Record.Change(func() { inbox[about] = append(inbox[about], request.Header.Get("webhook-id")) })
}

func (o *boxOffice) call(token, procedure string, args map[string]any, write ...string) rig.Reply {
	body := load.JSON(map[string]any{"write": write, "args": args})
	return o.repeat(rig.Request{Method: "POST", Path: "/v1/call/storefront." + procedure, Body: body, Token: token, Alone: token != ""})
}

// shop is one visit of one browser.
func (o *boxOffice) shop(name string) {
	token, account := o.login.sign("first", name, nil), showAccounts+name
	o.call(token, "join", nil, account, showDoor)
	for range 1 + rand.IntN(3) {
		o.Sleep(rand.N(2 * time.Second))
		if o.call(token, "hold", map[string]any{"seat": fmt.Sprint("A", 1+rand.IntN(200))}, account, showSection).Status == 200 {
			o.Record.Change(func() {
				if _, held := o.show.FirstHolds[name]; !held {
					o.show.FirstHolds[name] = o.Record.Now()
				}
			})
		}
	}
	var hers struct{ Value record.Account }
	if o.call(token, "checkout", nil, account).Status != 200 || !o.repeat(rig.Request{Path: objects + account}).Into(&hers) || len(hers.Value.Orders) == 0 {
		return
	}
	order := hers.Value.Orders[len(hers.Value.Orders)-1]
	payment := "payment/" + load.NewID()
	acts := []func(){
		func() { o.pay(account, payment, order.ID, order.Total) },
		func() { o.pay(account, payment, order.ID, order.Total) },
		func() { o.pay(account, payment+"-again", order.ID, order.Total) },
		func() { o.pay(account, payment+"-short", order.ID, order.Total-1) },
		func() { o.call(token, "cancel", map[string]any{"order": order.ID}, account) },
	}
	load.Each(shuffled(acts)[:3], 3, func(act func()) { act() })
}

func (o *boxOffice) pay(account, payment, order string, amount int) {
	var answer struct{ Result record.Payment }
	if reply := o.call("", "confirm", map[string]any{"order": order, "amount": amount}, account, payment); reply.Status == 200 && reply.Into(&answer) {
		o.Record.Change(func() { o.show.Confirmations[payment] = append(o.show.Confirmations[payment], answer.Result) })
	}
}

// rests tells whether all follow-ups have ended, but for the two minutes' timers of orders.
func (o *boxOffice) rests() bool {
	type followUp struct{ Procedure string }
	var page struct {
		FollowUps  []followUp `json:"follow_ups"`
		Next       string
		Unanswered []int
	}
	reply := o.first().Send(rig.Request{Path: "/v1/follow-ups?limit=1000"})
	whole := reply.Status == 200 && reply.Into(&page) && page.Next == "" && len(page.Unanswered) == 0
	return whole && !slices.ContainsFunc(page.FollowUps, func(f followUp) bool { return f.Procedure != "storefront.cancel" })
}

// count notes the objects that the sale has left.
func (o *boxOffice) count() {
	for range 2 { // a listing may miss one that is moving
		o.run.sleep(time.Second)
		o.run.need(o.run.until(recovery, o.rests), "some follow-ups are still pending")
	}
	show := o.show
	for key, account := range listed[struct{ Value record.Account }](o.cluster, showAccounts) {
		show.Accounts[strings.TrimPrefix(key, showAccounts)] = account.Value
	}
	for key, payment := range listed[struct{ Value record.Payment }](o.cluster, "payment/") {
		show.Payments[key] = payment.Value
	}
	type section struct{ Taken map[string]string }
	show.Taken = listed[struct{ Value section }](o.cluster, showSection)[showSection].Value.Taken
	show.Door = listed[struct{ Value record.Door }](o.cluster, showDoor)[showDoor].Value
	var delivered, refunded int
	o.Record.Change(func() {
		show.Ended, o.Record.Show = o.Record.Now(), show
		delivered, refunded = len(show.Deliveries), len(show.Refunds)
	})
	o.run.Logf("%d seats are taken, %d orders delivered and %d payments refunded", len(show.Taken), delivered, refunded)
	o.run.need(delivered > 0 && refunded > 0, "too little was sold")
}
