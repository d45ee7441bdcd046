package api

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Clients that come back as soon as they are refused would otherwise keep the oldest from ever being told.
func TestAFloodHoldsNoRefusalBackForEver(t *testing.T) {
	const poll, crowd = 50 * time.Millisecond, 2000
	v := &visitors{t: t}
	v.arrive(object.Low, crowd)
	for v.now < 4*defaultTimeout {
		v.poll(poll)
		v.arrive(object.Low, 2*refusalsPerPoll)
	}
	if first := slices.Index(v.told[:crowd], false); first >= 0 {
		t.Errorf("after %v, request %d is still untold", v.now, first)
	}
}
