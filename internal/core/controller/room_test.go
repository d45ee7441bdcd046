package controller

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestRoomIsJudgedByHowFullProxiesAreAndNotByTheirBytes(t *testing.T) {
	for _, c := range []struct {
		what                             string
		has, share, voterHas, voterShare int
		lacks                            bool
	}{
		{"a small proxy is spared beside a large one with more bytes", 800, 1000, 900, 6000, true},
		{"a small proxy helps a large one that is as full", 800, 1000, 4800, 6000, false},
		{"a large proxy helps a small one that is as full", 4800, 6000, 800, 1000, false},
		{"a voter that has reported no share is taken to be as large", 800, 1000, 800, 0, false},
	} {
		a := cluster(3, 1, 1, 1)
		id, voter := a.Proxies[0].ID, a.Proxies[1].ID
		s := &atlas.Shelf{ID: 1, Voters: []object.ProxyID{voter}}
		r := &room{
			next:  a,
			news:  &news{proxies: []*proxyNews{nil, {share: c.share}, {share: c.voterShare}}},
			sizes: map[object.ShelfID]int{s.ID: 100},
			bytes: map[object.ProxyID]int{id: c.has, voter: c.voterHas},
		}
		if r.lacks(id, s) != c.lacks {
			t.Errorf("it is not so that %s", c.what)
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
		f.machine.Atlas.DeclareLost(f.machine.Atlas.Shelf(1))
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
		if size == heavy && !newRoom(&plan{next: a, news: f.news}).lacks(smallest, successor) {
			t.Error("the small proxy may join the successor before that has been filled")
		}
	}
}

func TestAHomeVotesThoughAnotherShelfHasTakenItsRoom(t *testing.T) {
	f := newFixture()
	a := f.withShelves()
	for _, p := range a.Proxies {
		f.news.proxy(p.ID).share = large
	}
	s := a.Shelf(1)
	s.Voters = leftOut(slices.Clone(s.Voters), []object.ProxyID{s.Home})
	l := newLayout(a)
	l.room = &room{next: a, news: f.news, sizes: map[object.ShelfID]int{s.ID: large * 2 / 5}, bytes: map[object.ProxyID]int{s.Home: large * 2 / 5}}
	if !l.room.lacks(s.Home, s) {
		t.Fatal("the home has room")
	}
	if voters := l.voters(s); !slices.Contains(voters, s.Home) {
		t.Errorf("the voters %v leave out the home, %d", voters, s.Home)
	}
}

func TestAHomeIsLeftOutOnlyIfItIsTooSmall(t *testing.T) {
	for _, c := range []struct {
		what                     string
		has, size, share, others int
		votes                    bool
	}{
		{"an equal home votes, however full it is", 600, 750, 1000, 1000, true},
		{"a small home takes what its predecessor can have had", 400, 400, 1000, 8000, true},
		{"a small home is not taken beyond its share", 600, 500, 1000, 8000, false},
		{"a small home is not filled by its shelf alone", 0, 750, 1000, 8000, false},
	} {
		f := newFixture()
		a := f.withShelves()
		s := a.Shelf(1)
		s.Voters = leftOut(slices.Clone(s.Voters), []object.ProxyID{s.Home})
		l := newLayout(a)
		l.room = &room{next: a, news: f.news, sizes: map[object.ShelfID]int{}, bytes: map[object.ProxyID]int{s.Home: c.has}}
		l.room.grow(s, c.size)
		for _, p := range a.Proxies {
			f.news.proxy(p.ID).share = c.others
		}
		f.news.proxy(s.Home).share = c.share
		if !l.room.lacks(s.Home, s) || slices.Contains(l.voters(s), s.Home) != c.votes {
			t.Errorf("it is not so that %s", c.what)
		}
	}
}

func TestWhatASuccessorHasRevivedIsCountedOnce(t *testing.T) {
	f, _ := withOneSmallProxy(heavy)
	f.machine.Atlas.DeclareLost(f.machine.Atlas.Shelf(1))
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
	f.machine.Atlas.DeclareLost(successor)
	successor = nameSuccessor()
	expect("once that successor is lost too", heavy)
}
