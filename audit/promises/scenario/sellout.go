package scenario

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const (
	saleBlock, saleCounter, salePrice = "sale/block@osaka", "sale/counter@osaka", "sale/price@osaka"
	// Together they ask for more than the 4,000 a second that make a rush.
	saleReaders, saleBuyers = 600, 400
)

// sellOut is a rush on a block that is restocked again and again, and sells out each time. So a read that is shared
// with an earlier one, or a rejection on old values, would soon be wrong. Its holder is paused, and then killed.
func sellOut(r *Run) {
	c := r.start(size(4, 2))
	c.blameFromNow("RUSH-1")
	for _, key := range []string{saleBlock, saleCounter, salePrice} {
		c.write(key, 1, c.first())
	}
	var over atomic.Bool
	var crowd sync.WaitGroup
	every := func(gap time.Duration, act func()) {
		crowd.Go(func() {
			c.Sleep(rand.N(gap))
			for tick := time.Tick(gap); !over.Load() && c.Ctx.Err() == nil; <-tick {
				act()
			}
		})
	}
	proxies := c.Members()
	near := rig.Without(proxies, c.In("frankfurt")...)
	for i := range saleReaders {
		every(120*time.Millisecond, func() { c.Try(load.Get(saleBlock), near[i%len(near)], 3*s) })
	}
	for i := range saleBuyers {
		every(250*time.Millisecond, c.buyer(i, proxies[i%len(proxies)]))
	}
	every(700*time.Millisecond, func() { c.Insist(load.Put(saleBlock, 20), 10*s) })

	for _, fault := range []func(holder *rig.Proxy){
		func(holder *rig.Proxy) { holder.Pause(); r.sleep(2 * s); holder.Resume() },
		func(holder *rig.Proxy) { rig.Kill(holder); r.sleep(2 * s); c.startAll(holder) },
	} {
		c.awaitEarlyRejections()
		fault(c.holder(saleBlock))
	}
	c.awaitEarlyRejections()
	over.Store(true)
	crowd.Wait()
	c.mustFinish()
}

// buyer returns a function that tries one checkout. Every fourth is sent to two proxies at once,
// and once more a second later, when there may be seats again.
func (c *cluster) buyer(number int, at *rig.Proxy) func() {
	cart := fmt.Sprintf("cart/sale-%d@%s", number, at.Region)
	var repeated *record.Op
	turn := number
	return func() {
		op := load.Call("checkout", 1, []string{cart, saleBlock, saleCounter}, salePrice)
		var copies sync.WaitGroup
		turn++
		if earlier := repeated; turn%4 == 0 {
			repeated = op
			copies.Go(func() { c.Try(op, rig.Any(c.Members()), 3*s) })
			if earlier != nil {
				copies.Go(func() { c.Try(earlier, at, 3*s) })
			}
		}
		c.Try(op, at, 3*s)
		copies.Wait()
	}
}

var earlyRejections = regexp.MustCompile(`(?m)^fletch_early_rejections_total (\d+)$`)

// awaitEarlyRejections waits for a thousand more. Each rests on a shared read.
func (c *cluster) awaitEarlyRejections() {
	count := func() (sum int) {
		for _, p := range c.Awake() {
			if match := earlyRejections.FindStringSubmatch(p.Do("GET", "/metrics", "").Body); match != nil {
				n, _ := strconv.Atoi(match[1])
				sum += n
			}
		}
		return sum
	}
	before := count()
	c.run.need(c.run.until(25*s, func() bool { return count() >= before+1000 }), "too few calls were rejected early: the machine may be too slow for a rush")
}
