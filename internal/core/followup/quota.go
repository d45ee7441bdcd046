package followup

import (
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

const (
	// MaxOnShelf is how many calls a shelf keeps, and how many messages for each endpoint.
	MaxOnShelf = 500_000
	// leastQuota is the memory that an endpoint's messages may take however little is spare. One that takes its messages needs no more.
	leastQuota = 4 << 20
)

// The details of an operation that was refused for the follow-ups that it would make.
const (
	TooMany      = "the holder has too many follow-ups pending or failed"
	EndpointFull = "the holder has too many messages pending or failed for an endpoint to which the call sends"
)

// Refusal says why an operation, whose objects are all here, may not make some follow-ups. It is "" if it may.
//
// Calls have one quota, and each endpoint has its own, so one that is down stops only the operations that send to it.
// A call that runs is not held to the calls' quota, or a shelf that is full of calls that each make two could never shrink.
func (k *Keeper) Refusal(op *object.Operation, made []*object.FollowUp) string {
	calls := 0
	for i, f := range made {
		if f.Message == nil {
			calls++
		} else if !k.within(k.messagesWith(f.Message.Endpoint, made[i:])) {
			return EndpointFull
		}
	}
	if calls > 0 && !op.RunsFollowUp() && k.leader.Draft.Calls()+calls > MaxOnShelf || !k.hasCarriers(op, len(made)) {
		return TooMany
	}
	return ""
}

// messagesWith measures what an endpoint would have, with those of some new follow-ups that are for it.
func (k *Keeper) messagesWith(endpoint string, made []*object.FollowUp) shelf.Messages {
	waiting := k.leader.Draft.MessagesFor(endpoint)
	for _, f := range made {
		if f.Message != nil && f.Message.Endpoint == endpoint {
			waiting.Add(f, 1)
		}
	}
	return waiting
}

// within lets an endpoint's messages take as much memory as they leave spare, as a switch does with the queues of its ports.
// One alone gets half of what was spare, and several together still leave some to everybody else.
func (k *Keeper) within(waiting shelf.Messages) bool {
	if waiting.Bytes <= leastQuota {
		return true
	}
	return waiting.Count <= MaxOnShelf && waiting.Bytes <= k.env.SpareMemory && k.pressure() == budget.None
}

func (k *Keeper) hasCarriers(op *object.Operation, added int) bool {
	if op.RunsFollowUp() {
		added--
	}
	draft := k.leader.Draft
	return added <= 0 || len(draft.Buckets) > 0 || len(draft.Objects.Get(lastResort(op)).FollowUps)+added <= maxCarried
}

// HasRoomFor reports whether no quota could refuse so many further follow-ups of any kind, with so many bytes.
func (k *Keeper) HasRoomFor(count, bytes int) bool {
	for waiting := range k.leader.Draft.AllMessages() {
		if !k.within(shelf.Messages{Count: waiting.Count + count, Bytes: waiting.Bytes + bytes}) {
			return false
		}
	}
	return k.leader.Draft.Calls()+count <= MaxOnShelf
}

// CanCarryAll reports whether an operation's own objects have room for as many follow-ups as it can make.
func (k *Keeper) CanCarryAll(op *object.Operation) bool {
	return len(k.leader.Draft.Objects.Get(lastResort(op)).FollowUps)+object.MaxFollowUps <= maxCarried
}

// full reports whether some quota is used up. Within a hundredth counts, or one that hovers there would be so only now and then.
func (k *Keeper) full() bool {
	nearly := func(n int) int { return n + n/99 }
	for waiting := range k.leader.Draft.AllMessages() {
		if !k.within(shelf.Messages{Count: nearly(waiting.Count), Bytes: nearly(waiting.Bytes)}) {
			return true
		}
	}
	return nearly(k.leader.Draft.Calls()) >= MaxOnShelf
}
