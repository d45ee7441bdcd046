package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/world"
)

// farVoterCluster has four proxies in each of ten regions, and returns the shelf of one in a region.
func farVoterCluster(home string) (*atlas.Atlas, *atlas.Shelf) {
	a := cluster(5, slices.Repeat([]int{4}, 10)...)
	a.Settings.FarVoter = true
	region, _ := world.Index(home)
	return a, &atlas.Shelf{Region: atlas.RegionID(region), Home: a.Proxies[4*region].ID}
}

// replan gives a shelf new voters, and names their regions.
func replan(a *atlas.Atlas, s *atlas.Shelf) string {
	s.Voters = newLayout(a).voters(s)
	var names []string
	for _, id := range s.Voters {
		names = append(names, a.Regions[a.Proxy(id).Region].Name)
	}
	return strings.Join(names, " ")
}

func TestTheFarVoterIsOnTheWayToOtherContinents(t *testing.T) {
	for home, want := range map[string]string{
		"tokyo":  "tokyo tokyo osaka seoul oregon",
		"oregon": "oregon oregon ohio virginia tokyo",
	} {
		if got := replan(farVoterCluster(home)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestTheFarVoterStaysWhileRoundTripsWaver(t *testing.T) {
	a, s := farVoterCluster("oregon")
	first := replan(a, s)
	const osaka = 0
	a.Regions[s.Region].RoundTrips[osaka] -= 6 * time.Millisecond
	if again := replan(a, s); again != first {
		t.Errorf("from %s to %s", first, again)
	}
	s.Voters = nil
	if fresh := replan(a, s); !strings.HasSuffix(fresh, "osaka") {
		t.Errorf("a new shelf has %s", fresh)
	}
}

func TestAShelfWhoseRegionIsLostHasNoFarVoter(t *testing.T) {
	a, s := farVoterCluster("tokyo")
	replan(a, s)
	for i := range a.Proxies {
		if a.Proxies[i].Region == s.Region {
			a.Proxies[i].State = atlas.Absent
		}
	}
	if got, want := replan(a, s), "osaka osaka seoul seoul singapore"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
