package controller

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAStepMayFillAProxyAsFarAsItsShelfNeedsIt(t *testing.T) {
	const size, share = 1 << 20, 10 << 20
	for _, c := range []struct {
		what             string
		has, logs, share int
		fits             []need
	}{
		{"no write would be refused", 5 * size, 0, share, []need{planned, repair, rescue}},
		{"large writes would be refused", 6 * size, 0, share, []need{repair, rescue}},
		{"its logs count", 5 * size, size, share, []need{repair, rescue}},
		{"checkouts would be refused", 8 * size, 0, share, []need{rescue}},
		{"all of its share would be taken", 9 * size, 0, share, nil},
		{"a larger proxy has more room", 9 * size, 0, 2 * share, []need{planned, repair, rescue}},
		{"it has no limit", 9 * size, 0, 0, []need{planned, repair, rescue}},
	} {
		a := cluster(3, 1, 1, 1)
		id, s := a.Proxies[0].ID, &atlas.Shelf{ID: 1, Voters: []object.ProxyID{a.Proxies[1].ID}}
		r := &room{
			next:  a,
			news:  &news{proxies: []*proxyNews{nil, {share: c.share, logs: c.logs}}},
			sizes: map[object.ShelfID]int{s.ID: size},
			bytes: map[object.ProxyID]int{id: c.has},
		}
		if fits := slices.DeleteFunc([]need{planned, repair, rescue}, func(why need) bool { return r.lacks(id, s, why) }); !slices.Equal(fits, c.fits) {
			t.Errorf("where %s, the steps %v fit, and not %v", c.what, fits, c.fits)
		}
	}
}

const large, small, heavy = 1 << 30, 1 << 20, 1 << 22

// withOneSmallProxy has open shelves, of which the first is stranded. The small proxy votes in all but that one.
// Nothing is known of that shelf's size if it is 0.
func withOneSmallProxy(size int) (f *fixture, smallest object.ProxyID) {
	f = newFixture()
	a := f.withShelves()
	for _, p := range a.Proxies {
		f.news.proxy(p.ID).share = large
		if !slices.Contains(a.Shelf(1).Voters, p.ID) {
			smallest = p.ID
		}
	}
	f.news.proxy(smallest).share = small
	for i := range a.Shelves {
		s := &a.Shelves[i]
		s.State = atlas.Open
		if i > 0 && !slices.Contains(s.Voters, smallest) {
			s.Voters = append(slices.Clone(s.Voters[:4]), smallest)
		}
	}
	a.Shelf(1).Stranded = true
	if size > 0 {
		f.tellSize(size)
	}
	return f, smallest
}

func (f *fixture) tellSize(size int) {
	news := f.news.shelf(1)
	news.Bytes, news.holder = size, 1
}

func (f *fixture) retireFirstShelf() *atlas.Shelf {
	return f.agree(func(p *plan) {
		p.room = newRoom(p)
		shelfPlanner{p}.disown(p.next.Shelf(1))
		shelfPlanner{p}.retireOrphan(p.next.Shelf(1))
	}).Shelf(1)
}

func TestAShelfGetsNoSuccessorThatMayLackRoom(t *testing.T) {
	for _, c := range []struct {
		what          string
		size          int
		voters, taker atlas.ProxyState
	}{
		{"its size is unknown", 0, atlas.Up, atlas.Up},
		{"its voters are all absent", heavy, atlas.Absent, atlas.Up},
		{"the small proxy is down", heavy, atlas.Up, atlas.Down},
	} {
		f, smallest := withOneSmallProxy(c.size)
		for _, id := range f.machine.Atlas.Shelf(1).Voters {
			f.machine.Atlas.Proxy(id).State = c.voters
		}
		f.machine.Atlas.Proxy(smallest).State = c.taker
		if s := f.retireFirstShelf(); s.State != atlas.Open {
			t.Errorf("it retires into shelf %d while %s", s.Successor, c.what)
		}
		f.tellSize(small / 2)
		if s := f.retireFirstShelf(); s.State != atlas.Retiring {
			t.Errorf("with room, it does not retire though %s", c.what)
		}
	}
}

func TestARecoveryPrefersProxiesWithRoomButWaitsForNone(t *testing.T) {
	for _, size := range []int{0, heavy, 2 * large} {
		f, smallest := withOneSmallProxy(size)
		f.machine.Atlas.Losses().Declare(f.machine.Atlas.Shelf(1))
		f.machine.Atlas.Shelf(1).Home = smallest
		a := f.agree(func(p *plan) {
			p.room = newRoom(p)
			recoveryPlanner{p, newLayout(p.next), &lossFence{}}.recover()
		})
		successor := a.Shelf(a.Shelf(1).Successor)
		if successor == nil {
			t.Fatalf("a shelf of %d bytes gets no successor", size)
		}
		if size < large && slices.Contains(successor.Voters, smallest) {
			t.Errorf("a shelf of %d bytes is recovered on the small proxy", size)
		}
		if size == heavy && !newRoom(&plan{next: a, news: f.news}).lacks(smallest, successor, rescue) {
			t.Error("the small proxy may join the successor before that has been filled")
		}
	}
}

func TestNoOtherShelfTakesTheRoomThatAHomeNeeds(t *testing.T) {
	f := newFixture()
	a := f.withShelves()
	for _, p := range a.Proxies {
		f.news.proxy(p.ID).share = large
	}
	own := a.Shelf(1)
	other := &a.Shelves[slices.IndexFunc(a.Shelves, func(s atlas.Shelf) bool { return !slices.Contains(s.Voters, own.Home) })]
	own.Voters = leftOut(slices.Clone(own.Voters), []object.ProxyID{own.Home})
	f.news.shelf(own.ID).Bytes, f.news.shelf(other.ID).Bytes = large/2, large/2
	l := newLayout(a)
	l.room = newRoom(&plan{next: a, news: f.news})
	if !l.room.lacks(own.Home, other, rescue) {
		t.Error("another shelf may take its room")
	}
	if voters := l.voters(own); !slices.Contains(voters, own.Home) {
		t.Errorf("the voters %v leave out the home, %d", voters, own.Home)
	}
}

func TestWhatASuccessorHasRevivedIsCountedOnce(t *testing.T) {
	f, _ := withOneSmallProxy(heavy)
	f.machine.Atlas.Losses().Declare(f.machine.Atlas.Shelf(1))
	nameSuccessor := func() *atlas.Shelf {
		a := f.agree(func(p *plan) { recoveryPlanner{p, newLayout(p.next), &lossFence{}}.recover() })
		return a.Shelf(a.Shelf(1).Successor)
	}
	successor := nameSuccessor()
	expect := func(when string, want int) {
		t.Helper()
		r := newRoom(&plan{next: f.machine.Atlas, news: f.news})
		if size, has := r.sizes[successor.ID], r.bytes[successor.Home]; size != want || has != want {
			t.Errorf("%s, the successor counts as %d bytes and its home as %d, and not %d", when, size, has, want)
		}
	}
	expect("at first", heavy)
	news := f.news.shelf(successor.ID)
	news.Bytes, news.WaitingOn = small, &atlas.WaitingOn{Shelves: []object.ShelfID{2}}
	expect("while it waits with a part of the plan", heavy)
	news.Bytes, news.WaitingOn = heavy, nil
	expect("once it has revived all", heavy)
	f.machine.Atlas.Losses().Declare(successor)
	successor = nameSuccessor()
	expect("once that successor is lost too", heavy)
}
