package witness

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

const fellowVoter object.ProxyID = 2

// lone has at most a replica of shelf 1.
type lone struct {
	Replicas
	group *replica.Group
}

func (l lone) ShelfGroup(object.ShelfID) *replica.Group { return l.group }

type stateless struct{ replica.Machine }

func (stateless) Restore(*replica.Snapshot) error { return nil }
func (stateless) Size() int                       { return 0 }

// voter is a proxy that votes in shelf 1, and what it has sent.
type voter struct {
	*Witness
	sent []wire.Message
}

func newVoter(tb testing.TB, version format.Version) *voter {
	f := envtest.New()
	a := f.View.Edit()
	a.Format, a.Shelves = format.At(version), []atlas.Shelf{{ID: 1}}
	a.Shelves[0].Voters = []object.ProxyID{1, fellowVoter}
	f.Adopt(atlas.NewView(a))
	host := &replica.Host{Self: 1, Rand: rand.New(rand.NewPCG(1, 2))}
	host.Start()
	group, err := replica.Create(host, 1, replica.Genesis(replica.Plan{Voters: []object.ProxyID{1}}, 0, nil), stateless{})
	if err != nil {
		tb.Fatal(err)
	}
	v := &voter{Witness: New(f.Env, host, nil, lone{group: group}, nil)}
	v.Transmit = func(_ object.ProxyID, m wire.Message) { v.sent = append(v.sent, m) }
	return v
}

func (v *voter) send(messages ...wire.Message) {
	for _, m := range messages {
		if v.Stamp(m); !v.Delays(fellowVoter, m) {
			v.Transmit(fellowVoter, m)
		}
	}
}

func (v *voter) witnessed(mark object.Mark) { v.second.onSaved(&wire.MarkSaved{Mark: mark}) }

func TestNoPartOfAMoveReachesAVoterBeforeItHasAWitnessOrALogThatIsOne(t *testing.T) {
	parcel := func(express bool) *wire.Parcel {
		return &wire.Parcel{Parcel: &shelf.Parcel{Giver: 1, Taker: 2, Express: express, Objects: []*object.Object{{Key: "a"}}}}
	}
	for _, version := range []format.Version{format.Oldest, wire.LoggedMarksSince} {
		unlogged := version < wire.LoggedMarksSince
		for name, c := range map[string]struct {
			messages []wire.Message
			waits    bool
		}{
			"a parcel and its flush": {[]wire.Message{parcel(false), &wire.Flush{From: 1}}, unlogged},
			"an express parcel":      {[]wire.Message{parcel(true)}, unlogged},
			"a courier's parcel":     {[]wire.Message{&wire.Relay{Message: wire.Append(nil, parcel(false)), Mark: newVoter(t, version).Committed(1)}}, unlogged},
			"a take":                 {[]wire.Message{&wire.Taken{Taker: 1}}, unlogged},
			"a take behind a fence":  {[]wire.Message{&wire.Fenced{Taker: 1, Took: make([]shelf.Took, 1)}}, true},
			"an express give":        {[]wire.Message{&wire.GiveCommitted{Giver: 1}}, true},
			"a forward":              {[]wire.Message{&wire.UpdateDirectory{From: 1}}, true},
			"a directory's change":   {[]wire.Message{&wire.DirectoryUpdated{From: 1}}, true},
		} {
			t.Run(fmt.Sprintf("%s at version %d", name, version), func(t *testing.T) {
				v := newVoter(t, version)
				if v.send(c.messages...); c.waits && len(v.sent) > 0 {
					t.Fatalf("a %T has left", v.sent[0])
				}
				if c.waits {
					v.witnessed(v.Committed(1))
				}
				if !reflect.DeepEqual(v.sent, c.messages) {
					t.Errorf("it has sent %v", v.sent)
				}
				if mark, _ := wire.RestsOn(c.messages[0]); !unlogged && mark != nil && *mark != v.Committed(1) {
					t.Errorf("it has the mark %v", *mark)
				}
			})
		}
	}
}

// The origin is no voter, so it is the commit's witness, and must still be one after a crash.
func TestAnAnswerWaitsUntilItsMarkIsOnItsOriginsDisk(t *testing.T) {
	f := envtest.New()
	a := f.View.Edit()
	a.Shelves = []atlas.Shelf{{ID: 1, Voters: []object.ProxyID{2, 3, 5}}}
	f.Adopt(atlas.NewView(a))
	w, mark, released := New(f.Env, nil, nil, lone{}, nil), object.Mark{Shelf: 1, Term: 2, Index: 7}, false
	w.note(wire.KnownMark{Mark: mark})
	w.Confirm(&wire.Answer{Shelf: 1, Holder: 2, Mark: mark}, func(a *wire.Answer) { released = a != nil })
	w.saver.endRound(f.Now, true, w.known, func() uint64 { return 1 })
	early := released
	if w.saver.synced(1); early || !released {
		t.Errorf("it is released before the sync: %t, and after: %t", early, released)
	}
}

// A voter's own log stands for its mark, but only if its disk has the entry.
func TestAnAnswerAtAVoterWaitsForItsMarkUnlessItsLogHasTheEntry(t *testing.T) {
	v := newVoter(t, format.Newest)
	group := v.replicas.ShelfGroup(1)
	v.host.Send = func(object.ProxyID, *replica.Message) {}
	mark := object.Mark{Shelf: 1, Term: 2, Index: 2}
	group.Receive(fellowVoter, &replica.Message{Type: uint8(raftpb.MsgApp), Term: 2, LogTerm: 1, Index: 1, Entries: []replica.Entry{{Index: 2, Term: 2}}})
	group.Advance()
	v.note(wire.KnownMark{Mark: mark})
	v.witnessed(mark)
	passes := func() (released bool) {
		v.Confirm(&wire.Answer{Shelf: 1, Holder: fellowVoter, Mark: mark}, func(*wire.Answer) { released = true })
		return released
	}
	early := passes()
	_, serial, _ := v.host.Drain()
	if v.host.Synced(serial); early || !passes() {
		t.Errorf("it passes before the entry's sync: %t, and after: %t", early, passes())
	}
}
