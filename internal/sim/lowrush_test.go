package sim

import "testing"

// This seed first showed bug 373.
func TestARushUnderLoweredThresholdsEndsWithinItsAllowance(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	plan := Draw(571961045395)
	if plan.rushAllowance() == 0 {
		t.Fatal("the seed no longer has such a rush")
	}
	if err := Run(plan).Err; err != nil {
		t.Error(err)
	}
}
