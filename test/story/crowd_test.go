package story_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// event is on sale in Osaka, with as many blocks as one checkout can name.
type event struct {
	*story.Stage
	blocks   []object.Key
	accounts object.Caller
}

// account is a user with a cart, or a service token that fills one.
type account struct {
	caller object.Caller
	user   *object.User
	cart   object.Key
	behind object.Millis // her clock
}

// onSevenRegions adds London, without which a commit in Frankfurt is too slow to draw an event there.
func onSevenRegions(t *testing.T, play func(s *story.Stage)) {
	t.Parallel()
	play(story.Sized(t, 7, 2))
}

func openEvent(s *story.Stage, seats int) *event {
	e := &event{Stage: s}
	s.Deploy("osaka-1", shop.Module, shop.PlainSource)
	values := map[object.Key]string{shopCounter: string(shop.NewCounter(0)), shopPrices: string(shop.NewPrices(0))}
	for i := range object.MaxKeys - 3 {
		e.blocks = append(e.blocks, object.Key(fmt.Sprintf("event/0/block/%d@osaka", i)))
		values[e.blocks[i]] = string(shop.NewBlock(0, i, seats))
	}
	s.Succeeded(s.Do("osaka-2", s.Write(values)))
	return e
}

// users opens some carts in a region.
func (e *event) users(region string, count int) (users []account) {
	var opened []*story.Pending
	for i := range count {
		e.accounts++
		name := fmt.Sprint("user-", e.accounts)
		users = append(users, account{caller: e.accounts, user: &object.User{Subject: name}, cart: object.Key("cart/" + name + "@" + region)})
		opened = append(opened, e.Submit(proxyOf(region, i), e.WriteOp(users[i].cart, string(shop.NewCart()))))
	}
	e.Finish(opened...)
	return users
}

func proxyOf(region string, turn int) string { return fmt.Sprintf("%s-%d", region, 1+turn%2) }

// checkout buys some seats of each block outright. The shop rejects a checkout of none.
func (e *event) checkout(at string, a account, seats int, blocks ...object.Key) *story.Pending {
	write := slices.Concat([]object.Key{a.cart}, blocks, []object.Key{shopCounter})
	op := e.Call(shop.Module, "checkout", write, []object.Key{shopPrices}, json.RawMessage(fmt.Sprintf(`{"seats":%d}`, seats)))
	op.ID = object.NewOpID(op.ID.Time()-a.behind, 0, binary.BigEndian.Uint64(op.ID[8:]))
	op.Caller, op.User = a.caller, a.user
	return e.Submit(at, op)
}

// sell has a region's buyers take turns at 200 checkouts a second. Beside them, something else happens 80 times a second.
func (e *event) sell(d time.Duration, region string, buyers []account, beside func(turn int)) {
	for turn := range int(d / (5 * time.Millisecond)) {
		e.checkout(proxyOf(region, turn), buyers[turn%len(buyers)], 1, e.blocks[turn%len(e.blocks)])
		if beside != nil && turn%5 < 2 {
			beside(turn)
		}
		e.Advance(5 * time.Millisecond)
	}
}

// region is where the event's counter is.
func (e *event) region() string {
	return e.MachineOf(e.Succeeded(e.Get("osaka-1", shopCounter)).Holder).Region
}

// departures watches for parcels that take some part of the event out of Osaka, if only as a loan.
func (e *event) departures() *story.Tap[*wire.Parcel] {
	keys := append([]object.Key{shopCounter, shopPrices}, e.blocks...)
	return story.Watch(e.Stage, func(l story.Sent[*wire.Parcel]) bool {
		return l.To.Region != "osaka" && slices.ContainsFunc(keys, func(key object.Key) bool { return story.Carries(key)(l) })
	})
}

func TestAnEventStaysWithItsBuyersWhateverBotsSend(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	rejected := func(e *event, at string, bot account) { e.checkout(at, bot, 0, e.blocks...) }
	for name, attack := range map[string]struct {
		bots, seats int
		act         func(e *event, at string, bot account)
	}{
		"one is rejected":              {1, 2000, rejected},
		"a crowd is rejected":          {160, 2000, rejected},
		"the buyers are rejected too":  {160, 30, rejected},
		"one buys from all the blocks": {1, 2000, func(e *event, at string, bot account) { e.checkout(at, bot, 1, e.blocks...) }},
		"one sends from three regions": {1, 2000, func(e *event, at string, bot account) {
			for _, at := range []string{at, "virginia-2", "seoul-1"} {
				rejected(e, at, bot)
			}
		}},
		"one backdates her IDs": {1, 2000, func(e *event, at string, bot account) {
			bot.behind = 6000
			rejected(e, at, bot)
		}},
		"one reads, and now and then calls": {1, 2000, func(e *event, at string, bot account) {
			for _, key := range []object.Key{bot.cart, bot.cart, bot.cart, shopPrices, e.blocks[0]} {
				e.Machine(at).ReadAs(bot.caller, key, time.Second, func(node.Answer) {})
			}
			if e.Now()%time.Second < 25*time.Millisecond {
				rejected(e, at, bot)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onSevenRegions(t, func(s *story.Stage) {
				e := openEvent(s, attack.seats)
				buyers, bots := e.users("osaka", 400), e.users("frankfurt", attack.bots)
				e.sell(2*time.Second, "osaka", buyers, nil)
				left, sent := e.departures(), 0
				e.sell(8*time.Second, "osaka", buyers, func(int) {
					attack.act(e, proxyOf("frankfurt", sent), bots[sent%len(bots)])
					sent++
				})
				if left.Any() {
					t.Errorf("%d parcels took the event abroad, and its counter is in %s", len(left.Seen), e.region())
				}
			})
		})
	}
}

func TestAnEventFollowsManyUsersOrOneServiceToken(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, caller := range []string{"users", "a service token"} {
		t.Run(caller, func(t *testing.T) {
			onSevenRegions(t, func(s *story.Stage) {
				e := openEvent(s, 2000)
				local, far := e.users("osaka", 40), e.users("frankfurt", 400)
				if caller != "users" {
					for i := range far {
						far[i].caller, far[i].user = 1, nil
					}
				}
				e.sell(time.Second, "osaka", local, nil)
				e.sell(5*time.Second, "frankfurt", far, func(turn int) {
					if turn%20 == 0 {
						e.checkout("osaka-1", local[turn/20%len(local)], 1, e.blocks[turn/20%len(e.blocks)])
					}
				})
				if region := e.region(); region != "frankfurt" {
					t.Errorf("the event is in %s", region)
				}
			})
		})
	}
}

const till = `
allow_call("pay", write = ["cart/{sub}@*"])

def pay(objects, args):
    return "x" * args["receipt"]
`

// pay leaves a receipt of some size with a user's cart.
func (e *event) pay(a account, args string) *object.Operation {
	op := e.Call("till", "pay", []object.Key{a.cart}, nil, json.RawMessage(args))
	op.Caller, op.User = a.caller, a.user
	return op
}

func TestThoseWhoHoldMostReceiptsGiveWayFirst(t *testing.T) {
	const small, large, life = `{"receipt":100}`, `{"receipt":400}`, 20 * time.Second
	story.Run(t, func(s *story.Stage) {
		e := &event{Stage: s}
		s.Deploy("osaka-1", "till", till)
		bots, regular, full := e.users("osaka", 40), e.users("osaka", 1)[0], s.Machine("osaka-1")
		s.Advance(time.Second)
		full.SetMemory(full.Core().Stats().Memory + 6<<20)
		first := e.pay(bots[0], large)
		s.Succeeded(s.Do("osaka-1", first))

		refused := 0
		for turn, end := 0, s.Now()+life*3/4; s.Now() < end; turn++ {
			for _, bot := range bots {
				full.Submit(e.pay(bot, large), time.Second, func(a node.Answer) {
					if a.Outcome.Detail == budget.Refusal {
						refused++
					}
				})
			}
			s.Advance(25 * time.Millisecond)
			if turn%4 == 0 {
				s.Succeeded(s.Do("osaka-1", e.pay(regular, small)))
				e.users("osaka", 1) // a newcomer gets her cart
			}
		}
		if refused == 0 {
			t.Fatal("memory was never short")
		}
		s.Succeeded(s.Do("osaka-1", first)) // a retry still gets its outcome

		s.Advance(2 * life)
		fillTo(s, full, 75)
		s.Succeeded(s.Do("osaka-1", e.pay(bots[0], large))) // she holds nothing any more
	}, story.ReceiptsFor(life))
}

func TestAFailedCallLeavesASmallReceipt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		e := &event{Stage: s}
		s.Deploy("osaka-1", "till", till)
		outcome := s.Do("osaka-1", e.pay(e.users("osaka", 1)[0], "{}")).Outcome
		if encoded, _ := outcome.MarshalMsg(nil); !outcome.Error || len(encoded) > 40 {
			t.Errorf("the receipt keeps %d bytes, with %q", len(encoded), outcome.Detail)
		}
	})
}
