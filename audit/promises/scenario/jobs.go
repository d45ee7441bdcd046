package scenario

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

const ordersSource = `
def pay(objects, args):
    if objects[0].key == args:
        reject("not this one")
    objects[0].value["paid"] += 1
`

type order struct{ Value struct{ Paid int64 } }

func orderKey(n int) string { return fmt.Sprintf("order/%04d", n) }

func (c *cluster) placeOrders(count int) {
	c.deploy("orders", ordersSource)
	var failed atomic.Int64
	load.Each(rand.Perm(count), 64, func(n int) {
		if c.repeat(rig.Request{Method: "PUT", Path: objects + orderKey(n), Body: `{"paid":0}`}).Status != 200 {
			failed.Add(1)
		}
	})
	c.run.need(failed.Load() == 0, "%d orders could not be written", failed.Load())
}

// eachAmidFaults kills a job again and again in bad weather, and then lets it end. One of its calls is rejected.
func eachAmidFaults(r *Run) {
	const orders, rejected = 2000, 1900
	c := r.start(size(4, 2))
	c.placeOrders(orders)
	job := []string{"each", "order/", "orders.pay", "--args", load.JSON(orderKey(rejected)), "--url", c.urls()}
	var kills int
	stop := c.meanwhile(100*time.Millisecond, func() {
		code, said := c.CommandFor(2*s+rand.N(2*s), c.first(), append(job, "--rate", "100")...)
		r.Tally.Check("JOB-2", code != 0, "a job that has done a part of its work ends with 0: %s", said)
		kills++
	})
	c.weather(15 * time.Second)
	stop()
	c.mustSettle()
	done := 0
	for _, o := range listed[order](c, "order/") {
		done += int(o.Value.Paid)
	}
	r.need(0 < done && done < rejected, "%d runs that were killed have made %d calls", kills, done)

	for range 2 { // the second has nothing left to do
		c.demand("JOB-2", "a job with one call that was rejected", exit(c.Command(c.first(), job...)), 2, "1 rejected", "0 unknown")
	}
	after := listed[order](c, "order/")
	for n := range orders {
		paid := after[orderKey(n)].Value.Paid
		r.Check("JOB-1", paid == 1 && n != rejected || paid == 0 && n == rejected, "%s has been called %d times", orderKey(n), paid)
	}
}

// archiveAmidFaults has two operators move orders to and fro while those are paid. Their commands are killed, in bad weather, and the database crashes.
func archiveAmidFaults(r *Run) {
	const orders = 200
	db, err := rig.NewPostgres(r.Postgres)
	r.cleanup(db.Close)
	r.must(err)
	startDatabase := func() {
		r.must(db.Start())
		r.need(r.until(patience, db.Ready), "PostgreSQL does not start")
	}
	startDatabase()
	c := r.start(size(4, 2))
	c.placeOrders(orders)
	archive := []string{"archive", "order/", "--table", "old", "--url", c.urls(), "--to", db.URL()}
	unarchive := []string{"unarchive", "order/", "--table", "old", "--url", c.urls(), "--from", db.URL()}
	c.demand("JOB-3", "fletch archive", exit(c.Command(c.first(), archive...)), 0, fmt.Sprint(orders, " moved"))
	c.demand("JOB-4", "a payment of an archived order", call(c.first(), "orders.pay", `{"write":["`+orderKey(0)+`"]}`).Answer, 409)

	var mu sync.Mutex
	var paid, inDoubt [orders]int64
	var stops []func()
	for range 2 {
		stops = append(stops, c.meanwhile(100*time.Millisecond, func() {
			c.CommandFor(rand.N(5*s), c.first(), rig.Any([][]string{archive, unarchive})...)
		}))
	}
	for range 8 {
		stops = append(stops, c.meanwhile(20*time.Millisecond, func() {
			n := rand.IntN(orders)
			reply := c.repeat(rig.Request{Method: "POST", Path: "/v1/call/orders.pay", Body: `{"write":["` + orderKey(n) + `"]}`})
			mu.Lock()
			defer mu.Unlock()
			if reply.Status == 200 {
				paid[n]++
			} else if !reply.Final() {
				inDoubt[n]++
			}
		}))
	}
	for range 4 {
		c.weather(6 * time.Second)
		db.Crash()
		startDatabase()
	}
	load.Each(stops, len(stops), func(stop func()) { stop() })
	c.mustSettle()

	c.Command(c.first(), append(archive, "--replace")...) // a row may be from before a payment, and the cluster's value counts
	c.demand("JOB-3", "fletch unarchive", exit(c.Command(c.first(), unarchive...)), 0, fmt.Sprint(orders, " moved"))
	after, all := listed[order](c, "order/"), int64(0)
	for n := range orders {
		o, found := after[orderKey(n)]
		r.Check("JOB-3", found && paid[n] <= o.Value.Paid && o.Value.Paid <= paid[n]+inDoubt[n], "%s has %d payments, of %d that were confirmed and %d in doubt", orderKey(n), o.Value.Paid, paid[n], inDoubt[n])
		all += paid[n]
	}
	r.need(all > 0, "no order was ever back to be paid")
}
