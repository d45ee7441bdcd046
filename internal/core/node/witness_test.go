package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// BenchmarkMarkOfAnAnswer is all that marks add to an operation in the core: at its holder, and at its origin.
func BenchmarkMarkOfAnAnswer(b *testing.B) {
	f := newFixture()
	f.View.Format, f.View.Shelves = format.At(wire.MarksSince), []atlas.Shelf{{ID: 1}}
	replicas := &replicaSet{env: f.Env, host: &replica.Host{Self: 1, Rand: fixedRand()}}
	replicas.host.Start()
	s := &shelfReplica{set: replicas, id: 1}
	var err error
	if s.group, err = replica.Create(replicas.host, 1, replica.Genesis(replica.Plan{Voters: []object.ProxyID{1}}, 0, nil), s); err != nil {
		b.Fatal(err)
	}
	replicas.shelves = append(replicas.shelves, s)
	w, answer := newWitness(f.Env, replicas, nil), &wire.Answer{Shelf: 1}
	for b.Loop() {
		answer.Mark = object.Mark{}
		w.stamp(answer)
		w.hear(answer)
	}
	if w.Mark(1).Index == 0 {
		b.Fatal("no mark was noted")
	}
}
