package shelf_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestAnIndexHidesNoReceipt(t *testing.T) {
	s, made := shelf.New(1), uint64(0)
	check := func(when string) {
		t.Helper()
		for n := range made + 1 {
			id := receipt(1, n).ID
			_, want := s.Objects.Get(key).Receipt(id)
			if got, found := s.Objects.Receipt(key, id); found != want || found && got.ID != id {
				t.Fatalf("%s, receipt %d of %d: found is %v", when, n, made, found)
			}
		}
	}
	next := func() object.Receipt {
		made++
		return receipt(1, made)
	}

	arrive(s, &object.Object{Key: key})
	for range 10 {
		for range 200 {
			apply(s, record(key, next()))
		}
		check("after new receipts")
		apply(s, shelf.Change{Spill: &shelf.Spill{Key: key, Count: len(s.Objects.Get(key).Receipts) - 150}})
		check("after a spill")
	}

	returning := *s.Objects.Get(key)
	returning.Receipts = append(returning.Receipts, next())
	apply(s, shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: 2}, Objects: []shelf.Transfer{{Key: key}}}})
	arrive(s, &returning)
	check("after a stay elsewhere")
}
