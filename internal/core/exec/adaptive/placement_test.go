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
	"github.com/halden-market/fletch/internal/world"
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

func idle(object.ShelfID) float32 { return 0 }

func TestHost(t *testing.T) {
	absent := wire.ObjectHint{Place: object.Place{Shelf: 1}, Seen: true, Absent: true}
	for name, c := range map[string]struct {
		hints []wire.ObjectHint
		want  object.ShelfID
	}{
		"the fewest idle objects move":    {[]wire.ObjectHint{seen(1, 0), seen(2, 0), seen(2, 0)}, 2},
		"idle objects go to a busy one":   {[]wire.ObjectHint{seen(1, 0), seen(1, 0), seen(2, 100)}, 2},
		"a warm object goes to a hot one": {[]wire.ObjectHint{seen(1, 10), seen(2, 5000)}, 2},
		"a hot object need not be seen":   {[]wire.ObjectHint{seen(1, 0), {Place: object.Place{Shelf: 2}, Rate: 100}}, 2},
		"absent names weigh nothing":      {[]wire.ObjectHint{absent, absent, seen(2, 0)}, 2},
		"with nothing there, any will do": {[]wire.ObjectHint{absent}, 0},
	} {
		if got := adaptive.Host(c.hints, view(), idle); got != c.want {
			t.Errorf("%s: the host is %d, want %d", name, got, c.want)
		}
	}
}

func TestOperationsAgreeOnTheHostOfTwoBusyObjects(t *testing.T) {
	one := adaptive.Host([]wire.ObjectHint{seen(1, 110), seen(4, 90)}, view(), idle)
	if other := adaptive.Host([]wire.ObjectHint{seen(4, 110), seen(1, 90)}, view(), idle); one != other {
		t.Errorf("noise and the order of keys decide between shelves %d and %d", one, other)
	}
}

func TestInOneRegionWarmObjectsMeetWhereThereIsRoom(t *testing.T) {
	a := view().Atlas
	a.Shelves[1].Region = osaka
	for _, crowded := range []object.ShelfID{1, 2} {
		load := func(id object.ShelfID) float32 { return map[object.ShelfID]float32{crowded: 900}[id] }
		if host := adaptive.Host([]wire.ObjectHint{seen(1, 10), seen(2, 12)}, atlas.NewView(a), load); host == crowded {
			t.Errorf("they meet on the crowded shelf %d", host)
		}
	}
}

func TestAnObjectFollowsItsBuyersAndNotItsWatchers(t *testing.T) {
	stats := access.NewStats(osaka)
	now := time.Minute
	for range 200 {
		now += 10 * time.Millisecond
		run(stats, []object.Key{"seats"}, 1, london, now)
		for range 8 {
			stats.Read("seats", tokyo, 0, now)
		}
	}
	if got := adaptive.Migrations(stats, stats.Review(now), view(), now); len(got) != 1 || got[0].To != london {
		t.Errorf("its migrations are %v, want one to London", got)
	}
}

func TestASaleMigratesOnlyWithTheEventsThatItLatelySharedABasketWith(t *testing.T) {
	sale, other := []object.Key{"sale/block", "sale/counter"}, []object.Key{"other/block", "other/counter"}
	for basketEvery, want := range map[int][]object.Key{2000: sale, 40: slices.Concat(other, sale)} {
		stats := access.NewStats(osaka)
		now := time.Minute
		for i := range 2000 {
			now += 2 * time.Millisecond
			run(stats, sale, 1, london, now)
			if i%10 == 0 {
				run(stats, other, 2, osaka, now)
			}
			if i%basketEvery == 39 {
				run(stats, []object.Key{sale[0], other[0], sale[1], other[1]}, 2, osaka, now)
			}
		}
		got := adaptive.Migrations(stats, stats.Review(now), view(), now)
		if len(got) != 1 || !slices.Equal(slices.Sorted(slices.Values(got[0].Keys)), want) {
			t.Errorf("with a basket in every %d operations the migrations are %v, want one of %v", basketEvery, got, want)
		}
	}
}

func TestEventsThatShareBasketsGoHomeTogetherUnlessTheyWouldAlwaysBeLent(t *testing.T) {
	sale := []object.Key{"sale/block", "sale/counter"}
	a, b := []object.Key{"a/block", "a/counter"}, []object.Key{"b/block", "b/counter"}
	for withSaleEvery, want := range map[int][]object.Key{700: slices.Concat(a, b), 50: nil} {
		stats, now := access.NewStats(london), time.Minute
		for i := range 2000 {
			now += 2 * time.Millisecond
			run(stats, sale, 1, london, now)
			if i%10 == 0 {
				run(stats, [][]object.Key{a, b, a, b, slices.Concat(a, b)}[i/10%5], 2, osaka, now)
			}
			if i%withSaleEvery == 0 {
				run(stats, slices.Concat(a, sale), 2, osaka, now)
			}
		}
		var got []object.Key
		for _, m := range adaptive.Migrations(stats, stats.Review(now), view(), now) {
			got = append(got, m.Keys...)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("with the sale in a basket every %d ms, %v go home, want %v", 2*withSaleEvery, got, want)
		}
	}
}

func TestAnEventDoesNotLeaveInTheFirstLullBetweenItsTies(t *testing.T) {
	stats, began := access.NewStats(london), time.Minute
	sale, event := []object.Key{"sale/block", "sale/counter"}, []object.Key{"event/block", "event/counter"}
	for i := range 5000 {
		now := began + time.Duration(i)*2*time.Millisecond
		run(stats, sale, 1, london, now)
		if i%10 == 0 {
			run(stats, event, 2, osaka, now)
		}
		if i%50 == 0 && i < 1000 {
			run(stats, slices.Concat(event, sale), 2, osaka, now)
		}
		if i%125 == 124 && len(adaptive.Migrations(stats, stats.Review(now), view(), now)) > 0 {
			if quiet := now - began - 2*time.Second; quiet < 3*time.Second {
				t.Errorf("it leaves %v after its last tie", quiet)
			}
			return
		}
	}
	t.Error("it never leaves")
}

func TestAGroupDoesNotMigrateWhileItIsStillGathering(t *testing.T) {
	stats, now := access.NewStats(osaka), time.Minute
	buy := func(d time.Duration, keys ...object.Key) []adaptive.Migration {
		for end := now + d; now < end; now += 10 * time.Millisecond {
			run(stats, keys, 1, london, now)
		}
		return adaptive.Migrations(stats, stats.Review(now), view(), now)
	}
	stats.Import(wire.Usage{Key: "late", Rate: 50}, true, now)
	if got := buy(time.Second, "early", "late"); len(got) > 0 {
		t.Errorf("a second after one of them came, the migrations are %v", got)
	}
	if got := buy(time.Second, "early", "late"); len(got) != 1 {
		t.Errorf("after two seconds the migrations are %v", got)
	}
	neighbours, _ := stats.Export("late", now)
	stats.Import(neighbours, false, now)
	if got := buy(250*time.Millisecond, "early", "late"); len(got) != 1 {
		t.Errorf("just after a move within the region, the migrations are %v", got)
	}
}

func run(stats *access.Stats, keys []object.Key, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	for _, key := range keys {
		stats.Call(key, from, 0, now)
	}
	stats.Ran(&object.Operation{Keys: keys}, true, origin, from, now)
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
