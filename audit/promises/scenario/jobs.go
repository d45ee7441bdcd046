package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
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

// archiveAmidFaults has three operators move orders to and fro while those are paid. Their commands are killed, in bad weather, and the database crashes.
func archiveAmidFaults(r *Run) {
	const orders = 200
	db := r.startDatabase()
	c := r.start(size(4, 2))
	c.placeOrders(orders)
	c.startLoad(40)
	first := listed[record.State](c, "order/")
	archive := []string{"archive", "order/", "--table", "old", "--url", c.urls(), "--to", db.URL()}
	unarchive := []string{"unarchive", "order/", "--table", "old", "--url", c.urls(), "--from", db.URL()}
	c.demand("JOB-3", "fletch archive", exit(c.Command(c.first(), archive...)), 0, fmt.Sprint(orders, " moved"))
	c.demand("JOB-4", "a payment of an archived order", call(c.first(), "orders.pay", `{"write":["`+orderKey(0)+`"]}`).Answer, 409)
	db.crash()
	c.demand("JOB-3", "fletch unarchive, after a crash just behind the archiving", exit(c.Command(c.first(), unarchive...)), 0, fmt.Sprint(orders, " moved"))
	for _, writesArrive := range []bool{false, true} {
		for _, command := range [][]string{archive, unarchive} {
			c.killAmidWrites(writesArrive, command)
			c.demand("JOB-3", "fletch "+command[0]+", after a kill amid its writes", exit(c.Command(c.first(), command...)), 0)
		}
	}

	var mu sync.Mutex
	var paid, inDoubt [orders]int64
	var stops []func()
	for _, life := range []time.Duration{5 * s, 5 * s, s / 2} { // a command that nothing holds up takes under a second
		stops = append(stops, c.meanwhile(100*time.Millisecond, func() {
			if code, _ := c.CommandFor(rand.N(life), c.first(), rig.Any([][]string{archive, unarchive})...); code < 0 {
				r.Reach("commands of an archive that were killed", 1)
			}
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
		db.crash()
	}
	for range 6 { // with all proxies well, many values are on their way
		r.sleep(s + rand.N(s))
		db.crash()
	}
	load.Each(stops, len(stops), func(stop func()) { stop() })
	c.mustSettle()

	c.Command(c.first(), append(archive, "--replace")...) // a row may be from before a payment, and the cluster's value counts
	c.demand("JOB-3", "fletch unarchive", exit(c.Command(c.first(), unarchive...)), 0, fmt.Sprint(orders, " moved"))
	all := int64(0)
	for n := range orders {
		var o struct {
			order
			Version int64
		}
		reply := c.repeat(rig.Request{Path: objects + orderKey(n)})
		r.need(reply.Final(), "%s cannot be read", orderKey(n))
		right := reply.Status == 200 && reply.Into(&o) && paid[n] <= o.Value.Paid && o.Value.Paid <= paid[n]+inDoubt[n]
		r.Check("JOB-3", right, "%s is %v, after %d payments that were confirmed and %d in doubt", orderKey(n), reply, paid[n], inDoubt[n])
		r.Reach("moves to or from an archive", int(o.Version-first[orderKey(n)].Version-o.Value.Paid))
		all += paid[n]
	}
	r.need(all > 0, "no order was ever back to be paid")
	c.mustFinish()
}

// killAmidWrites runs a command whose writes to the cluster get no answers, and kills it. A kill at a random time seldom comes just then.
func (c *cluster) killAmidWrites(arrive bool, command []string) {
	var writes atomic.Int32
	deaf := c.run.front(c.first(), func(request rig.Request, pass func() rig.Reply) rig.Reply {
		if request.Method != "PUT" {
			return pass()
		}
		if writes.Add(1); arrive {
			pass()
		}
		return rig.Reply{}
	})
	defer deaf.Close()
	command = slices.Clone(command)
	command[slices.Index(command, "--url")+1] = deaf.URL
	c.CommandFor(4*time.Second, c.first(), command...)
	c.run.need(writes.Load() > 0, "fletch %s was killed before any write", command[0])
}

// archiveLimits tries what an archive must leave alone, and the erasure of a row.
func archiveLimits(r *Run) {
	db, c := r.startDatabase(), r.start(size(3, 1))
	c.placeOrders(3)
	c.deploy("timer", "def set(objects, args, ctx):\n    objects[0].value = 1\n    ctx.later(3600, \"orders.pay\", write = [args])\n")
	c.admin("POST", "/v1/call/timer.set", `{"write":["timer"],"args":"`+orderKey(0)+`"}`)
	command := func(on *cluster, args ...string) record.Answer {
		return exit(on.Command(on.first(), append(args, "--table", "old")...))
	}
	c.demand("JOB-5", "fletch archive beside a pending call", command(c, "archive", "order/", "--to", db.URL()), 1, "2 moved", "1 left")
	c.demand("JOB-5", "the key of that call", c.first().Do("GET", objects+orderKey(0), "").Answer, 200, `"paid":0`)

	c.admin("PUT", objects+orderKey(1), `{"paid":7}`)
	c.demand("JOB-5", "fletch unarchive of a key with a newer value", command(c, "unarchive", orderKey(1), "--from", db.URL()), 1, "1 left")
	c.demand("JOB-5", "that key", c.first().Do("GET", objects+orderKey(1), "").Answer, 200, `"paid":7`)
	other := r.startEmpty(size(3, 1))
	c.demand("JOB-5", "fletch unarchive into another cluster", command(other, "unarchive", "order/", "--from", db.URL()), 1, "another cluster")

	c.demand("JOB-6", "fletch erase of an archived key, without its archive", exit(c.Command(c.first(), "erase", orderKey(2))), 1)
	c.demand("JOB-6", "fletch erase --archive", command(c, "erase", orderKey(2), "--archive", db.URL()), 0)
	rows, err := db.Query("SELECT key FROM old WHERE value IS NOT NULL")
	r.must(err)
	r.Check("JOB-6", fmt.Sprint(rows) == "[["+orderKey(1)+"]]", "after the erasure of %s, these rows have values: %v", orderKey(2), rows)
}
