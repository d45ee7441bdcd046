package e2e

import (
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestErasingACartStrandsNoSeat(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	check(t, c.Deploy(within(t), "seats", `
def hold(objects, seconds, ctx):
    cart, block = objects
    cart.value, block.value = "one seat", "held"
    ctx.later(seconds, "seats.expire", write = [cart.key, block.key])

def expire(objects, args):
    cart, block = objects
    block.value = cart.value and "free" or reject("no such cart")

def reserve(objects, seconds, ctx):
    cart, block = objects
    cart.value, block.value = "one seat", "held"
    ctx.later(seconds, "seats.release", write = [block.key], read = [cart.key])

def release(objects, args):
    expire([objects[1], objects[0]], args)
`))
	admin := c.admin()
	admin.types("call seats.hold -w cart/1 -w block/1 --args 5", 0, "")
	admin.types("erase cart/1", 0, "deleted")
	admin.types("get block/1", 0, "free")
	admin.types("get cart/1", 1, "")

	admin.types("call seats.reserve -w cart/3 -w block/3 --args 5", 0, "") // its timer only reads the cart
	admin.types("erase cart/3", 0, "deleted")
	admin.types("get block/3", 0, "free")

	admin.types("put customer/2 1", 0, "")
	admin.types("call seats.hold -w cart/2 -w block/2 --args 86400", 0, "")
	admin.types("erase customer/2 cart/2", 1, "a call of seats.expire on cart/2 is due at")
	admin.types("get customer/2", 0, "1")
	admin.types("delete cart/2", 0, "")
	admin.types("erase customer/2 cart/2", 0, "deleted")
}

func TestACartIsNotErasedWhileItsFailedTimerMayBeRetried(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	check(t, c.Deploy(within(t), "seats", `
def hold(objects, args, ctx):
    objects[0].value = "one seat"
    ctx.later(0, "seats.expire", write = [objects[0].key])

def expire(objects, args):
    fail("a mistake")
`))
	admin := c.admin()
	admin.types("put customer/1 1", 0, "")
	admin.types("call seats.hold -w cart/1", 0, "")
	admin.types("erase customer/1 cart/1", 1, "a call of seats.expire on cart/1 has failed") // it waits until then
	admin.types("get cart/1", 0, "one seat")
	admin.types("get customer/1", 0, "1")
	admin.types("follow-ups drop --all --state failed", 0, "")
	admin.types("erase customer/1 cart/1", 0, "deleted")
}
