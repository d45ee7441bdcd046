package allot_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/library/allot"
)

// stage is a cluster with one block in Osaka, which lends to Tokyo and Virginia.
type stage struct{ *story.Stage }

func play(t *testing.T, seats int, tell func(s stage)) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", shop.Module, shop.PlainSource)
		s.Deploy("osaka-1", allot.Module, allot.Source)
		s.Succeeded(s.Do("osaka-2", s.Write(map[object.Key]string{
			object.Key(block(0)): string(shop.NewBlock(0, 0, seats)), object.Key(counter): string(shop.NewCounter(0)), object.Key(prices): string(shop.NewPrices(0)),
		})))
		for _, region := range keys("osaka", "tokyo", "virginia") {
			s.MustPut(region+"-2", object.Key(shop.CartKey(0, region)), string(shop.NewCart()))
		}
		s.must(s.call("osaka", "allot.open_event", allot.Regions{Regions: keys("tokyo", "virginia")}, keys(prices)))
		s.must(s.call("osaka", "allot.open_block", nil, keys(block(0)), counter, prices))
		s.Advance(time.Second)
		tell(s)
	})
}

func (s stage) call(region, name string, args any, write []string, read ...string) object.Outcome {
	module, function, _ := strings.Cut(name, ".")
	encoded, _ := json.Marshal(args)
	op := s.Call(module, function, nil, nil, encoded)
	op.Writes = uint8(len(write))
	for _, key := range slices.Concat(write, read) {
		op.Keys = append(op.Keys, object.Key(key))
	}
	return s.Do(region+"-2", op).Outcome
}

func (s stage) must(outcome object.Outcome) shop.Order {
	s.T.Helper()
	if outcome.Status != object.Succeeded {
		s.T.Fatalf("at %v the answer is %s: %s", s.Now(), story.Describe(outcome), outcome.Detail)
	}
	return parse[shop.Order](s.T, outcome.Result)
}

func (s stage) buyIn(region string, seats int) object.Outcome {
	return s.call(region, "allot.checkout", shop.Args{Seats: seats}, keys(shop.CartKey(0, region), allot.Key(block(0), region)), allot.PriceCopyKey(prices, region))
}

func (s stage) buyAtTheBlock(seats int) object.Outcome {
	return s.call("osaka", "shop.checkout", shop.Args{Seats: seats}, keys(shop.CartKey(0, "osaka"), block(0), counter), prices)
}

func (s stage) sold() int {
	return parse[shop.Counter](s.T, s.Succeeded(s.Get("osaka-1", object.Key(counter))).Outcome.Got[0].JSON).Sold
}

func TestRefillsMoveNeitherTheBlockNorItsAllotment(t *testing.T) {
	play(t, 1000, func(s stage) {
		crossed := story.Watch(s.Stage, func(m story.Sent[*wire.Parcel]) bool {
			return m.From.Region != m.To.Region && slices.ContainsFunc(m.Message.Parcel.Keys(), func(key object.Key) bool { return !key.Reserved() })
		})
		for range 200 { // three times what Virginia was lent at first
			s.must(s.buyIn("virginia", 4))
		}
		if crossed.Any() {
			t.Errorf("%v left their region", crossed.Seen[0].Message.Parcel.Keys())
		}
		s.Advance(6 * time.Second)
		if sold := s.sold(); sold != 800 {
			t.Errorf("the counter has %d", sold)
		}
	})
}

func TestAMisspeltRegionCostsNoSeat(t *testing.T) {
	play(t, 200, func(s stage) {
		s.must(s.call("osaka", "allot.open_event", allot.Regions{Regions: keys("verginia")}, keys(prices)))
		s.must(s.call("osaka", "allot.open_block", nil, keys(block(0)), counter, prices))
		s.Await("the last seat", func() bool { return s.buyAtTheBlock(1).Detail == shop.SoldOut })
		if sold := s.sold(); sold != 200 {
			t.Errorf("%d seats were sold", sold)
		}
	})
}

func TestANewPriceArrivesWithinASecond(t *testing.T) {
	play(t, 1000, func(s stage) {
		s.must(s.call("osaka", "shop.reprice", shop.Args{Tiers: []int64{7, 1, 1, 1}}, keys(prices)))
		s.Advance(time.Second)
		if order := s.must(s.buyIn("virginia", 1)); order.Total != 7 {
			t.Errorf("a seat cost %d", order.Total)
		}
	})
}

func TestARegionThatIsOutOfReachKeepsItsSeatsAndNobodyHearsSoldOut(t *testing.T) {
	play(t, 200, func(s stage) {
		// Only Raft passes. If all were cut, Virginia's shelves would fail over, and their seats with them.
		reconnect := story.Intercept(s.Stage, func(m story.Sent[wire.Message]) bool {
			_, routed := m.Message.(wire.KeyRouted)
			_, parcel := m.Message.(*wire.Parcel)
			return (routed || parcel) && (m.From.Region == "virginia") != (m.To.Region == "virginia")
		}).End
		for end := s.Now() + 20*time.Second; s.Now() < end; {
			if outcome := s.buyAtTheBlock(1); outcome.Status != object.Succeeded {
				expect(t, outcome, shop.TryAgain)
			}
		}
		before := s.sold()
		s.must(s.buyIn("virginia", 2))
		reconnect()
		s.Await("the last seat", func() bool { return s.buyAtTheBlock(1).Detail == shop.SoldOut })
		if sold := s.sold(); before != 153 || sold != 200 {
			t.Errorf("%d seats were sold without Virginia's 47, and %d in all", before, sold)
		}
	})
}

func TestSeatsOnTheirWayOutliveBothHolders(t *testing.T) {
	play(t, 200, func(s stage) {
		lost := story.Intercept(s.Stage, func(m story.Sent[*wire.OpRequest]) bool {
			return m.Message.Op.RunsFollowUp() && m.Message.Op.Call.Function == "receive"
		})
		for !lost.Any() {
			if s.buyIn("virginia", 1).Detail == allot.AskTheBlock {
				s.Await("a refill", lost.Any)
			}
		}
		holders := keys(s.Holder(object.Key(block(0))).Name, s.Holder(object.Key(allot.Key(block(0), "virginia"))).Name)
		for _, name := range holders {
			s.Machine(name).Kill()
		}
		s.Advance(5 * time.Second)
		for _, name := range holders {
			s.Machine(name).Restart()
		}
		lost.End()
		s.MustSettle()
		lost.Deliver(s.Stage)
		s.Await("the last seat", func() bool { return s.buyAtTheBlock(1).Detail == shop.SoldOut })
		s.Advance(6 * time.Second)
		if sold := s.sold(); sold != 200 {
			t.Errorf("%d seats were sold", sold)
		}
	})
}

func TestAPriceThatIsPutIntoTheBookArrivesAndMovesNothing(t *testing.T) {
	play(t, 1000, func(s stage) {
		crossed := story.Watch(s.Stage, func(m story.Sent[*wire.Parcel]) bool {
			return m.From.Region != m.To.Region && slices.Contains(m.Message.Parcel.Keys(), object.Key(prices))
		})
		s.must(s.call("osaka", "shop.reprice", shop.Args{Tiers: []int64{7, 1, 1, 1}}, keys(prices)))
		s.Advance(11 * time.Second)
		s.MustPut("osaka-2", object.Key(prices), string(shop.NewPrices(0)))
		s.Advance(6 * time.Second)
		if order := s.must(s.buyIn("virginia", 1)); order.Total != 12000 {
			t.Errorf("a seat cost %d", order.Total)
		}
		s.Advance(time.Second)
		if crossed.Any() {
			t.Error("the book has left its region")
		}
	})
}
