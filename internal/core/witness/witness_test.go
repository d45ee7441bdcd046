package witness

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

func TestAnAnswerOfAShelfThatTheAtlasLacksWaitsUntilItCanBeMarked(t *testing.T) {
	f := envtest.New()
	f.View.Format, f.View.Shelves = format.At(format.Oldest), nil
	w := New(f.Env, nil, nil, lone{}, nil)
	answer := &wire.Answer{Shelf: 1, Mark: object.Mark{Shelf: 1, Term: 2, Index: 3}}
	passed := 0
	take := func(from object.ProxyID, m wire.Message) {
		if w.Hear(m); !w.Holds(from, m) {
			passed++
		}
	}
	if take(2, answer); passed != 0 {
		t.Fatal("it has passed without a witness")
	}
	f.View.Shelves = []atlas.Shelf{{ID: 1}}
	take(2, answer)
	if passed != 1 || w.Mark(1) != answer.Mark {
		t.Errorf("it has passed %d times, and the mark is %v", passed, w.Mark(1))
	}
}

// crowdedSecondWitness has many neighbours, and four other proxies.
func crowdedSecondWitness() *secondWitness {
	f := envtest.New()
	a := f.View.Edit()
	a.Format, a.Shelves = format.At(format.Oldest), []atlas.Shelf{{ID: 1}}
	a.Shelves[0].Voters = []object.ProxyID{1}
	for range 2 * maxWitnessesAsked {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(len(a.Proxies) + 1)})
	}
	f.Adopt(atlas.NewView(a))
	return &secondWitness{env: f.Env, suspected: f.Near}
}

func TestAVoterAmongManySilentNeighboursFindsAWitnessElsewhere(t *testing.T) {
	s := crowdedSecondWitness()
	if asked := s.asked(s.shelf(1)); len(asked) != 1 || s.env.Near(asked[0]) {
		t.Errorf("it asks %v", asked)
	}
}

// BenchmarkMarkOfAnAnswer is all that marks add to an operation in the core: at its holder, and at its origin.
func BenchmarkMarkOfAnAnswer(b *testing.B) {
	w, answer := newVoter(b, format.Newest), &wire.Answer{Shelf: 1}
	for b.Loop() {
		answer.Mark = object.Mark{}
		w.Stamp(answer)
		w.Hear(answer)
	}
	if w.Mark(1).Index == 0 {
		b.Fatal("no mark was noted")
	}
}

func TestAVoterAsksAsManyWitnessesAsItMayThoughTheyShareARegion(t *testing.T) {
	s := crowdedSecondWitness()
	if candidates := s.shelf(1).candidates; len(candidates) != maxWitnessesAsked {
		t.Errorf("it would give up after %v", candidates)
	}
}
