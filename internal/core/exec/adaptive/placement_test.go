package adaptive_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/dev/world"
)

// The world's first regions. Region n has shelf n+1.
const (
	osaka atlas.RegionID = iota
	tokyo
	seoul
	frankfurt
	virginia
	london
	regions
)

func view() *atlas.View {
	a := &atlas.Atlas{}
	for id := range regions {
		region := atlas.Region{Name: world.Regions()[id].Name}
		for other := range regions {
			region.RoundTrips = append(region.RoundTrips, world.RTT(int(id), int(other)))
		}
		a.Regions = append(a.Regions, region)
		a.Shelves = append(a.Shelves, atlas.Shelf{ID: object.ShelfID(id + 1), Region: id, State: atlas.Open})
	}
	return atlas.NewView(a)
}

func seen(shelf object.ShelfID, rate float32) wire.ObjectHint {
	return wire.ObjectHint{Place: object.Place{Shelf: shelf}, Seen: true, Rate: rate}
}

func TestHost(t *testing.T) {
	absent := wire.ObjectHint{Place: object.Place{Shelf: 1}, Seen: true, Absent: true}
	for name, c := range map[string]struct {
		hints []wire.ObjectHint
		want  object.ShelfID
	}{
		"the fewest idle objects move":    {[]wire.ObjectHint{seen(1, 0), seen(2, 0), seen(2, 0)}, 2},
		"idle objects go to a busy one":   {[]wire.ObjectHint{seen(1, 0), seen(1, 0), seen(2, 100)}, 2},
		"a warm object goes to a hot one": {[]wire.ObjectHint{seen(1, 10), seen(2, 5000)}, 2},
		"absent names weigh nothing":      {[]wire.ObjectHint{absent, absent, seen(2, 0)}, 2},
		"with nothing there, any will do": {[]wire.ObjectHint{absent}, 0},
	} {
		if got := adaptive.Host(c.hints, view()); got != c.want {
			t.Errorf("%s: the host is %d, want %d", name, got, c.want)
		}
	}
}

func TestOperationsAgreeOnTheHostOfTwoBusyObjects(t *testing.T) {
	one := adaptive.Host([]wire.ObjectHint{seen(1, 110), seen(4, 90)}, view())
	if other := adaptive.Host([]wire.ObjectHint{seen(4, 110), seen(1, 90)}, view()); one != other {
		t.Errorf("noise and the order of keys decide between shelves %d and %d", one, other)
	}
}

func run(stats *access.Stats, keys []object.Key, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	for _, key := range keys {
		stats.Call(key, from, now)
	}
	stats.Ran(keys, origin, from, now)
}

func TestWhereDemandTakesAnObject(t *testing.T) {
	for name, c := range map[string]struct{ demand, want []atlas.RegionID }{
		"all at home":          {[]atlas.RegionID{osaka}, nil},
		"all remote":           {[]atlas.RegionID{frankfurt}, []atlas.RegionID{frankfurt}},
		"split with a far one": {[]atlas.RegionID{osaka, frankfurt}, nil},
		"spread over Asia":     {[]atlas.RegionID{osaka, tokyo, seoul}, nil},
		"mostly in Europe":     {[]atlas.RegionID{london, london, frankfurt, london, virginia}, []atlas.RegionID{london}},
	} {
		stats, keys := access.NewStats(osaka), []object.Key{"a", "b"}
		var got []atlas.RegionID
		for i := range 1000 {
			now, from := time.Minute+time.Duration(i)*10*time.Millisecond, c.demand[i%len(c.demand)]
			run(stats, keys, object.ProxyID(from+1), from, now)
			if i%25 != 24 || i < 100 {
				continue
			}
			for _, m := range adaptive.Migrations(stats, stats.Review(now), view(), now) {
				got = append(got, m.To)
				if len(m.Keys) != len(keys) {
					t.Errorf("%s: %v go without the objects that they are used with", name, m.Keys)
				}
			}
		}
		got = slices.Compact(got)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it goes to %v, want %v", name, got, c.want)
		}
	}
}
