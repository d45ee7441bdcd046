package atlas

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestEveryShelfOfAThousandHasABucket(t *testing.T) {
	a := &Atlas{Regions: []Region{{Name: "osaka"}}}
	for id := range object.ShelfID(1500) {
		state := Open
		if id%3 == 0 { // so that some numbers compete for a bucket
			state = Retiring
		}
		a.Shelves = append(a.Shelves, Shelf{ID: id + 1, State: state})
	}
	view, owners := NewView(a), map[object.ShelfID]bool{}
	for n := range object.BucketCount("") {
		owners[view.BucketShelf(object.BucketID{Number: uint16(n)})] = true
	}
	for _, s := range a.Shelves {
		if owners[s.ID] != (s.State == Open) {
			t.Fatalf("shelf %d, in state %v, has a bucket: %v", s.ID, s.State, owners[s.ID])
		}
	}
}
