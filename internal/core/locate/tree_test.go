package locate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/property"
	"github.com/halden-market/fletch/internal/world"
)

func roundTrip(a, b atlas.RegionID) time.Duration { return world.RTT(int(a), int(b)) }

func cluster(sizes []int) *atlas.Atlas {
	a := &atlas.Atlas{}
	for region, parent := range locate.Shape(len(sizes), roundTrip) {
		a.Regions = append(a.Regions, atlas.Region{Name: world.Regions()[region].Name, Parent: parent})
		for range sizes[region] {
			a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(len(a.Proxies) + 1), Region: atlas.RegionID(region)})
		}
	}
	return a
}

// forest is the views of the proxies that are alive.
type forest map[object.ProxyID]*locate.Tree

// path follows each proxy's own opinion. It is nil if that leads nowhere.
func (f forest) path(from, to object.ProxyID) (path []object.ProxyID) {
	for at := from; f[at] != nil && !slices.Contains(path, at); at = f[at].Next(to) {
		path = append(path, at)
		if at == to {
			return path
		}
	}
	return nil
}

func (f forest) run(now *time.Duration, d time.Duration) {
	for end := *now + d; *now < end; *now += 50 * time.Millisecond {
		for _, view := range f {
			var answered []object.ProxyID
			view.Tick(*now, func(id object.ProxyID) { answered = append(answered, id) })
			for _, id := range answered {
				if f[id] != nil {
					view.Heard(id, true, *now, *now)
				}
			}
		}
	}
}

func (f forest) connected(t *testing.T) {
	for from := range f {
		for to := range f {
			there, back := f.path(from, to), f.path(to, from)
			slices.Reverse(back)
			if there == nil || !slices.Equal(there, back) {
				t.Fatalf("from %d to %d the path is %v, and backward it is %v", from, to, there, back)
			}
		}
	}
}

func TestTheAtlasGivesOnePathBetweenAnyTwoProxies(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		a, f := cluster(r.Ints(1, 12, 1, 3)), forest{}
		for i := range a.Proxies {
			a.Proxies[i].State = property.Pick(r, atlas.Up, atlas.Up, atlas.Down, atlas.Removed)
		}
		for _, p := range a.Proxies {
			if p.State == atlas.Up {
				f[p.ID] = locate.NewTree(p.ID, atlas.NewView(a))
			}
		}
		f.connected(t)
	})
}

// The atlas never hears of the death, so neighbours alone must notice.
func TestTheTreeHealsAroundAnyProxyAndTakesItBack(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		a, f, now := cluster(r.Ints(1, 10, 2, 3)), forest{}, time.Minute
		for _, p := range a.Proxies {
			f[p.ID] = locate.NewTree(p.ID, atlas.NewView(a))
		}
		victim := property.Pick(r, a.Proxies...).ID
		delete(f, victim)
		f.run(&now, 3*time.Second)
		f.connected(t)
		f[victim] = locate.NewTree(victim, atlas.NewView(a))
		f.run(&now, time.Second)
		f.connected(t)
	})
}

func TestAHubWhoseAnswersComeLateIsPassedOver(t *testing.T) {
	const delay = 2 * time.Second
	view, pings := locate.NewTree(3, atlas.NewView(cluster([]int{3}))), map[time.Duration]bool{}
	for now := time.Minute; now < time.Minute+3*delay; now += 50 * time.Millisecond {
		var prompt []object.ProxyID
		view.Tick(now, func(id object.ProxyID) {
			if id == 1 {
				pings[now] = true
			} else {
				prompt = append(prompt, id)
			}
		})
		for _, id := range prompt {
			view.Heard(id, true, now, now)
		}
		if pings[now-delay] {
			view.Heard(1, true, now-delay, now)
		}
		if now > time.Minute+delay && view.Hub(0) != 2 {
			t.Fatalf("after %v the hub is %d", now-time.Minute, view.Hub(0))
		}
	}
}

// trips lists the round trips between all regions along a tree, shortest first.
func trips(parents []atlas.RegionID) (trips []time.Duration) {
	a, f := cluster(slices.Repeat([]int{1}, len(parents))), forest{}
	for i, parent := range parents {
		a.Regions[i].Parent = parent
	}
	for _, p := range a.Proxies {
		f[p.ID] = locate.NewTree(p.ID, atlas.NewView(a))
	}
	for from := range f {
		for to := range f {
			path, trip := f.path(from, to), time.Duration(0)
			for i := range path[1:] {
				trip += roundTrip(a.Proxy(path[i]).Region, a.Proxy(path[i+1]).Region)
			}
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	return trips
}

func TestTheWorldsTreeBeatsEveryStar(t *testing.T) {
	regions := len(world.Regions())
	shaped := trips(locate.Shape(regions, roundTrip))
	for centre := range atlas.RegionID(regions) {
		star := trips(slices.Repeat([]atlas.RegionID{centre}, regions))
		if median := len(star) / 2; star[median] <= shaped[median] {
			t.Errorf("the median trip is %v, and %v in a star around region %d", shaped[median], star[median], centre)
		}
	}
	// A star is hard to beat in the tail, so that is held to the best tree that the design knew.
	if p99 := shaped[len(shaped)*99/100]; p99 > 442*time.Millisecond {
		t.Errorf("the slowest 1%% of trips take %v", p99)
	}
}

// minimumSpanningTree is Prim's, from region 0.
func minimumSpanningTree(regions int) []atlas.RegionID {
	parents, inside := make([]atlas.RegionID, regions), []atlas.RegionID{0}
	for len(inside) < regions {
		var next atlas.RegionID
		for region := range atlas.RegionID(regions) {
			for _, parent := range inside {
				if !slices.Contains(inside, region) && (next == 0 || roundTrip(region, parent) < roundTrip(next, parents[next])) {
					next = region
					parents[next] = parent
				}
			}
		}
		inside = append(inside, next)
	}
	return parents
}

// With -v this prints the table of journal/tree-shape.md.
func TestTheWorldsTreeBeatsTheMinimumSpanningTree(t *testing.T) {
	regions := len(world.Regions())
	p99 := func(trips []time.Duration) time.Duration { return trips[len(trips)*99/100] }
	var direct, bestStar []time.Duration
	for centre := range atlas.RegionID(regions) {
		if star := trips(slices.Repeat([]atlas.RegionID{centre}, regions)); bestStar == nil || p99(star) < p99(bestStar) {
			bestStar = star
		}
		for other := range atlas.RegionID(regions) {
			direct = append(direct, roundTrip(centre, other))
		}
	}
	slices.Sort(direct)
	shaped, spanning := trips(locate.Shape(regions, roundTrip)), trips(minimumSpanningTree(regions))
	for name, all := range map[string][]time.Duration{"direct": direct, "spanning": spanning, "star": bestStar, "shaped": shaped} {
		t.Logf("%s: p10 %v, median %v, p99 %v", name, all[len(all)/10], all[len(all)/2], p99(all))
	}
	if p99(shaped) >= p99(spanning) {
		t.Errorf("the slowest 1%% of trips take %v, and %v in the minimum spanning tree", p99(shaped), p99(spanning))
	}
}

func TestSoundingsTakeTheLeastOfRecentSamples(t *testing.T) {
	var s locate.RTTSamples
	now := time.Minute
	s.Add(1, 20*time.Millisecond, now)
	if s.Known(1) {
		t.Error("one sample is enough")
	}
	for range 2 {
		now += time.Second
		s.Add(1, 20*time.Millisecond, now)
	}
	for _, c := range []struct {
		samples int
		want    time.Duration
	}{{5, 20 * time.Millisecond}, {290, 20 * time.Millisecond}, {310, 90 * time.Millisecond}} {
		for range c.samples {
			now += time.Second
			s.Add(1, 90*time.Millisecond, now)
		}
		if got := s.RoundTrips(); !slices.Equal(got, []time.Duration{0, c.want}) {
			t.Errorf("after %d slow samples the round trips are %v", c.samples, got)
		}
	}
}

func TestAStraySampleDoesNotShortenARoundTrip(t *testing.T) {
	var s locate.RTTSamples
	for i, millis := range []time.Duration{40, 150, 150, 150, 150, 150, 80, 90, 150, 150} {
		s.Add(0, millis*time.Millisecond, time.Minute+time.Duration(i)*time.Second)
	}
	if got := s.RoundTrips()[0]; got != 150*time.Millisecond {
		t.Errorf("the round trip is %v", got)
	}
}

func TestOneFreezeDoesNotShortenARoundTrip(t *testing.T) {
	var s locate.RTTSamples
	now := time.Minute
	for range 5 {
		now += time.Second
		s.Add(0, 130*time.Millisecond, now)
	}
	now += time.Second
	for _, millis := range []time.Duration{110, 60, 10} { // these were under way when the clock stopped
		s.Add(0, millis*time.Millisecond, now)
	}
	if got := s.RoundTrips()[0]; got != 130*time.Millisecond {
		t.Errorf("the round trip is %v", got)
	}
}
