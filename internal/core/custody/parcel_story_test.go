package custody_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAParcelWaitsForItsGive(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		parcels, end := story.Watch(s, story.Carries(key)), s.Stall("osaka-2")
		write := s.Submit("tokyo-2", s.WriteOp(key, "1"))
		s.Advance(2 * time.Second)
		if parcels.Any() {
			t.Fatal("the parcel left before its give committed")
		}
		end()
		s.Finish(write)
	}, story.Pull)
}

func TestATakeIsConfirmedOnceItHasCommitted(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Stall("tokyo-2")
		parcels := story.Watch(s, story.Carries(key))
		s.Submit("tokyo-2", s.WriteOp(key, "1"))
		s.Advance(time.Second)
		if !parcels.Any() {
			t.Fatal("no parcel was sent")
		}
		s.Machine("tokyo-2").Crash()
		s.Expect("seoul-1", key, "0")
	}, story.Pull)
}

func TestAParcelIsTakenOnce(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		first := story.Watch(s, story.Carries(key))
		s.MustPut("tokyo-2", key, "1")
		first.End()
		s.MustPut("seoul-2", key, "2")
		first.Deliver(s)
		s.Advance(time.Second)
		s.Expect("tokyo-2", key, "2")
	}, story.Pull)
}

func TestAParcelOutlivesItsGiver(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		lost := story.Intercept(s, story.Carries(key))
		write := s.Submit("tokyo-2", s.WriteOp(key, "1"))
		s.Await("the parcel", lost.Any)
		s.Machine("osaka-2").Crash()
		lost.End()
		s.Finish(write)
		s.Expect("seoul-1", key, "1")
	}, story.Pull)
}

func TestAParcelIsNeverTakenBackOnATimeout(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		silence := story.Intercept(s, story.All[*wire.Taken])
		s.MustPut("tokyo-2", key, "1")
		s.Advance(time.Minute)
		s.Expect("osaka-2", key, "1")
		silence.End()
		s.Await("an empty outbox", func() bool { return s.Machine("osaka-2").Core().Stats().Outbox == 0 })
	}, story.Pull)
}

func retired(s *story.Stage, id object.ShelfID) func() bool {
	return func() bool { return s.Atlas().Shelf(id).State == atlas.Retired }
}

// strand sends an object toward a proxy in a parcel that does not arrive.
func strand(s *story.Stage, key object.Key, to string) *story.Tap[*wire.Parcel] {
	id := s.Shelf(to)
	lost := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return story.Carries(key)(l) && l.Message.Parcel.Taker == id })
	s.Machine(to).Submit(s.WriteOp(key, "1"), 100*time.Millisecond, story.Ignore)
	s.Await("the parcel", lost.Any)
	return lost
}

func TestASealedShelfDeclinesParcels(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, resident := s.Create("osaka-2"), s.Create("tokyo-2")
		lost := strand(s, key, "tokyo-2")
		// The atlas does not hear that the shelf is empty, so the giver must hear it from the shelf.
		id := s.Leave("tokyo-2")
		emptying := story.Intercept(s, func(l story.Sent[*atlas.Report]) bool {
			return slices.ContainsFunc(l.Message.Shelves, func(r atlas.ShelfReport) bool { return r.ID == id && r.Empty })
		})
		s.Await("the shelf to empty", emptying.Any)
		lost.End()
		s.Expect("osaka-2", key, "0")
		if s.Holder(key).Name != "osaka-2" || retired(s, id)() {
			t.Errorf("the object is at %s, and the shelf is %v", s.Holder(key), s.Atlas().Shelf(id).State)
		}
		emptying.End()
		s.Await("the retirement", retired(s, id))
		s.Expect("osaka-2", resident, "0")
	}, story.Pull)
}

func TestOnlyParcelsThatARetiredShelfNeverTookGoBack(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		taken, untaken, giver := s.Create("osaka-2"), s.Create("osaka-2"), s.Shelf("osaka-2")
		s.MustPut("tokyo-2", s.Create("osaka-2"), "1")
		s.Advance(time.Second)
		// From here on, all that the giver learns of this taker comes from the atlas.
		taker := s.Shelf("tokyo-2")
		story.Intercept(s, func(l story.Sent[*wire.Taken]) bool { return l.Message.Giver == giver && l.Message.Taker == taker })
		s.MustPut("tokyo-2", taken, "1")
		strand(s, untaken, "tokyo-2")
		s.Await("the retirement", retired(s, s.Leave("tokyo-2")))
		s.Advance(2 * time.Second)
		s.Expect("osaka-2", taken, "1")
		s.Expect("osaka-2", untaken, "0")
	}, story.Pull)
}

func TestAShelfEmptiesItsOutboxBeforeItRetires(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		lost := strand(s, key, "tokyo-2")
		id := s.Leave("osaka-2")
		if s.Until(20*time.Second, retired(s, id)) {
			t.Error("the shelf retired with the only copy of an object")
		}
		lost.End()
		s.Await("the retirement", retired(s, id))
		s.Expect("osaka-1", key, "0")
	}, story.Pull)
}

// Buckets that queue behind a parcel would keep its shelf too. Shelves that retire together send each other none.
func TestAParcelAloneKeepsItsShelfFromRetiring(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		east, west := s.Create("osaka-2"), s.Create("tokyo-2")
		there, back := strand(s, east, "tokyo-2"), strand(s, west, "osaka-2")
		first, second := retired(s, s.Shelf("osaka-2")), retired(s, s.Shelf("tokyo-2"))
		if v := s.Command("seoul-1", atlas.Command{Leave: []string{"osaka-2", "tokyo-2"}, Retire: true}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		if s.Until(20*time.Second, func() bool { return first() || second() }) {
			t.Fatal("a shelf retired with the only copy of an object")
		}
		there.End()
		back.End()
		s.Await("both retirements", func() bool { return first() && second() })
		s.Expect("osaka-1", east, "0")
		s.Expect("osaka-1", west, "0")
	}, story.Pull)
}
