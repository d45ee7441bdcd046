package followup

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestShelvesThatChaseOneAtOnceShareNoOperation(t *testing.T) {
	followUp, taken := object.NewOpID(1e12, 1, 2), map[object.OpID]bool{}
	for shelf := range object.ShelfID(2000) {
		id := chaseID(followUp, shelf, 1e12)
		if taken[id] {
			t.Fatalf("shelf %d has another's ID, and would count its drop", shelf)
		}
		taken[id] = true
	}
}
