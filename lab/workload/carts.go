package workload

import (
	"math/rand/v2"
	"time"
)

// carts knows which of a region's carts are fresh: without holds, and without an
// operation under way. Cart i has proxy i mod len(fresh) as its usual one.
type carts struct {
	uses  []int32   // by cart: holds, and operations under way
	fresh [][]int32 // by proxy: the carts without uses, in any order
	place []int32   // by fresh cart: its position in fresh
	// inSale is set, by cart in use, if a sale drew it when it was fresh.
	inSale []bool
}

func newCarts(n, proxies int) *carts {
	c := &carts{uses: make([]int32, n), fresh: make([][]int32, proxies), place: make([]int32, n), inSale: make([]bool, n)}
	for cart := range int32(n) {
		c.shelve(cart)
	}
	return c
}

func (c *carts) proxyOf(cart int32) int { return int(cart) % len(c.fresh) }

func (c *carts) shelve(cart int32) {
	list := &c.fresh[c.proxyOf(cart)]
	c.place[cart] = int32(len(*list))
	c.inSale[cart] = false
	*list = append(*list, cart)
}

func (c *carts) use(cart int32) {
	c.uses[cart]++
	if c.uses[cart] > 1 {
		return
	}
	list := &c.fresh[c.proxyOf(cart)]
	last := (*list)[len(*list)-1]
	(*list)[c.place[cart]] = last
	c.place[last] = c.place[cart]
	*list = (*list)[:len(*list)-1]
}

func (c *carts) release(cart int32) {
	c.uses[cart]--
	if c.uses[cart] == 0 {
		c.shelve(cart)
	}
}

func (c *carts) count(proxy int) int { return (len(c.uses) - proxy + len(c.fresh) - 1) / len(c.fresh) }

// any draws evenly from a proxy's carts, and uses the cart.
func (c *carts) any(r *rand.Rand, proxy int) int32 {
	cart := c.peek(r, proxy)
	c.use(cart)
	return cart
}

func (c *carts) peek(r *rand.Rand, proxy int) int32 {
	return int32(r.IntN(c.count(proxy))*len(c.fresh) + proxy)
}

// saleReserve is the share of a proxy's carts that sales leave fresh, so that
// an overloaded sale cannot make the other shoppers share its stuck carts.
const saleReserve = 0.25

// drawFresh uses one of a proxy's fresh carts. If none is left for it, it shares a
// cart that is in use: the load must not ease off just because earlier operations are stuck.
func (c *carts) drawFresh(r *rand.Rand, proxy int, forSale bool) (cart int32, crowded bool) {
	list := c.fresh[proxy]
	crowded = len(list) == 0 || forSale && float64(len(list)) <= saleReserve*float64(c.count(proxy))
	if crowded {
		cart = c.share(r, proxy, forSale)
	} else {
		cart = list[r.IntN(len(list))]
		c.inSale[cart] = forSale
	}
	c.use(cart)
	return cart, crowded
}

// share finds a cart that is in use, by the same kind of traffic unless that has
// next to none. A sale that took other shoppers' carts along would make those wait for it.
func (c *carts) share(r *rand.Rand, proxy int, forSale bool) int32 {
	const choosy = 64
	for tries := 0; ; tries++ {
		if cart := c.peek(r, proxy); c.uses[cart] > 0 && (c.inSale[cart] == forSale || tries > choosy) {
			return cart
		}
	}
}

// claim is some seats of one block, set aside for a cart.
type claim struct {
	cart         int32
	event, block int
}

// hold is a claim that has been granted.
type hold struct {
	claim
	since time.Duration
	lasts time.Duration // 0 for ever
}

// forgotten reports whether its shopper will no longer come back for it. Where there are more holds than
// checkouts, the oldest would otherwise always be about to expire, and every checkout would race its timer.
func (h hold) forgotten(now time.Duration) bool {
	return h.lasts > 0 && now-h.since > max(h.lasts/4, 2*thinking)
}

// queue is first in, first out.
type queue[T any] []T

func (q *queue[T]) push(v T) { *q = append(*q, v) }

func (q *queue[T]) pop() T {
	v := (*q)[0]
	*q = (*q)[1:]
	return v
}
