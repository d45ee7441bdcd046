package custody

import "testing"

func TestMergedSetsAreExposedIfEitherWas(t *testing.T) {
	for _, exposed := range []int{1, 2} {
		objects := []*history{{key: "new"}, {key: "a"}, {key: "b"}}
		union(objects[1])
		union(objects[2])
		objects[exposed].depSet().expose(7)
		union(objects...)
		for _, h := range objects {
			if got := h.exposed(); got != 7 {
				t.Errorf("%s was exposed in entry 7, and now %s is in entry %d", objects[exposed].key, h.key, got)
			}
		}
	}
}
