package shelf

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// A service chooses its operation IDs, dates included. Looking one up happens on the core's thread, before any meter runs,
// so it must not cost more for the number of receipts that a busy object has spilled.
func TestNoChoiceOfIDMakesALookupReadAWholeArchive(t *testing.T) {
	const key, date, receipts = "counter", object.Millis(1_800_000_000_000), 1_000_000 // 3,300 writes a second, for five minutes
	var archive Archive
	for n := range uint64(receipts) {
		archive.add(Record{key, object.Receipt{ID: object.NewOpID(date, 0, n<<2), Outcome: make([]byte, 12)}})
	}
	first, chosen := object.NewOpID(date, 0, 0), object.NewOpID(date, 1, 0)
	binary.BigEndian.PutUint64(chosen[8:], binary.BigEndian.Uint64(chosen[8:])^digest(key, chosen)^digest(key, first))
	archive.Find(key, first) // builds the index
	began := time.Now()
	if decoded := testing.AllocsPerRun(1, func() { archive.Find(key, chosen) }); decoded > 100 {
		t.Errorf("one lookup decoded %.0f receipts, in %v", decoded, time.Since(began)/2)
	}
}
