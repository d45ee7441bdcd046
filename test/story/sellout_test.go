package story_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const stockSource = `
def buy(objects, args, ctx):
    cart, block = objects[:2]
    if block.value == 0:
        reject("sold out for a cart of %d" % cart.value)
    block.value -= 1
    cart.value += 1

def dated(objects, args, ctx):
    reject(str(ctx.now))

def broken(objects, args):
    return 1 // objects[1].value

def plan(objects, args, ctx):
    ctx.later(0.5, "stock.buy", write=[objects[0].key, args])
`

const venue, shopper = "osaka-2", "virginia-2"

// sellOut is a block that has sold out at the venue, while a crowd in Virginia goes on reading it and trying to buy.
type sellOut struct {
	*story.Stage
	block, cart object.Key
	over        bool
}

func runSellOut(t *testing.T, play func(s *sellOut)) {
	t.Helper()
	story.RunLowered(t, sim.Thresholds{Power: 0.45, Share: 1}, func(stage *story.Stage) {
		s := &sellOut{Stage: stage, block: stage.Create(venue), cart: stage.Create(shopper)}
		s.Deploy("osaka-1", "stock", stockSource)
		var carts []object.Key
		for range 40 {
			carts = append(carts, s.Create(shopper))
		}
		var crowd func(n int)
		crowd = func(n int) {
			s.Submit(shopper, s.Call("stock", "buy", []object.Key{carts[n%len(carts)], s.block}, nil, nil))
			for range 2 { // which keeps the block in Osaka
				s.Submit(venue, &object.Operation{ID: s.NewID(), Keys: []object.Key{s.block}, Txn: &object.Txn{}})
			}
			if !s.over {
				s.After(20*time.Millisecond, func() { crowd(n + 1) })
			}
		}
		crowd(0)
		s.Advance(4 * time.Second)
		if s.early() == 0 {
			t.Fatal("the story needs calls that are rejected at their carts")
		}
		play(s)
	})
}

func (s *sellOut) early() uint64 { return s.Machine(shopper).Core().Stats().EarlyRejections }

// hush ends the crowd. The rush lasts for some seconds more.
func (s *sellOut) hush() {
	s.over = true
	s.Advance(300 * time.Millisecond)
}

func (s *sellOut) call(function string) *object.Operation {
	return s.Call("stock", function, []object.Key{s.cart, s.block}, nil, nil)
}

func (s *sellOut) expectSoldOut(outcome object.Outcome, cart string) {
	s.T.Helper()
	if outcome.Status != object.Rejected || outcome.Detail != "sold out for a cart of "+cart {
		s.T.Errorf("the outcome is %s: %s", story.Describe(outcome), outcome.Detail)
	}
}

// withheld submits a call, and keeps the answer to its shared read from its shelf until release is called.
func (s *sellOut) withheld(op *object.Operation) (call *story.Pending, release func()) {
	answers := story.Intercept(s.Stage, func(l story.Sent[*wire.Answer]) bool {
		return l.To.Name == shopper && l.Message.Shelf == s.Shelf(venue)
	})
	call = s.Submit(shopper, op)
	s.Await("the answer to its read", answers.Any)
	answers.End()
	return call, func() {
		answers.Deliver(s.Stage)
		s.Await("the call", func() bool { return call.Answered })
	}
}

func TestTheReadsOfARushReachTheHolderTogether(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		for _, m := range s.Machines() {
			s.Read(m.Name, s.block)
		}
		s.Advance(500 * time.Millisecond)
		arrivals := story.Watch(s.Stage, func(l story.Sent[wire.Message]) bool {
			_, alone := l.Message.(*wire.Read)
			_, shared := l.Message.(*wire.SharedRead)
			return l.To.Name == venue && (alone || shared)
		})
		var reads []*story.Pending
		began := s.Now()
		for range 100 {
			for _, m := range s.Machines() {
				reads = append(reads, s.Read(m.Name, s.block))
			}
			s.Advance(2 * time.Millisecond)
		}
		s.Finish(reads...)
		senders := map[string]int{}
		for _, l := range arrivals.Seen {
			senders[l.From.Name]++
		}
		if took := s.Now() - began; len(senders) != 1 || len(arrivals.Seen) > 1+int(took/(4*time.Millisecond)) {
			t.Errorf("%d reads in %v have come as these requests: %v", len(reads), took, senders)
		}
	})
}

// A shared read is always on its way, and has been answered with the old value.
func TestASharedReadHasEveryAnsweredWrite(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		s.Read(shopper, s.block)
		s.Advance(100 * time.Millisecond)
		s.MustPut(venue, s.block, "7")
		s.Expect(shopper, s.block, "7")
	})
}

func TestASharedReadHasNoUncommittedWrite(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		s.Stall(venue)
		s.Submit(venue, s.WriteOp(s.block, "7"))
		s.Expect(shopper, s.block, "0")
	})
}

func TestASharedReadWaitsForWhatACourierHasTold(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		deaf := story.Intercept(s.Stage, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(s.Shelf(venue)) && l.To.Name == venue && l.From.Region != "osaka"
		})
		s.MustPut(shopper, s.block, "7")
		read := s.Read(venue, s.block)
		s.Advance(10 * time.Millisecond)
		deaf.End()
		if s.Finish(read); !read.Saw("7") {
			t.Error("the read is stale")
		}
	})
}

func TestADeposedHolderAnswersNoSharedRead(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		old := s.Machine(venue)
		thaw := old.FreezeAllClocks()
		story.Intercept(s.Stage, func(l story.Sent[wire.Message]) bool { return l.To == old })
		s.MustPut("tokyo-1", s.block, "7")
		thaw()
		read := s.Read(venue, s.block)
		if s.Advance(time.Second); read.Saw("0") {
			t.Error("the read is stale")
		}
	})
}

func TestSharedReadsGoRoundAStopThatLosesThem(t *testing.T) {
	for name, stop := range map[string]wire.Stop{"the hub": wire.AtHub, "the front": wire.AtFront} {
		t.Run(name, func(t *testing.T) {
			runSellOut(t, func(s *sellOut) {
				lost := story.Intercept(s.Stage, func(l story.Sent[*wire.SharedRead]) bool { return l.Message.Stop == stop })
				s.Expect(shopper, s.block, "0")
				read := s.Read(shopper, s.block)
				if s.Advance(250 * time.Millisecond); !lost.Any() || !read.Saw("0") {
					t.Errorf("%d were lost, and a later read still waits", len(lost.Seen))
				}
			})
		})
	}
}

func TestAllTheReadsOfALostBatchAreSoonSharedAgain(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		story.Intercept(s.Stage, func(l story.Sent[*wire.SharedRead]) bool { return l.Message.Stop == wire.AtFront })
		var reads []*story.Pending
		for range 2000 {
			reads = append(reads, s.Read(shopper, s.block))
		}
		alone := story.Watch(s.Stage, story.All[*wire.Read])
		if s.Finish(reads...); alone.Any() {
			t.Errorf("%d reads went alone", len(alone.Seen))
		}
	})
}

func TestAFarSharedReadIsNotSentAgainForAnotherShelfsNewLeader(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		far := s.Machine("virginia-3")
		far.SetSendDelay(300 * time.Millisecond)
		var read func()
		read = func() {
			s.Read(far.Name, s.block)
			s.After(20*time.Millisecond, read)
		}
		read()
		s.Advance(8 * time.Second)
		resends, leaders := far.Core().Stats().Resends, handovers(s.Stage)
		stutter(s.Stage, s.Machine("seoul-2"))
		if resends = far.Core().Stats().Resends - resends; resends > 0 || handovers(s.Stage) == leaders {
			t.Errorf("there were %d resends for %d new leaders", resends, handovers(s.Stage)-leaders)
		}
	})
}

func TestARefusedSharedReadCountsAsLost(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		asked := story.Intercept(s.Stage, func(l story.Sent[*wire.SharedRead]) bool { return l.From.Name == shopper })
		read := s.Read(shopper, s.block)
		s.Await("its shared read", asked.Any)
		refusal := &wire.Answer{RequestID: asked.Seen[0].Message.ReplyTo.RequestID, Outcome: object.Outcome{Status: object.Overloaded}}
		s.Inject(s.Machine(venue), s.Machine(shopper), refusal)
		s.Finish(read)
	})
}

func TestASharedReadFollowsAnObjectThatHasLeft(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		story.Intercept(s.Stage, story.All[*wire.ArrowUpdate])
		story.Intercept(s.Stage, story.All[*wire.ArrowBroadcast])
		given := story.Watch(s.Stage, story.Carries(s.block))
		busy := wire.ObjectHint{Place: object.Place{Shelf: s.Shelf("osaka-1")}, Rate: 1e5} // a sale moves only to a heavier side
		s.Inject(s.Machine("osaka-1"), s.Machine(venue), &wire.Want{Route: wire.Route{Key: s.block}, Taker: s.Shelf("osaka-1"), TakerLoad: busy})
		s.Await("the parcel", given.Any)
		s.MustPut("osaka-1", s.block, "7")
		read := s.Read(shopper, s.block)
		if s.Advance(500 * time.Millisecond); !read.Saw("7") {
			t.Errorf("the read has %v", read.Outcome.Got)
		}
	})
}

func TestARejectionLeavesItsCartAtHomeAndIsFinal(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		moved, buy := story.Watch(s.Stage, story.Carries(s.cart)), s.call("buy")
		s.expectSoldOut(s.Do(shopper, buy).Outcome, "0")
		if moved.Any() {
			t.Error("the cart has moved")
		}
		s.Machine(shopper).Kill()
		s.MustPut(venue, s.block, "7")
		s.expectSoldOut(s.Do("tokyo-1", buy).Outcome, "0")
	})
}

func TestAnOldValueRejectsNoCall(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		s.MustPut(venue, s.block, "1")
		doomed := story.Watch(s.Stage, func(l story.Sent[*wire.SharedRead]) bool { return l.Message.Calls > 0 })
		s.Succeeded(s.Do(shopper, s.call("buy")))
		if !doomed.Any() {
			t.Error("the story needs a wrong guess")
		}
	})
}

// The block had sold out only while the cart was 0, so no instant has the two values that the call would see.
func TestACallIsNotRejectedOnValuesOfDifferentInstants(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		call, release := s.withheld(s.call("buy"))
		s.MustPut(venue, s.block, "1")
		s.MustPut(shopper, s.cart, "5")
		release()
		s.Succeeded(call.Answer)
	})
}

// The cart's write takes effect only after the block's, which in turn follows the read.
func TestACallIsNotRejectedOnACartThatHadYetToCommit(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		resume := s.Stall(shopper)
		s.Submit(shopper, s.WriteOp(s.cart, "5"))
		s.Advance(time.Millisecond)
		call := s.Submit(shopper, s.call("buy"))
		s.Advance(120 * time.Millisecond)
		s.MustPut(venue, s.block, "1")
		s.Read(shopper, s.cart)
		s.Advance(5 * time.Millisecond)
		resume()
		s.Finish(call)
	})
}

// The first copy is rejected while the second waits, and the block has changed in between.
func TestTwoCopiesOfARejectedCallHaveOneOutcome(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		buy := s.call("buy")
		first, release := s.withheld(buy)
		s.MustPut(venue, s.block, "0")
		second := s.Do("virginia-3", buy)
		release()
		if s.expectSoldOut(second.Outcome, "0"); !slices.Equal(first.Outcome.Versions, second.Outcome.Versions) {
			t.Errorf("one saw the versions %v, and the other %v", first.Outcome.Versions, second.Outcome.Versions)
		}
	})
}

func TestARejectionIsNotAnsweredBeforeItsReceiptCommits(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		s.Stall(shopper)
		call := s.Submit(shopper, s.call("buy"))
		if s.Advance(500 * time.Millisecond); call.Answered {
			t.Error("it has been answered")
		}
	})
}

func TestARevokedTokenIsToldNoRejection(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		buy := s.call("buy")
		buy.Attempt.Judged = uint64(s.Atlas().Version)
		s.Command("osaka-1", atlas.Command{RevokeToken: "nobody"})
		s.hush()
		before := s.early()
		if s.Do(shopper, buy); s.early() != before {
			t.Error("its call has run")
		}
	})
}

func TestRejectionsThatReadTheTimeStayAtHomeToo(t *testing.T) {
	for name, undated := range map[string]bool{"dated": false, "undated": true} {
		t.Run(name, func(t *testing.T) {
			runSellOut(t, func(s *sellOut) {
				s.hush()
				s.Machine(shopper).Undated = undated
				before, asked := s.early(), s.Wall()
				outcome := s.Do(shopper, s.call("dated")).Outcome
				if s.early() != before+1 || outcome.Context.Now < asked-2000 || outcome.Context.Now > s.Wall() {
					t.Errorf("asked at %d, it has gone to the block or was told %s", asked, outcome.Detail)
				}
			})
		})
	}
}

// Its date is far ahead, as after a freeze that the cart's shelf has missed, and no voter's clock has been heard since.
func TestARejectionIsToldNoUncheckedTime(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		s.Machine(shopper).Backdated = -5 * time.Second
		s.Depose(shopper)
		before := s.early()
		s.Submit(shopper, s.call("dated"))
		if s.Advance(400 * time.Millisecond); s.early() != before {
			t.Error("it has run")
		}
	})
}

func TestAFollowUpThatFindsNothingToDoStaysAtHome(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		block, _ := json.Marshal(s.block)
		moved := story.Watch(s.Stage, story.Carries(s.cart))
		s.Succeeded(s.Do(shopper, s.Call("stock", "plan", []object.Key{s.cart}, nil, block)))
		s.Advance(2 * time.Second)
		if pending := s.Machine(shopper).Core().Stats().FollowUps.Pending; moved.Any() || pending != 0 {
			t.Errorf("%d follow-ups are pending, or the cart has moved", pending)
		}
	})
}

func TestAnErrorIsNoEarlyRejection(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		if a := s.Do(shopper, s.call("broken")); !a.Outcome.Error || a.Holder != s.Machine(venue).ID() {
			t.Errorf("proxy %d says %s", a.Holder, a.Outcome.Detail)
		}
	})
}
