package custody

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// behind returns a leader whose parcels to the far shelf, of one value each, have all been lost.
func behind(parcels, valueBytes int) *rig {
	stock, value := &shelf.Parcel{Giver: halfway, Taker: here, Number: 1}, make([]byte, valueBytes)
	for i := range parcels {
		stock.Objects = append(stock.Objects, &object.Object{Key: object.Key(fmt.Sprint(i)), Value: value})
	}
	r := lead(stocked(shelf.Change{Take: stock}), 1)
	for _, o := range stock.Objects {
		r.Handoff.Give(far, shelf.Transfer{Key: o.Key})
	}
	r.commitAll()
	sent[*wire.Parcel](r)
	return r
}

// answerGap has the far shelf confirm parcels and report a gap, and counts the parcels that are then sent.
func (r *rig) answerGap(taken int) int {
	r.Receive(&wire.Taken{Giver: here, Taker: far, Number: uint64(taken), Gap: true})
	return len(sent[*wire.Parcel](r))
}

func TestALaneCatchesUpTwiceAsFastWithEachRoundTrip(t *testing.T) {
	r, taken := behind(7*firstWindow, 1), 0
	for _, want := range []int{firstWindow, 2 * firstWindow, 4 * firstWindow, 0} {
		got := r.answerGap(taken)
		if got != want {
			t.Fatalf("after %d were taken, %d are sent, want %d", taken, got, want)
		}
		taken += got
	}
}

func TestATakerThatMakesProgressIsSentNoParcelAThirdTime(t *testing.T) {
	const parcels = 2 * firstWindow
	r, again := behind(parcels, 1), 0
	for taken := 0; taken < parcels; taken += parcels / 16 {
		again += r.answerGap(taken)
		r.env.Now += resendAfter
		r.Handoff.tick()
	}
	if again != parcels {
		t.Errorf("%d parcels were sent again, of %d", again, parcels)
	}
}

func TestParcelsThatAreLostAgainAreSentAgainAfterAProbe(t *testing.T) {
	r := behind(2*firstWindow, 1)
	r.answerGap(0)
	if early := r.answerGap(0); early > 0 {
		t.Fatalf("%d parcels are sent while their copies may be on the way", early)
	}
	r.env.Now += stalledAfter
	r.Handoff.tick()
	if probes, again := len(sent[*wire.Parcel](r)), r.answerGap(0); probes != 1 || again != firstWindow {
		t.Errorf("%d probes, and then %d parcels", probes, again)
	}
}

func TestLargeParcelsAreSentAgainAFewAtATime(t *testing.T) {
	const few = flightBytes / parcelBytes
	r := behind(4*few, parcelBytes)
	if first, next := r.answerGap(0), r.answerGap(2); first != few || next != 2 {
		t.Errorf("%d parcels are sent, and %d for the two that were taken", first, next)
	}
}

func TestALaneIsGivenNoMoreUntilItHasCaughtUp(t *testing.T) {
	const few = flightBytes / parcelBytes
	r := behind(2*few, parcelBytes)
	if r.answerGap(0); r.Handoff.CanGive(far) {
		t.Error("a new parcel could be put behind those that are yet to be sent again")
	}
	if r.answerGap(few); !r.Handoff.CanGive(far) {
		t.Error("all parcels are on the way, and yet no more can be given")
	}
}

// Bug 1640.
func TestASilentTakerIsNotFloodedWithCopiesOfALargeParcel(t *testing.T) {
	r, copies := behind(1, 200_000), 0
	for range 10 {
		r.env.Now += time.Second
		r.Handoff.tick()
		copies += len(sent[*wire.Parcel](r))
	}
	if copies != 2 {
		t.Errorf("%d copies were sent in ten seconds, want 2", copies)
	}
}

// Bug 1640.
func TestBulkWaitsForAParcelThatIsSentAgain(t *testing.T) {
	r := behind(1, 200_000)
	r.Handoff.resendTo(far)
	if room := r.maintenance.room(far); room > 0 {
		t.Errorf("there is room for %d bytes behind the copy", room)
	}
	r.Receive(&wire.Taken{Giver: here, Taker: far, Number: 1})
	if r.maintenance.room(far) <= 0 {
		t.Error("there is no room once it has been taken")
	}
}
