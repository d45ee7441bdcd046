package story_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/guest"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const expirySource = `
def hold(objects, args, ctx):
    ctx.later(1, "holds.expire", write=[objects[0].key, args])

def expire(objects, args, ctx):
    objects[1].value += 1
`

// swamped is a block whose holder has many operations on it.
type swamped struct {
	*story.Stage
	block, cart object.Key
	crowdAt     string
	over        bool
	largeCarts  bool // too large for a guest
}

// runSwamped plays a story both with guests and with visits.
func runSwamped(t *testing.T, play func(s *swamped)) {
	t.Helper()
	t.Parallel()
	t.Run("guests", func(t *testing.T) { runSwampedAt(t, format.Newest, play) })
	t.Run("visits", func(t *testing.T) { runSwampedAt(t, wire.GuestsSince-1, play) })
}

// runVisited plays it in both ways in which calls visit, as transactions do.
func runVisited(t *testing.T, play func(s *swamped)) {
	t.Helper()
	t.Parallel()
	t.Run("before guests", func(t *testing.T) { runSwampedAt(t, wire.GuestsSince-1, play) })
	t.Run("large carts", func(t *testing.T) {
		runSwampedAt(t, format.Newest, func(s *swamped) {
			s.largeCarts = true
			s.cart = s.newCart()
			play(s)
			if guests := s.GuestsRun(); guests > 0 {
				t.Errorf("%d calls have been guests", guests)
			}
		})
	})
}

func runSwampedAt(t *testing.T, version format.Version, play func(s *swamped)) {
	t.Helper()
	options := sim.Options{Thresholds: sim.Thresholds{Power: 0.45, Share: 1}, Build: format.Range{Oldest: format.Oldest, Newest: version}}
	story.RunWith(t, options, func(stage *story.Stage) {
		s := &swamped{Stage: stage, block: stage.Create(venue), cart: stage.Create(shopper), crowdAt: venue}
		s.Deploy("osaka-1", "holds", expirySource)
		prices := s.Create(venue)
		var crowd func()
		crowd = func() {
			s.Submit(s.crowdAt, &object.Operation{ID: s.NewID(), Keys: []object.Key{s.block, prices}, Txn: &object.Txn{}})
			if !s.over {
				s.After(8*time.Millisecond, crowd)
			}
		}
		crowd()
		s.Advance(4 * time.Second)
		s.Expect(shopper, s.block, "0") // so that proxy knows it to be hot
		play(s)
	})
}

func (s *swamped) newCart() object.Key {
	cart := s.Create(shopper)
	if s.largeCarts {
		s.MustPut(shopper, cart, filler("x", guest.LargestValue+100))
	}
	return cart
}

// expectRuns demands that the sale's holder has run so many calls of holds.expire.
func (s *swamped) expectRuns(want uint64) {
	s.T.Helper()
	var runs uint64
	for _, p := range s.Machine(venue).Core().Stats().Procedures {
		if p.Name == "holds.expire" {
			runs += p.Succeeded + p.Rejected + p.Errors
		}
	}
	if runs != want {
		s.T.Errorf("the sale's holder has run %d calls, and not %d", runs, want)
	}
}

func (s *swamped) hold() {
	block, _ := json.Marshal(s.block)
	s.Succeeded(s.Do(shopper, s.Call("holds", "hold", []object.Key{s.cart}, nil, block)))
}

func expiries(l story.Sent[*wire.OpRequest]) bool {
	return l.To.Name == venue && l.Message.Op.RunsFollowUp()
}

func TestASwampedHolderRunsAnExpiry(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		s.hold()
		s.Advance(2 * time.Second)
		s.Expect(shopper, s.block, "1")
		s.expectRuns(1)
	})
}

func TestAnExpiryInARushIsToldNoUncheckedTime(t *testing.T) {
	runVisited(t, func(s *swamped) {
		request := story.Intercept(s.Stage, expiries)
		s.hold()
		s.Await("the expiry", request.Any)
		request.End()
		s.over = true
		s.Advance(100 * time.Millisecond)
		s.Depose(venue)
		before := s.Machine(venue).Core().Stats().Runs
		request.Deliver(s.Stage)
		if s.Advance(300 * time.Millisecond); s.Machine(venue).Core().Stats().Runs != before {
			s.T.Error("it has run, though no voter has answered since it came")
		}
	})
}

func TestAnExpiryThatIsAGuestIsToldNoUncheckedTime(t *testing.T) {
	runSwampedAt(t, format.Newest, func(s *swamped) {
		request := story.Intercept(s.Stage, func(l story.Sent[*wire.Party]) bool { return len(l.Message.Guests) > 0 })
		s.hold()
		s.Await("the expiry", request.Any)
		request.End()
		s.over = true
		s.Advance(100 * time.Millisecond)
		s.Depose(venue)
		before := s.Machine(venue).Core().Stats().Runs
		request.Deliver(s.Stage)
		if s.Advance(300 * time.Millisecond); s.Machine(venue).Core().Stats().Runs != before {
			s.T.Error("it has run, though no voter has answered since it came")
		}
	})
}

func TestAVisitorWhoseRequestIsLostGoesHome(t *testing.T) {
	runVisited(t, func(s *swamped) {
		story.Intercept(s.Stage, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == venue && l.Message.Op.Writes == 2 })
		back := story.Watch(s.Stage, func(l story.Sent[*wire.Parcel]) bool {
			return l.Message.Parcel.Giver == s.Shelf(venue) && story.Carries(s.cart)(l)
		})
		s.Submit(shopper, s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil))
		if s.Advance(750 * time.Millisecond); !back.Any() {
			s.T.Error("the cart is still away")
		}
	})
}

func TestAStandInKeepsItsShelfUntilTheRushIsOver(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		s.crowdAt = "osaka-1"
		end := s.Depose(venue)
		s.Advance(3 * time.Second)
		end()
		s.Advance(15 * time.Second)
		isHome := func() bool { return s.Machine(venue).Core().Stats().Shelves > 0 }
		if isHome() {
			s.T.Fatal("the shelf has gone home in the rush")
		}
		s.over = true
		s.Advance(5 * time.Second)
		s.Await("the shelf's return", isHome)
	})
}

func TestANeighboursCartIsOnlyLentToASwampedShelf(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		cart := s.Create("osaka-3")
		s.Expect("osaka-3", s.block, "0")
		s.Succeeded(s.Do("osaka-3", s.Call("holds", "expire", []object.Key{cart, s.block}, nil, nil)))
		s.Advance(100 * time.Millisecond)
		if holder := s.Holder(cart); holder.Name != "osaka-3" {
			s.T.Errorf("the cart is with %s", holder.Name)
		}
	})
}

func TestAnOperationThatHasChasedEnoughDoesNotDragASaleAway(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		request := story.Intercept(s.Stage, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == shopper && l.Message.Route.Key == s.cart })
		moved := story.Watch(s.Stage, story.Carries(s.block))
		call := s.Submit("virginia-3", s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil))
		s.Await("the request", request.Any)
		request.End()
		weary := *request.Seen[0].Message
		weary.Stops = 100
		s.Inject(request.Seen[0].From, s.Machine(shopper), &weary)
		s.Advance(600 * time.Millisecond)
		if !call.Answered || moved.Any() {
			s.T.Errorf("answered: %t; the block has moved: %t", call.Answered, moved.Any())
		}
	})
}

func TestACopyOfACallThatVisitsASaleGetsItsOutcome(t *testing.T) {
	runVisited(t, func(s *swamped) {
		op := s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil)
		atSale := story.Watch(s.Stage, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == venue && l.Message.Op.ID == op.ID })
		moves := story.Watch(s.Stage, story.Carries(s.cart))
		first := s.Submit(shopper, op)
		s.Await("the visit", atSale.Any)
		second := s.Submit("virginia-3", op)
		s.Advance(time.Second)
		// The copy costs the sale one more visit, and no more.
		if !first.Answered || !second.Answered || len(atSale.Seen) > 2 || len(moves.Seen) > 4 {
			s.T.Errorf("answered: %t, %t; the sale got %d requests, and the cart moved %d times", first.Answered, second.Answered, len(atSale.Seen), len(moves.Seen))
		}
		s.Expect(shopper, s.block, "1")
		s.expectRuns(1)
	})
}

func TestACallWhoseCartCameLateSharesARoundWithANewOne(t *testing.T) {
	runVisited(t, func(s *swamped) {
		other := s.newCart()
		parcels := story.Intercept(s.Stage, func(l story.Sent[*wire.Parcel]) bool { return l.To.Name == venue })
		late := s.Submit(shopper, s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil))
		s.Advance(150 * time.Millisecond)
		request := story.Intercept(s.Stage, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == venue && l.Message.Op.Keys[0] == other })
		s.Submit(shopper, s.Call("holds", "expire", []object.Key{other, s.block}, nil, nil))
		s.Await("the second request", request.Any)
		parcels.End()
		request.End()
		s.Machine(venue).Pause() // so that they share a round, as they would at a full holder
		parcels.Deliver(s.Stage)
		request.Deliver(s.Stage)
		s.Advance(time.Millisecond)
		s.Machine(venue).Resume()
		s.Advance(time.Second)
		s.Expect(shopper, s.block, "2")
		s.expectRuns(2)
		if !late.Answered {
			s.T.Error("the call whose cart came late has no answer")
		}
	})
}

func TestAVisitorsLateExpiryRunsOnce(t *testing.T) {
	runVisited(t, func(s *swamped) {
		s.hold()
		lost := story.Intercept(s.Stage, expiries)
		fromSale := story.Watch(s.Stage, func(l story.Sent[*wire.OpRequest]) bool {
			return l.Message.Op.RunsFollowUp() && s.MachineOf(l.Message.ReplyTo.Proxy).Name == venue
		})
		s.Advance(2 * time.Second)
		s.Succeeded(s.Do(shopper, s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil)))
		s.Advance(time.Second)
		if started := s.Machine(venue).Core().Stats().FollowUpsDone.Ran; started > 1 || len(fromSale.Seen) > 1 || !lost.Any() {
			s.T.Fatalf("the sale has run %d itself, and sent %d requests; the home has sent one: %t", started, len(fromSale.Seen), lost.Any())
		}
		lost.End()
		s.Advance(4 * time.Second)
		s.Expect(shopper, s.block, "2")
		s.expectRuns(2)
	})
}

// The home's attempts are lost, as if the cart went from one sale to another and never came there.
func TestATimerThatOnlyASwampedShelfCanStartIsPrompt(t *testing.T) {
	runVisited(t, func(s *swamped) {
		s.hold()
		due := s.Now() + time.Second
		story.Intercept(s.Stage, func(l story.Sent[*wire.OpRequest]) bool {
			return l.Message.Op.RunsFollowUp() && s.MachineOf(l.Message.ReplyTo.Proxy).Name != venue
		})
		visit := func() (block string) {
			op := &object.Operation{ID: s.NewID(), Keys: []object.Key{s.cart, s.block}, Txn: &object.Txn{}}
			s.Succeeded(s.Do(shopper, op))
			return string(s.Succeeded(s.Get(venue, s.block)).Outcome.Got[0].JSON)
		}
		for s.Now() < due+20*time.Second && visit() == "0" {
			s.Advance(200 * time.Millisecond)
		}
		if late := s.Now() - due; late > 5*time.Second {
			s.T.Errorf("it runs %v late", late)
		}
	})
}

// Behind a slow holder a sale's objects are used too seldom to be hot, and all operations chase their carts.
func TestAnOperationThatHasChasedEnoughDragsNoBusyObjectToItsCart(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		block, cart := s.Create(venue), s.Create(shopper)
		for range 30 {
			s.Succeeded(s.Do(venue, &object.Operation{ID: s.NewID(), Keys: []object.Key{block}, Writes: 1, Txn: &object.Txn{}}))
			s.Advance(50 * time.Millisecond)
		}
		request := story.Intercept(s, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == shopper && l.Message.Route.Key == cart })
		moved := story.Watch(s, story.Carries(block))
		call := s.Submit("virginia-3", &object.Operation{ID: s.NewID(), Keys: []object.Key{cart, block}, Writes: 2, Txn: &object.Txn{}})
		s.Await("the request", request.Any)
		request.End()
		weary := *request.Seen[0].Message
		weary.Stops = 100
		s.Inject(request.Seen[0].From, s.Machine(shopper), &weary)
		if s.Advance(600 * time.Millisecond); !call.Answered || moved.Any() {
			s.T.Errorf("answered: %t; the block has moved: %t", call.Answered, moved.Any())
		}
	})
}

// A new leader hears the backlog of one region after another's, and must not take that for the sale's demand.
func TestASaleMovesOnlyOnDemandThatOutlastsAFailover(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		moved := story.Watch(s.Stage, story.Carries(s.block))
		s.Machine(venue).Crash()
		s.crowdAt = shopper
		if s.Advance(8 * time.Second); moved.Any() {
			s.T.Fatal("it has moved with the first operations that its new leader saw")
		}
		if s.Advance(15 * time.Second); !moved.Any() {
			s.T.Error("it never follows its buyers")
		}
	})
}

func TestCallsStillComeAsGuestsAfterAHoldersSilence(t *testing.T) {
	runSwampedAt(t, format.Newest, func(s *swamped) {
		s.Advance(5 * time.Second) // the shopper's proxy hears nothing of the rush for longer than it believes in one
		moved := story.Watch(s.Stage, story.Carries(s.cart))
		s.Succeeded(s.Do(shopper, s.Call("holds", "expire", []object.Key{s.cart, s.block}, nil, nil)))
		if moved.Any() {
			s.T.Error("the cart has visited")
		}
	})
}
