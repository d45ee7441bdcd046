package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Epoch is what a wall clock showed when this proxy's monotonic clock showed zero. Unlike
// a plain reading it does not age, so clocks that were read at different times can be compared.
type Epoch object.Millis

// EpochOf converts a reading of a wall clock that was taken at the monotonic time now.
func EpochOf(wall object.Millis, now time.Duration) Epoch {
	return Epoch(wall) - Epoch(now.Milliseconds())
}

// At is what the wall clock shows at the monotonic time now.
func (e Epoch) At(now time.Duration) object.Millis {
	return object.Millis(e + Epoch(now.Milliseconds()))
}

// Median sorts some clocks and returns the two in the middle, which are the same one if
// their number is odd. A minority of wrong clocks cannot move either beyond the right ones.
func Median(clocks []Epoch) (early, late Epoch) {
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}
