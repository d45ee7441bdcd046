package node

import (
	"reflect"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/changefeed"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const fellowVoter object.ProxyID = 2

// voter is a proxy that votes in shelf 1, and what it has sent.
type voter struct {
	*witness
	sent []wire.Message
}

func newVoter(tb testing.TB) *voter {
	f := newFixture()
	a := f.View.Edit()
	a.Format, a.Shelves = format.At(wire.SecondWitnessSince), []atlas.Shelf{{ID: 1}}
	a.Shelves[0].Voters = []object.ProxyID{1, fellowVoter}
	f.Adopt(atlas.NewView(a))
	replicas := &replicaSet{env: f.Env, host: &replica.Host{Self: 1, Rand: fixedRand()}, recorder: changefeed.NewRecorder(nil)}
	replicas.host.Start()
	s := &shelfReplica{set: replicas, id: 1}
	var err error
	if s.group, err = replica.Create(replicas.host, 1, replica.Genesis(replica.Plan{Voters: []object.ProxyID{1}}, 0, nil), s); err != nil {
		tb.Fatal(err)
	}
	replicas.shelves = append(replicas.shelves, s)
	v := &voter{witness: newWitness(f.Env, replicas, nil)}
	v.transmit = func(_ object.ProxyID, m wire.Message) { v.sent = append(v.sent, m) }
	return v
}

func (v *voter) send(messages ...wire.Message) {
	for _, m := range messages {
		if v.stamp(m); !v.delays(fellowVoter, m) {
			v.transmit(fellowVoter, m)
		}
	}
}

func (v *voter) witnessed(mark object.Mark) { v.second.onSaved(&wire.MarkSaved{Mark: mark}) }

func parcelWith(key object.Key) *shelf.Parcel {
	return &shelf.Parcel{Giver: 1, Taker: 2, Objects: []*object.Object{{Key: key}}}
}

func TestNoPartOfAMoveReachesAVoterBeforeItHasAWitness(t *testing.T) {
	request := &wire.OpRequest{Route: wire.Route{Key: "b"}, Op: &object.Operation{Keys: []object.Key{"b", "a"}}}
	relayed := func(m wire.Message) wire.Message {
		return &wire.Relay{Message: wire.Append(nil, m), Mark: newVoter(t).committed(1)}
	}
	for name, messages := range map[string][]wire.Message{
		"a parcel, and what follows it": {&wire.Parcel{Parcel: parcelWith("a")}, request, &wire.Want{Route: wire.Route{Key: "a"}}, &wire.Flush{From: 1}},
		"those from a courier":          {relayed(&wire.Parcel{Parcel: parcelWith("a")}), relayed(request)},
		"a take":                        {&wire.Taken{Taker: 1}},
		"a take behind a fence":         {&wire.Fenced{Taker: 1, Took: make([]shelf.Took, 1)}},
		"an express give":               {&wire.GiveCommitted{Giver: 1}},
		"a directory's change":          {&wire.DirectoryUpdated{From: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVoter(t)
			if v.send(messages...); len(v.sent) > 0 {
				t.Fatalf("a %T has left", v.sent[0])
			}
			if v.witnessed(v.committed(1)); !reflect.DeepEqual(v.sent, messages) || len(v.parcels.leaving) > 0 {
				t.Errorf("it has sent %v, and %v are yet to leave", v.sent, v.parcels.leaving)
			}
		})
	}
}

func TestExpressParcelsKeepTheirOrderAndTellOfNoGiveWithoutAWitness(t *testing.T) {
	v := newVoter(t)
	entry := func(index uint64) object.Mark { return object.Mark{Shelf: 1, Term: 2, Index: index} }
	offer := func(number, restsOn, committed uint64) {
		parcel := parcelWith("a")
		parcel.Express, parcel.Number = true, number
		v.send(&wire.Parcel{Parcel: parcel, Committed: number - 1, Mark: entry(committed), Spare: committed - restsOn})
	}
	expect := func(want ...[2]uint64) {
		t.Helper()
		var got [][2]uint64
		for _, m := range v.sent {
			got = append(got, [2]uint64{m.(*wire.Parcel).Parcel.Number, m.(*wire.Parcel).Committed})
		}
		if v.sent = nil; !reflect.DeepEqual(got, want) {
			t.Fatalf("the numbers and committed gives are %v, not %v", got, want)
		}
	}
	v.witnessed(entry(10))
	offer(2, 10, 20)
	offer(3, 15, 30)
	offer(4, 10, 40)
	expect([2]uint64{2, 0})
	v.witnessed(entry(20))
	offer(5, 10, 50)
	expect([2]uint64{3, 0}, [2]uint64{4, 0}, [2]uint64{5, 1})
}
