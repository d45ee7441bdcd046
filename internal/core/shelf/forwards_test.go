package shelf

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestForwardsAreOneOrderedMap(t *testing.T) {
	const many = hashedForwards
	f := &New(1).Forwards
	model, random := map[object.Key]object.Place{}, rand.New(rand.NewPCG(1, 2))
	for _, setShare := range []float64{0.9, 0.5, 0.02} {
		for n := range 4 * many {
			key := object.Key(strconv.Itoa(random.IntN(2 * many)))
			if random.Float64() < setShare {
				model[key] = object.Place{Shelf: 1, Moves: object.Moves(n)}
				if random.IntN(8) == 0 {
					f.set(key, model[key])
				} else {
					f.setVisitor(key, model[key])
				}
			} else {
				delete(model, key)
				f.delete(key)
			}
		}
		arrows, clone := f.Arrows(), f.Clone()
		if len(arrows) != len(model) || f.Len() != len(model) {
			t.Fatalf("%d are listed and %d counted, of %d", len(arrows), f.Len(), len(model))
		}
		for i, key := range slices.Sorted(maps.Keys(model)) {
			want := object.Arrow{Key: key, Place: model[key]}
			if taken := clone.TakeFirst(); arrows[i] != want || taken != want || f.Get(key) != want.Place {
				t.Fatalf("%v is listed as %v, taken as %v and found as %v", want, arrows[i], taken, f.Get(key))
			}
		}
	}
}

// A visit drops its cart's forward and makes another. The keys lie all over the heap, as they came in messages.
func BenchmarkForwardsOfVisits(b *testing.B) {
	f := &New(1).Forwards
	keys := make([]object.Key, 200_000)
	for i, n := range rand.Perm(len(keys)) {
		name := "cart/" + strconv.Itoa(n) + "@frankfurt"
		keys[i] = object.Key((name + string(make([]byte, 1000)))[:len(name)])
	}
	const kept = 40_000
	for i := 0; b.Loop(); i++ {
		key := keys[(i+kept)%len(keys)]
		f.delete(key)
		f.setVisitor(key, object.Place{Shelf: 1})
		f.Get(keys[i%len(keys)])
		f.delete(keys[i%len(keys)])
	}
}
