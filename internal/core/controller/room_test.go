package controller

import (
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
			news:  &news{proxies: map[object.ProxyID]*proxyNews{id: {share: c.share}, voter: {share: c.voterShare}}},
			sizes: map[object.ShelfID]int{s.ID: 100},
			bytes: map[object.ProxyID]int{id: c.has, voter: c.voterHas},
		}
		if r.lacks(id, s) != c.lacks {
			t.Errorf("it is not so that %s", c.what)
		}
	}
}
