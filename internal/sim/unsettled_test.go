//go:build !race

package sim

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

// A change of timing in the core makes this another run. If it then passes, that does not show the bug to be gone.
func TestAClusterSettlesAfterALostRegionAndADrain(t *testing.T) {
	if knownbug.Fails(t, 227, "not settled after") {
		return
	}
	plan := Draw(183396758322)
	plan.DrawFreezes()
	if err := Run(plan).Err; err != nil {
		t.Fatal(err)
	}
}
