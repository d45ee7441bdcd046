package custody

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestMergedSetsAreExposedIfEitherWas(t *testing.T) {
	for _, exposed := range []object.Key{"a", "b"} {
		sets := depSets{}
		sets.union([]object.Key{"a"})
		sets.union([]object.Key{"b"})
		sets.find(exposed).expose(7)
		sets.union([]object.Key{"new", "a", "b"})
		for key := range sets {
			if got := sets.exposed(key); got != 7 {
				t.Errorf("%s was exposed in entry 7, and now %s is in entry %d", exposed, key, got)
			}
		}
	}
}
