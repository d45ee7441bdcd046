package shelf

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestADirectoryIsAnOrderedMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anyKey := func() object.Key {
		n := random.IntN(300)
		return object.Key(fmt.Sprint(n, strings.Repeat("x", []int{0, 20, object.MaxKeyBytes - 3}[n%3])))
	}
	var d Directory
	want := map[object.Key]object.Place{}
	for step := range 6000 {
		earlier, had := d.clone(), arrowsOf(want)
		if shrinking := step/1500%2 == 1; shrinking || step%4 == 0 {
			key := anyKey()
			d.delete(key)
			delete(want, key)
		} else {
			key, place := anyKey(), object.Place{Shelf: object.ShelfID(random.Uint32()), Moves: object.Moves(random.Uint64() >> random.IntN(64))}
			d.set(key, place)
			want[key] = place
		}
		if !slices.Equal(d.Arrows(), arrowsOf(want)) || !slices.Equal(earlier.Arrows(), had) {
			t.Fatalf("step %d: the directory or its copy has the wrong entries", step)
		}
		key, keys := anyKey(), slices.Sorted(maps.Keys(want))
		i, present := slices.BinarySearch(keys, key)
		if place, found := d.get(key); found != present || place != want[key] {
			t.Fatalf("step %d: %s is at %v", step, key, place)
		}
		if c := d.seek(key); c.valid() != (i < len(keys)) || c.valid() && c.key != keys[i] {
			t.Fatalf("step %d: seeking %s finds %q", step, key, c.key)
		}
		if step%500 == 0 {
			d = directoryOf(d.Arrows())
		}
	}
}

// arrowsOf lists some places in ascending order of key.
func arrowsOf(places map[object.Key]object.Place) []object.Arrow {
	arrows := make([]object.Arrow, 0, len(places))
	for key, place := range places {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	slices.SortFunc(arrows, func(a, b object.Arrow) int { return cmp.Compare(a.Key, b.Key) })
	return arrows
}
