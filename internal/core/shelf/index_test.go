package shelf

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAnIndexFindsExactlyItsCellsAsItGrowsAndShrinks(t *testing.T) {
	x := newIndex()
	var model []cell
	random := rand.New(rand.NewPCG(1, 2))
	for round, addShare := range []float64{0.9, 0.5, 0.05} {
		for n := range 3000 {
			if i := random.IntN(len(model) + 1); i == len(model) || random.Float64() < addShare {
				// These collide, and their run wraps round the table's end.
				c := cell{ofForward - 100 + keyHash(random.IntN(200)), int32(3000*round + n)}
				model = append(model, c)
				x.add(c)
			} else {
				x.remove(model[i])
				model = slices.Delete(model, i, i+1)
			}
		}
		found := 0
		for hash := ofForward - 100; hash < ofForward+100; hash++ {
			for at := range x.candidates(hash) {
				if found++; !slices.Contains(model, cell{hash, at}) {
					t.Fatalf("it has %v", cell{hash, at})
				}
			}
		}
		if found != len(model) || tooRoomy(4*found, len(x.cells)) {
			t.Fatalf("it finds %d of %d, in %d cells", found, len(model), len(x.cells))
		}
	}
}

func TestKeysWithOneHashAreKeptApart(t *testing.T) {
	var first, second object.Key
	seen := map[keyHash]object.Key{}
	for n := 0; first == ""; n++ {
		second = object.Key(strconv.Itoa(n))
		hash := hashOf(second, ofObject)
		first, seen[hash] = seen[hash], second
	}
	s, place := New(1), object.Place{Shelf: 2, Moves: 3}
	s.add(&object.Object{Key: first})
	s.Forwards.set(first, place)
	if s.Objects.Has(second) || s.Forwards.Get(second) == place {
		t.Fatalf("%s is taken for %s", second, first)
	}
	s.add(&object.Object{Key: second})
	draft := s.Draft()
	draft.remove(first)
	if draft.Objects.Get(second).Key != second || draft.Objects.Has(first) || draft.Forwards.Get(first) != place || !s.Objects.Has(first) {
		t.Error("removing one object from a draft has changed something else")
	}
}
