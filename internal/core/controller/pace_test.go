package controller

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// moveAll plans to replace proxy 5 by 6 in four shelves, and counts those for which it was agreed.
func (f *fixture) moveAll(reporting ...object.ProxyID) (moved int) {
	a := f.machine.Atlas
	for id := object.ShelfID(len(a.Shelves) + 1); id <= 4; id++ {
		voters := []object.ProxyID{1, 3, 5}
		a.Shelves = append(a.Shelves, atlas.Shelf{ID: id, State: atlas.Open, Voters: voters, Constant: voters})
	}
	f.env.Now += downAfter
	for _, id := range reporting {
		f.news.hear(&atlas.Report{Proxy: id, Shelves: []atlas.ShelfReport{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}})
	}
	f.agree(func(p *plan) {
		voters := voterPlanner{plan: p, pace: newMovePacer(p, nil)}
		for i := range p.next.Shelves {
			voters.assign(&p.next.Shelves[i], []object.ProxyID{1, 3, 6})
			if slices.Contains(p.next.Shelves[i].Voters, 6) {
				moved++
			}
		}
	})
	return moved
}

func TestAProxyGetsAFewReplicasAtATime(t *testing.T) {
	f := newFixture()
	for range 2 {
		if moved := f.moveAll(1, 3, 5, 6); moved != maxIncoming {
			t.Fatalf("%d are on their way", moved)
		}
	}
	arrived := f.machine.Atlas.Shelf(1)
	arrived.Constant = arrived.Voters
	if moved := f.moveAll(1, 3, 5, 6); moved != maxIncoming+1 {
		t.Errorf("after one had arrived, %d had begun", moved)
	}
}

func TestASilentVoterIsReplacedEverywhereAtOnce(t *testing.T) {
	if moved := newFixture().moveAll(1, 3, 6); moved != 4 {
		t.Errorf("%d of 4 have begun", moved)
	}
}

func TestAChangeThatCannotFinishHoldsUpNoOther(t *testing.T) {
	f := newFixture()
	f.moveAll(1, 3, 5, 6)
	if moved := f.moveAll(1, 5, 6); moved != 4 {
		t.Errorf("%d of 4 have begun", moved)
	}
}
