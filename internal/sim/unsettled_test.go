package sim

import "testing"

// This seed first showed bug 227. A change of timing in the core makes it another run.
func TestAClusterSettlesAfterALostRegionAndADrain(t *testing.T) {
	plan := Draw(183396758322)
	plan.DrawFreezes()
	if err := Run(plan).Err; err != nil {
		t.Fatal(err)
	}
}
