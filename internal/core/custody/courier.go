package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A visitor or an answer that is bound for another region must wait for a commit.
// The entry goes to the next region, its acknowledgement comes back, and only then
// does the journey begin. A courier saves the way back. Once an entry lacks only the
// word of one replica abroad, the keeper hands that replica a pouch of the letters
// that wait for it. The replica sends them on as soon as it has the entry on disk,
// for that is the commit. Any replica that is more or less on the way will do.
//
// Nothing leaves before it is committed, so a failover has nothing new to find out.
// But the world may now hear of a commit before this keeper does. From the moment
// that a pouch is handed over, whoever would answer from Committed must first let
// it catch up: see knot.go.

const (
	// leastGain is what a courier must save to be worth its message.
	leastGain = 3 * time.Millisecond
	// courierTimeout is how late a courier's acknowledgement may be before the keeper
	// sends the letters itself. It then does without couriers for warinessLasts.
	courierTimeout = 25 * time.Millisecond
	courierBackoff = time.Second
	// regionBackoff is how long letters to a region go straight once one seems lost.
	regionBackoff = 10 * time.Second
	// courierBytes bounds the letters of one entry, which share a link with the log.
	courierBytes = 256 << 10
)

// deferredMessage is a message that waits for the next entry.
type deferredMessage struct {
	to object.ProxyID
	// write makes the message as the entry is proposed, given when that should commit.
	write   func(commitAt time.Duration) wire.Message
	message wire.Message
}

// courierBatch is the letters of one entry for one courier.
type courierBatch struct {
	courier replica.Courier
	// Parcels go first: an errand needs its luggage, and a visitor should be home
	// before its user's next step.
	parcels, others []deferredMessage
	depSets         []*depSet     // of the objects that they tell of
	gain            time.Duration // the least for any letter

	entry      uint64 // its number in this reign
	index      uint64 // and in the log
	proposedAt time.Duration
	handed     bool
}

// courierBatches are those whose entries have been proposed, until their letters have left.
type courierBatches struct {
	open []*courierBatch // oldest first
	// exposed is the last entry of this reign that a courier may have committed.
	exposed      uint64
	backoffUntil time.Duration
	// regionBackoff has the time until which no courier is used toward a region.
	regionBackoff map[atlas.RegionID]time.Duration
}

// SendViaCourier sends a message by courier once a new entry, with all changes so far, has
// committed. The message is about an object that the entry touches, or others tied to it.
// Entrust does nothing, and returns false, if no courier would be faster or has room.
func (k *Leader) SendViaCourier(to object.ProxyID, about object.Key, size int, write func(commitAt time.Duration) wire.Message) bool {
	p := k.courierBatchFor(to, size)
	if p != nil {
		p.others, p.depSets = append(p.others, deferredMessage{to: to, write: write}), append(p.depSets, k.depSetOf(about))
	}
	return p != nil
}

// parcelViaCourier is Entrust for an ordinary parcel.
func (k *Leader) parcelViaCourier(offer *wire.Parcel) bool {
	taker := offer.Parcel.Taker
	to := k.router.Holder(taker)
	p := k.courierBatchFor(to, offer.Msgsize())
	if p == nil {
		return false
	}
	p.parcels = append(p.parcels, deferredMessage{to: to, write: func(at time.Duration) wire.Message { return k.stamp(offer, at) }})
	for _, o := range offer.Parcel.Objects {
		p.depSets = append(p.depSets, k.depSetOf(o.Key))
	}
	k.OnCommit(NewEntry, func() {
		if k.router.Holder(taker) != to {
			k.Resend(taker)
		}
	})
	return true
}

// BackOffCouriers takes a sign that a letter to a proxy was lost. A courier that cannot
// reach it still acknowledges its entries, so nothing else would show that.
func (k *Leader) BackOffCouriers(to object.ProxyID) {
	if k.courierBatches.regionBackoff == nil {
		k.courierBatches.regionBackoff = map[atlas.RegionID]time.Duration{}
	}
	k.courierBatches.regionBackoff[k.router.RegionOf(to)] = k.router.Now + regionBackoff
}

// courierBatchFor finds the next entry's pouch for a letter to a proxy, or nil. Once a letter
// has found no room none does, so that no errand overtakes its luggage.
func (k *Leader) courierBatchFor(to object.ProxyID, size int) *courierBatch {
	courier, gain := k.bestCourier(k.router.RegionOf(to))
	if gain < leastGain {
		return nil
	}
	b := k.batch()
	if b.courierBytes += size; b.courierBytes > courierBytes {
		return nil
	}
	b.urgent = true
	for _, p := range b.courierBatches {
		if p.courier.ID == courier.ID {
			p.gain = min(p.gain, gain)
			return p
		}
	}
	p := &courierBatch{courier: courier, gain: gain}
	b.courierBatches = append(b.courierBatches, p)
	return p
}

// bestCourier finds the replica that would get a letter to a region soonest, and by how much.
func (k *Leader) bestCourier(there atlas.RegionID) (best replica.Courier, gain time.Duration) {
	view, here := k.router.View, k.router.Region
	// Under pull, objects that tour would leave too soon for any read to catch them.
	if there == here || view.Settings.Placement == atlas.Pull ||
		view.Version < atlas.FirstReplicated || k.router.Now < max(k.courierBatches.backoffUntil, k.courierBatches.regionBackoff[there]) {
		return best, 0
	}
	couriers, commit := k.group.Couriers()
	for _, c := range couriers {
		via := k.router.RegionOf(c.ID)
		if saved := commit + (view.RoundTrip(here, there)-c.RoundTrip-view.RoundTrip(via, there))/2; via != here && saved > gain {
			best, gain = c, saved
		}
	}
	return best, gain
}

// seal writes the letters of an entry that has just been proposed.
func (k *Leader) seal(courierBatches []*courierBatch) {
	var couriers []object.ProxyID
	for _, p := range courierBatches {
		couriers = append(couriers, p.courier.ID)
		p.entry, p.proposedAt = k.recognized+uint64(len(k.flying)), k.router.Now
		for _, letters := range [][]deferredMessage{p.parcels, p.others} {
			for i := range letters {
				letters[i].message = letters[i].write(k.router.Now + p.courier.RoundTrip/2)
			}
		}
	}
	k.courierBatches.open = append(k.courierBatches.open, courierBatches...)
	index := k.group.SendNow(couriers)
	for _, p := range courierBatches {
		p.index = index
	}
}

// tendCourierBatch takes a pouch's next step, and reports whether its letters have left.
func (k *Leader) tendCourierBatch(p *courierBatch) (left bool) {
	waited, committed := k.router.Now-p.proposedAt, p.entry <= k.recognized
	switch {
	case p.handed && k.group.Acknowledged(p.courier.ID, p.index):
		return true
	case p.handed && (!committed || waited < p.courier.RoundTrip+courierTimeout):
		return false
	case committed:
		if p.handed {
			k.courierBatches.backoffUntil = k.router.Now + courierBackoff
		}
		for _, l := range slices.Concat(p.parcels, p.others) {
			k.router.Send(l.to, l.message)
		}
		return true
	case waited < p.gain && k.group.LeaderTerm() == k.Term && k.group.Decisive(p.courier.ID, p.index):
		k.hand(p)
	}
	return false
}

func (k *Leader) hand(p *courierBatch) {
	p.handed, k.courierBatches.exposed = true, max(k.courierBatches.exposed, p.entry)
	for _, n := range p.depSets {
		n.root().exposed = max(n.root().exposed, p.entry)
	}
	m := &wire.CourierBatch{Shelf: k.ID(), Term: k.Term, Index: p.index}
	for _, l := range slices.Concat(p.parcels, p.others) {
		m.Messages = append(m.Messages, wire.Relay{From: k.router.Self, To: l.to, Message: wire.Append(nil, l.message)})
	}
	k.router.Send(p.courier.ID, m)
}
