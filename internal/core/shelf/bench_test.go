package shelf_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// BenchmarkWholeState times what goes over a whole shelf. An election waits for Draft, and
// the core for Snapshot. A replica that kept only its log would need Restore before it could lead.
func BenchmarkWholeState(b *testing.B) {
	for _, count := range []int{5_000, 500_000} {
		s := withBuckets()
		for n := range count {
			name := object.Key(fmt.Sprintf("cart/%d@osaka", n))
			apply(s, shelf.Change{Allocate: name}, write(name, make([]byte, 220), 1), record(name, receipt(1000, 1)))
		}
		image := s.Snapshot().Bytes()
		s, _ = shelf.Restore(1, image)
		for _, step := range []struct {
			name string
			do   func()
		}{
			{"Draft", func() { s.Draft() }},
			{"Snapshot", func() { s.Snapshot() }},
			{"Encode", func() { _ = s.Snapshot()(io.Discard) }},
			{"Restore", func() { _, _ = shelf.Restore(1, image) }},
		} {
			b.Run(fmt.Sprint(step.name, "/", count), func(b *testing.B) {
				for b.Loop() {
					step.do()
				}
			})
		}
	}
}

// BenchmarkCommitOfVisits applies a sale's entries as a leader does: long after it made them, and so with cold caches.
func BenchmarkCommitOfVisits(b *testing.B) {
	const parcels, carts, forwardsLast = 25, 3, 200
	s, other := withBuckets(), make([]byte, 64<<20)
	for n := range 10_000 {
		apply(s, shelf.Change{Allocate: object.Key(fmt.Sprintf("cart/%d@osaka", n))})
	}
	for range 100 {
		s.Objects.Pack()
	}
	name := func(entry, parcel, cart int) object.Key {
		return object.Key(fmt.Sprintf("cart/%d@frankfurt", (entry*parcels+parcel)*carts+cart))
	}
	var took time.Duration
	for n := 0; b.Loop(); n++ {
		var entry shelf.Entry
		for p := range parcels {
			lane := shelf.Lane{Peer: object.ShelfID(2 + p)}
			take, give := &shelf.Parcel{Giver: lane.Peer, Taker: 1, Number: uint64(n + 1)}, &shelf.Give{Lane: lane}
			var drop []object.Arrow
			for c := range carts {
				take.Objects = append(take.Objects, &object.Object{Key: name(n, p, c), Home: lane.Peer, Receipts: []object.Receipt{receipt(1000, 1)}})
				drop = append(drop, object.Arrow{Key: name(n-forwardsLast, p, c), Place: object.Place{Shelf: lane.Peer, Moves: 1}})
				if cart := name(n-1, p, c); n > 0 {
					expiry := &shelf.Schedule{Key: cart, FollowUp: &object.FollowUp{Call: &object.Call{}, Keys: []object.Key{cart}}}
					entry = append(entry, write(cart, []byte("1"), 1), record(cart, receipt(2000, 1)), shelf.Change{Schedule: expiry})
					give.Objects = append(give.Objects, shelf.Transfer{Key: cart})
				}
			}
			entry = append(entry, shelf.Change{Take: take}, shelf.Change{Give: give}, shelf.Change{DropForwards: drop})
			entry = append(entry, shelf.Change{Forget: &shelf.Through{Lane: lane, Number: uint64(n)}})
		}
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		for i := range entry {
			s.Apply(&entry[i])
		}
		took += time.Since(began)
	}
	b.ReportMetric(float64(took)/float64(b.N*parcels*carts), "ns/visit")
}
