package story

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/dev/world"
	"github.com/halden-market/fletch/internal/sim"
)

// A shopper in Frankfurt has a cart at home, and uses it with a block in Osaka.
const (
	home  = "frankfurt-2"
	venue = "osaka-2"
)

// shopping returns a cart and a block on shelves that know their replicas' round trips.
func (s *stage) shopping() (cart, block object.Key) {
	cart, block = s.create(home), s.create(venue)
	s.Advance(5 * time.Second)
	return cart, block
}

func (s *stage) buy(cart, block object.Key, value string) *call {
	return s.submit(home, s.Write(map[object.Key]string{cart: value, block: value}))
}

// deafen keeps a holder from hearing its replicas abroad. Its lease outlasts a story's few steps.
func (s *stage) deafen(name string) (end func()) {
	id := replica.GroupID(s.shelf(name))
	return intercept(s, func(l letter[*replica.Message]) bool {
		return l.m.Group == id && l.to.Name == name && l.from.Region != l.to.Region
	}).end
}

func roundTrip(a, b string) time.Duration {
	from, _ := world.Index(a)
	to, _ := world.Index(b)
	return world.RTT(from, to)
}

func TestCouriersSaveTheWayBack(t *testing.T) {
	tell(t, func(s *stage) {
		cart, block := s.shopping()
		began, bought := s.Now(), s.buy(cart, block, "1")
		s.finish(bought)
		plain := roundTrip("frankfurt", "virginia") + roundTrip("frankfurt", "osaka") + roundTrip("osaka", "tokyo")
		if took := bought.at - began; took > plain-50*time.Millisecond {
			t.Errorf("a visit took %v, where two commits and a round trip take %v", took, plain)
		}
		if s.Advance(time.Millisecond); s.holder(cart).Name != home {
			t.Error("the cart did not come home")
		}
	})
}

// The courier and the holder are only two of five.
func TestACourierIsNotEntrustedWithoutTheRestOfAQuorum(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		courierBatches := watch(s, all[*wire.CourierBatch])
		s.put(home, block, "1")
		courier, id := courierBatches.seen[0].to, replica.GroupID(s.shelf(venue))
		intercept(s, func(l letter[*replica.Message]) bool {
			return l.m.Group == id && l.to != courier && len(l.m.Entries) > 0
		})
		write := s.submit(home, s.write(block, "2"))
		if s.Advance(700 * time.Millisecond); write.answered {
			t.Error("an answer left when its entry was on two disks")
		}
	})
}

func TestACourierWaitsForItsOwnDisk(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		for _, m := range slices.Concat(s.In("tokyo"), s.In("seoul")) {
			m.SetDiskDelay(700 * time.Millisecond)
		}
		courierBatches, write := watch(s, all[*wire.CourierBatch]), s.submit(home, s.write(block, "1"))
		if s.Advance(600 * time.Millisecond); !courierBatches.any() || write.answered {
			t.Errorf("%d pouches were handed over; answered before any disk abroad had the entry: %v", len(courierBatches.seen), write.answered)
		}
		s.finish(write)
	})
}

func TestAHolderDoesNotReadBehindItsCourier(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		end := s.deafen(venue)
		s.put(home, block, "1")
		read := s.read(venue, block)
		s.Advance(10 * time.Millisecond)
		end()
		if s.finish(read); !read.saw("1") {
			t.Errorf("a read after an answered write saw %s", read.Outcome.Got[0].JSON)
		}
	})
}

func TestWhatACouriersAnswerImpliesIsNotReadBehindIt(t *testing.T) {
	tell(t, func(s *stage) {
		first, implied, apart := s.create(venue), s.create(venue), s.create(venue)
		_, block := s.shopping()
		end := s.deafen(venue)
		s.submit(venue, s.Write(map[object.Key]string{first: "1", implied: "1"}))
		s.submit(venue, s.write(apart, "1"))
		s.submit(venue, s.write(block, "1"))
		s.Advance(10 * time.Millisecond)
		op := s.Write(map[object.Key]string{block: "2", implied: "2"})
		slices.Reverse(op.Keys) // so that the knot of the first write is the one that merges
		s.succeeded(s.Do(home, op))
		read, unrelated := s.read(venue, first), s.read(venue, apart)
		if s.Advance(10 * time.Millisecond); !unrelated.answered {
			t.Error("a read waited for a write that nobody could know of")
		}
		end()
		if s.finish(read); !read.saw("1") {
			t.Errorf("a read saw %s, after an answer that followed its write", read.Outcome.Got[0].JSON)
		}
	})
}

func TestALaterOperationDoesNotHideWhatACourierToldOf(t *testing.T) {
	tell(t, func(s *stage) {
		other := s.create(venue)
		_, block := s.shopping()
		end := s.deafen(venue)
		s.put(home, block, "1")
		s.submit(venue, s.Write(map[object.Key]string{other: "2", block: "2"}))
		read := s.read(venue, block)
		s.Advance(10 * time.Millisecond)
		end()
		if s.finish(read); read.saw("0") {
			t.Error("a read missed an answered write, because a later one was under way")
		}
	})
}

// An errand tells of its first piece of luggage, and only the parcel of the rest.
func TestAGiverReadsNoneOfTheLuggageThatHasLeft(t *testing.T) {
	tell(t, func(s *stage) {
		first, second, block, other := s.create(venue), s.create(venue), s.create(home), s.create(home)
		s.Advance(5 * time.Second)
		end := s.deafen(venue)
		intercept(s, func(l letter[*wire.Parcel]) bool { return l.to.Name == venue })
		s.succeeded(s.Do(venue, s.Write(map[object.Key]string{first: "1", second: "1", block: "1", other: "1"})))
		read := s.read(venue, second)
		s.Advance(10 * time.Millisecond)
		end()
		if s.Advance(time.Second); read.saw("0") {
			t.Error("a read saw an object as it left, after a write to it was answered")
		}
	})
}

func TestAGiverDoesNotReadWhatHasLeftByCourier(t *testing.T) {
	tell(t, func(s *stage) {
		cart, block := s.create(venue), s.create(home)
		s.Advance(5 * time.Second)
		end := s.deafen(venue)
		intercept(s, func(l letter[*wire.Parcel]) bool { return l.to.Name == venue })
		s.succeeded(s.Do(venue, s.Write(map[object.Key]string{cart: "1", block: "1"})))
		read := s.read(venue, cart)
		s.Advance(10 * time.Millisecond)
		end()
		if s.Advance(time.Second); read.saw("0") {
			t.Error("a read saw the cart as it left, after its purchase was answered")
		}
	})
}

func TestANameThatACourierToldOfIsListed(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		name, end := s.name(venue), s.deafen(venue)
		s.succeeded(s.Do(home, s.Write(map[object.Key]string{block: "1", name: "1"})))
		s.After(50*time.Millisecond, end)
		if page := s.List(venue, node.Query{Prefix: string(name), Limit: 10}); !slices.Contains(page.Keys, name) {
			t.Errorf("the listing has %v, after the creation of %s was answered", page.Keys, name)
		}
	})
}

// An object may leave by courier in the very entry that spills its receipts.
func TestAnArchiveIsNotSearchedBehindACourier(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		var first *object.Operation
		for i := range 256 { // with that of its creation, one more than an object carries
			op := s.write(block, strconv.Itoa(i))
			if s.succeeded(s.Do(venue, op)); i == 0 {
				first = op
			}
		}
		end := s.deafen(venue)
		s.put(home, block, "-1")
		found := watch(s, all[*wire.LookupResponse])
		s.Inject(s.Machine(home), s.Machine(venue), &wire.Lookup{
			From: s.shelf(home), Spill: object.Spill{Shelf: s.shelf(venue)}, Key: block, Age: wire.Age{ID: first.ID},
		})
		s.Advance(150 * time.Millisecond)
		end()
		if s.await("the archive's answer", found.any); found.seen[0].m.Receipt == nil {
			t.Error("the archive denied a receipt whose spill was committed")
		}
	})
}

func TestAHolderSendsWhatItsCourierDidNot(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		courierBatches := watch(s, all[*wire.CourierBatch])
		s.put(home, block, "1")
		courierBatches.seen[0].to.Pause()
		s.put(home, block, "2")
		s.put(home, block, "3")
		if resends := s.Machine(home).Core().Stats().Resends; len(courierBatches.seen) != 2 || resends > 0 {
			t.Errorf("%d pouches went to a paused courier, and the origin asked again %d times", len(courierBatches.seen)-1, resends)
		}
	})
}

func TestAParcelThatOvertakesIsKeptForItsTurn(t *testing.T) {
	tell(t, func(s *stage) {
		cart, block := s.shopping()
		other := s.create(home)
		held := intercept(s, func(l letter[*wire.Parcel]) bool { return l.from.Name == home })
		s.buy(cart, block, "1")
		s.await("the first parcel", held.any)
		second := s.buy(other, block, "2")
		s.await("the second parcel", func() bool { return len(held.seen) == 2 })
		slices.Reverse(held.seen)
		held.deliver(s)
		s.finish(second)
	})
}

// A link lets in a message of any size, and then drops what follows it. On a courier's link that is the log.
func TestAPouchStaysSmall(t *testing.T) {
	tell(t, func(s *stage) {
		_, block := s.shopping()
		large, values := strconv.Quote(strings.Repeat("x", 200<<10)), map[object.Key]string{block: "1"}
		for range 10 {
			cart := s.name(home)
			s.put(home, cart, large)
			values[cart] = "1"
		}
		courierBatches := watch(s, all[*wire.CourierBatch])
		s.succeeded(s.Do(home, s.Write(values)))
		s.put(venue, block, large)
		var reads []*call
		for range 40 {
			reads = append(reads, s.submit(home, &object.Operation{ID: s.NewID(), Keys: []object.Key{block}, Txn: &object.Txn{Get: []uint8{0}}}))
		}
		s.finish(reads...)
		for _, l := range courierBatches.seen {
			if size := len(wire.Append(nil, l.m)); size > 1<<20 {
				t.Errorf("a pouch from %s had %d bytes", l.from, size)
			}
		}
	})
}

// A courier's acknowledgement says that it sent its letters, and not that they arrived.
func TestACourierThatCannotGetThroughIsPassedOver(t *testing.T) {
	for lost, holder := range map[string]string{"parcels": home, "answers": venue} {
		t.Run(lost, func(t *testing.T) {
			tell(t, func(s *stage) {
				var writes []map[object.Key]string
				for i := range 5 {
					if writes = append(writes, map[object.Key]string{s.create(venue): "1"}); holder == home {
						writes[i][s.create(home)] = "1"
					}
				}
				courierBatches := watch(s, func(l letter[*wire.CourierBatch]) bool { return l.from.Name == holder })
				s.succeeded(s.Do(home, s.Write(writes[0])))
				first := courierBatches.seen[0]
				s.Cut([]*sim.Machine{first.to}, []*sim.Machine{s.MachineOf(first.m.Messages[0].To)})
				for _, values := range writes[1:] {
					s.Advance(500 * time.Millisecond)
					s.succeeded(s.Do(home, s.Write(values)))
				}
				if resends := s.Machine(home).Core().Stats().Resends; resends != 1 {
					t.Errorf("the origin asked again %d times in %d operations, want once", resends, len(writes)-1)
				}
			})
		})
	}
}
