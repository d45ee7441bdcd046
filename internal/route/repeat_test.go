package route

import (
	"testing"

	"github.com/halden-market/fletch/internal/wire"
)

func TestEachHopPassesOnce(t *testing.T) {
	const laterRun = 7 << 32
	r := &Router{Self: 1}
	for i, hop := range []struct {
		serial   uint64
		repeated bool
	}{
		{5, false}, {5, true},
		{3, false}, {3, true}, // overtaken
		{0, false}, {0, false}, // not numbered
		{window + 4, false}, {5, true}, {window + 3, false}, // the ring has turned
		{2, true}, // too late to tell
		{laterRun + 5, false}, {laterRun + 5, true},
	} {
		if got := r.Repeated(2, &wire.Seek{Serial: hop.serial}); got != hop.repeated {
			t.Errorf("hop %d, with serial %d: repeated is %v", i, hop.serial, got)
		}
	}
}
