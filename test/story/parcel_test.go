package story

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAParcelWaitsForItsGive(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		parcels, end := watch(s, carries(key)), s.stall("osaka-2")
		write := s.submit("tokyo-2", s.write(key, "1"))
		if s.Advance(2 * time.Second); parcels.any() {
			t.Fatal("the parcel left before its give committed")
		}
		end()
		s.finish(write)
	}, pull)
}

func TestATakeIsConfirmedOnceItHasCommitted(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		s.stall("tokyo-2")
		parcels := watch(s, carries(key))
		s.submit("tokyo-2", s.write(key, "1"))
		if s.Advance(time.Second); !parcels.any() {
			t.Fatal("no parcel was sent")
		}
		s.Machine("tokyo-2").Crash()
		s.expect("seoul-1", key, "0")
	}, pull)
}

func TestAParcelIsTakenOnce(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		first := watch(s, carries(key))
		s.put("tokyo-2", key, "1")
		first.end()
		s.put("seoul-2", key, "2")
		first.deliver(s)
		s.Advance(time.Second)
		s.expect("tokyo-2", key, "2")
	}, pull)
}

func TestAParcelOutlivesItsGiver(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		lost := intercept(s, carries(key))
		write := s.submit("tokyo-2", s.write(key, "1"))
		s.await("the parcel", lost.any)
		s.Machine("osaka-2").Crash()
		lost.end()
		s.finish(write)
		s.expect("seoul-1", key, "1")
	}, pull)
}

func TestAParcelIsNeverTakenBackOnATimeout(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		silence := intercept(s, all[*wire.Taken])
		s.put("tokyo-2", key, "1")
		s.Advance(time.Minute)
		s.expect("osaka-2", key, "1")
		silence.end()
		s.await("an empty outbox", func() bool { return s.Machine("osaka-2").Core().Stats().Outbox == 0 })
	}, pull)
}

// leave has a proxy leave the cluster, and returns its shelf.
func (s *stage) leave(name string) object.ShelfID {
	s.t.Helper()
	id := s.shelf(name)
	if v := s.Command("seoul-1", atlas.Command{Leave: []string{name}}); v.Status != object.Succeeded {
		s.t.Fatal(v.Detail)
	}
	return id
}

func (s *stage) retired(id object.ShelfID) func() bool {
	return func() bool { return s.Atlas().Shelf(id).State == atlas.Retired }
}

// strand sends an object toward a proxy in a parcel that does not arrive.
func (s *stage) strand(key object.Key, to string) *tap[*wire.Parcel] {
	id := s.shelf(to)
	lost := intercept(s, func(l letter[*wire.Parcel]) bool { return carries(key)(l) && l.m.Parcel.Taker == id })
	s.Machine(to).Submit(s.write(key, "1"), 100*time.Millisecond, ignore)
	s.await("the parcel", lost.any)
	return lost
}

func TestASealedShelfDeclinesParcels(t *testing.T) {
	tell(t, func(s *stage) {
		key, resident := s.create("osaka-2"), s.create("tokyo-2")
		lost := s.strand(key, "tokyo-2")
		// The atlas does not hear that the shelf is empty, so the giver must hear it from the shelf.
		id := s.leave("tokyo-2")
		emptying := intercept(s, func(l letter[*atlas.Report]) bool {
			return slices.ContainsFunc(l.m.Shelves, func(r atlas.ShelfReport) bool { return r.ID == id && r.Empty })
		})
		s.await("the shelf to empty", emptying.any)
		lost.end()
		if s.expect("osaka-2", key, "0"); s.holder(key).Name != "osaka-2" || s.retired(id)() {
			t.Errorf("the object is at %s, and the shelf is %v", s.holder(key), s.Atlas().Shelf(id).State)
		}
		emptying.end()
		s.await("the retirement", s.retired(id))
		s.expect("osaka-2", resident, "0")
	}, pull)
}

func TestOnlyParcelsThatARetiredShelfNeverTookGoBack(t *testing.T) {
	tell(t, func(s *stage) {
		taken, untaken, giver := s.create("osaka-2"), s.create("osaka-2"), s.shelf("osaka-2")
		s.put("tokyo-2", s.create("osaka-2"), "1")
		s.Advance(time.Second)
		// From here on, all that the giver learns of this taker comes from the atlas.
		taker := s.shelf("tokyo-2")
		intercept(s, func(l letter[*wire.Taken]) bool { return l.m.Giver == giver && l.m.Taker == taker })
		s.put("tokyo-2", taken, "1")
		s.strand(untaken, "tokyo-2")
		s.await("the retirement", s.retired(s.leave("tokyo-2")))
		s.Advance(2 * time.Second)
		s.expect("osaka-2", taken, "1")
		s.expect("osaka-2", untaken, "0")
	}, pull)
}

func TestAShelfEmptiesItsOutboxBeforeItRetires(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		lost := s.strand(key, "tokyo-2")
		id := s.leave("osaka-2")
		if s.Until(20*time.Second, s.retired(id)) {
			t.Error("the shelf retired with the only copy of an object")
		}
		lost.end()
		s.await("the retirement", s.retired(id))
		s.expect("osaka-1", key, "0")
	}, pull)
}

// Buckets that queue behind a parcel would keep its shelf too. Shelves that retire together send each other none.
func TestAParcelAloneKeepsItsShelfFromRetiring(t *testing.T) {
	tell(t, func(s *stage) {
		east, west := s.create("osaka-2"), s.create("tokyo-2")
		there, back := s.strand(east, "tokyo-2"), s.strand(west, "osaka-2")
		first, second := s.retired(s.shelf("osaka-2")), s.retired(s.shelf("tokyo-2"))
		if v := s.Command("seoul-1", atlas.Command{Leave: []string{"osaka-2", "tokyo-2"}}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		if s.Until(20*time.Second, func() bool { return first() || second() }) {
			t.Fatal("a shelf retired with the only copy of an object")
		}
		there.end()
		back.end()
		s.await("both retirements", func() bool { return first() && second() })
		s.expect("osaka-1", east, "0")
		s.expect("osaka-1", west, "0")
	}, pull)
}
