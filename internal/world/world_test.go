package world

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"
)

func TestEmbeddedCopyIsCurrent(t *testing.T) {
	root, err := os.ReadFile("../../world.json")
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(root, source) {
		t.Fatal("internal/world/world.json differs from world.json: copy it again")
	}
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	regions := Regions()
	for i, a := range regions {
		for j, b := range regions {
			if rtt := RTT(i, j); rtt != Between(b.Name, a.Name) || (rtt == 0) != (i == j) {
				t.Errorf("%s to %s takes %v, and %v back", a.Name, b.Name, rtt, RTT(j, i))
			}
		}
	}
}

func TestLookups(t *testing.T) {
	if got := Between("osaka", "frankfurt"); got != 131*time.Millisecond {
		t.Errorf("osaka to frankfurt takes %v", got)
	}
	if got := Between("osaka", "atlantis"); got != 0 {
		t.Errorf("osaka to an unknown region takes %v", got)
	}
	if got := ByDistance(3, 5); !slices.Equal(got, []int{4, 2, 0, 1}) {
		t.Errorf("nearest to frankfurt: %v", got)
	}
}
