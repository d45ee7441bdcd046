package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

var partnered = shelf.Change{Partner: &shelf.Partner{Shelf: near}}

// deliver hands one leader the messages of one kind that another has sent, and counts them.
func deliver[M wire.ShelfMessage](from, to *rig) int {
	messages := sent[M](from)
	for _, m := range messages {
		to.Receive(m)
	}
	return len(messages)
}

func TestEachStepOfAMoveWaitsForItsCommit(t *testing.T) {
	giver, taker := lead(stocked(), 1), lead(shelf.New(far), 1)
	giver.Handoff.Give(far, shelf.Transfer{Key: keyA})
	giver.propose()
	giver.Resend(far)
	if deliver[*wire.Parcel](giver, taker) > 0 || giver.Handoff.Departing(keyA) == nil {
		t.Fatal("the parcel has left before its give committed")
	}
	giver.commitAll()
	deliver[*wire.Parcel](giver, taker)
	taker.propose()
	if !taker.Draft.Objects.Has(keyA) || deliver[*wire.Taken](taker, giver) > 0 {
		t.Fatal("the take should be in the draft, and not yet confirmed")
	}
	taker.commitAll()
	deliver[*wire.Taken](taker, giver)
	if busy := giver.Draft.BusyLanes(); len(busy) > 0 {
		t.Errorf("the giver still has parcels on %v", busy)
	}
}

func TestParcelsAreTakenInOrderAndOnce(t *testing.T) {
	giver, taker := lead(stocked(), 1), lead(shelf.New(far), 1)
	giver.Handoff.Give(far, shelf.Transfer{Key: keyA})
	giver.Handoff.Give(far, shelf.Transfer{Key: keyB})
	giver.commitAll()
	parcels := sent[*wire.Parcel](giver)
	taker.Receive(parcels[1])
	if taker.Draft.Objects.Len() > 0 {
		t.Fatal("the second parcel is taken first")
	}
	taker.Receive(parcels[0])
	taker.Receive(parcels[0])
	if keys := taker.Draft.Keys(); !slices.Equal(keys, []object.Key{keyA, keyB}) {
		t.Errorf("the taker has %v", keys)
	}
}

func TestASilentTakerIsOfferedItsParcelAgainAndGivenNoMore(t *testing.T) {
	r := lead(stocked(), 1)
	r.Handoff.Give(far, shelf.Transfer{Key: keyA})
	r.commitAll()
	r.env.Now += time.Minute
	r.Handoff.tick()
	if offers := len(sent[*wire.Parcel](r)); offers != 2 || r.Handoff.CanGive(far) || r.Draft.Objects.Has(keyA) {
		t.Errorf("%d offers; can give: %v; taken back: %v", offers, r.Handoff.CanGive(far), r.Draft.Objects.Has(keyA))
	}
}

// partners returns two leaders, of which the first may send express parcels to the second.
func partners() (giver, taker *rig) {
	giver, taker = lead(stocked(partnered), 1), lead(shelf.New(near), 1)
	deliver[*wire.Fence](giver, taker)
	taker.commitAll()
	deliver[*wire.Fenced](taker, giver)
	return giver, taker
}

func TestOnlyAnObjectWithoutUncommittedHistoryGoesByExpress(t *testing.T) {
	giver, taker := partners()
	giver.Touch(keyB)
	giver.Handoff.Give(near, shelf.Transfer{Key: keyA}, shelf.Transfer{Key: keyB})
	deliver[*wire.Parcel](giver, taker)
	if keys := taker.Draft.Keys(); !slices.Equal(keys, []object.Key{keyA}) {
		t.Errorf("before any commit the taker has %v", keys)
	}
}

func TestANewLeaderAdoptsTheExpressGivesThatItsPartnerTook(t *testing.T) {
	old, taker := partners()
	old.Handoff.Give(near, shelf.Transfer{Key: keyA})
	deliver[*wire.Parcel](old, taker)
	old.Handoff.Give(near, shelf.Transfer{Key: keyB}) // this parcel is late

	next := lead(stocked(partnered), 2)
	deliver[*wire.Fence](next, taker)
	if deliver[*wire.Fenced](taker, next) > 0 || next.Open() {
		t.Fatal("the new leader is answered, or open, before the fence has committed")
	}
	deliver[*wire.Parcel](old, taker)
	taker.commitAll()
	deliver[*wire.Fenced](taker, next)
	kept, taken := next.Draft.Keys(), taker.Draft.Keys()
	if !next.Open() || !slices.Equal(kept, []object.Key{keyB, keyC}) || !slices.Equal(taken, []object.Key{keyA}) {
		t.Errorf("open: %v; it has %v, and its partner %v", next.Open(), kept, taken)
	}
}

// In each case a later leader has had keyA, which it took back from a sealed shelf or revived, and has given it away.
func TestADeposedLeaderThatGetsASecondCopyOfAnObjectStops(t *testing.T) {
	later := []*object.Object{{Key: keyA, Moves: 9}}
	give := func(r *rig) { r.Handoff.Give(far, shelf.Transfer{Key: keyA}) }
	take := func(r *rig) {
		r.Receive(&wire.Parcel{Parcel: &shelf.Parcel{Giver: halfway, Taker: here, Number: 1, Objects: later}})
	}
	retrieve := func(r *rig) { r.Receive(&wire.Taken{Giver: here, Taker: far, Final: true}) }
	revive := func(r *rig) { r.Do(shelf.Change{Revive: &shelf.Revival{Objects: later}}) }
	for name, steps := range map[string][]func(*rig){
		"in a parcel":                    {take},
		"back from a sealed shelf":       {give, take, retrieve},
		"twice back from a sealed shelf": {give, take, give, retrieve},
		"from the plan of a recovery":    {give, take, revive},
	} {
		r := lead(stocked(), 1)
		for _, step := range steps {
			step(r)
		}
		r.propose()
		if r.Open() || len(r.raft.uncommitted) > 0 {
			t.Errorf("%s: open: %v; it proposes %d entries", name, r.Open(), len(r.raft.uncommitted))
		}
	}
}

func TestAPartnershipBeginsOnlyWithAGiveToAShelfThatAnswers(t *testing.T) {
	r := lead(stocked(), 1)
	r.Handoff.Give(near)
	if r.Draft.HasPartner(near) {
		t.Fatal("a give of nothing makes a partner")
	}
	r.Handoff.Give(near, shelf.Transfer{Key: keyA})
	r.commitAll()
	r.env.Now += 2 * stalledAfter
	r.Handoff.dropIdlePartners()
	r.commitAll()
	if r.Handoff.partnered(near) || r.Draft.HasPartner(near) {
		t.Error("a silent shelf is a partner again")
	}
}

// A parcel that goes by courier can be confirmed before its giver hears of the commit, and offers it to a new leader.
func TestALateOfferOfAConfirmedParcelDoesNotStallItsLane(t *testing.T) {
	r, lane := lead(stocked(), 1), shelf.Lane{Peer: far}
	r.Handoff.Give(far, shelf.Transfer{Key: keyA})
	r.commitAll()
	parcel := r.Draft.Lane(lane).Outbox[0]
	r.Receive(&wire.Taken{Giver: parcel.Giver, Taker: far, Number: parcel.Number})
	r.Handoff.giver.offer(lane, parcel)
	r.env.Now += time.Minute
	if !r.Handoff.CanGive(far) {
		t.Error("every parcel is confirmed, and yet no more can be given")
	}
}
