package object

import (
	"crypto/sha256"
	"encoding/binary"
)

//msgp:tuple Operation Call Txn Condition Put Outcome Value

// Operation is one atomic step over up to MaxKeys objects. Exactly one of Call
// and Txn is set, unless it retries or drops a follow-up.
type Operation struct {
	ID OpID
	// Keys are distinct. Keys[:Writes] may be written, and if there are any,
	// Keys[0] carries the receipt. A call may also write those that it has found.
	Keys   []Key
	Writes uint8
	Call   *Call
	Txn    *Txn
	// Step is nil unless the operation acts on a follow-up.
	Step   *Step
	Caller Caller
	// Arrived is when the operation began to wait, or 0 if that is its ID's date. See wire.Age.
	Arrived Millis
	// User is nil for a service token, which the API has checked.
	User *User
	// Epoch is part of the ID's text.
	Epoch Epoch `since:"2"`
	// Canonical is the fingerprint that the operation would have with its JSON in canonical spelling, or 0 if that is its own.
	// Its receipt keeps that one, and so matches a retry however it is spelt.
	Canonical Fingerprint `since:"2"`
	// Found counts the keys at the end that the caller did not name, but a run of the call has asked for, with ctx.need.
	// They say what to gather for the next run, and are no part of the request.
	Found uint8 `since:"2"`
	// Prefixes are those of a service token that has any, and bound the keys that its call may find. They are for its origin.
	Prefixes []string `msg:"-"`
	// Priority is the highest that the caller asks for. Its origin goes by the lower of this and the procedure's.
	Priority Priority `msg:"-"`
	// Traced asks the origin for a trace of this attempt. It is not encoded, so a retry is the same request without it.
	Traced bool `msg:"-"`
	// Attempt is for its origin, and is not encoded either.
	Attempt Attempt `msg:"-"`
}

//msgp:ignore Attempt

// Attempt is what differs between a client's attempts at one request.
type Attempt struct {
	// Sent is when it left the client, by the cluster's clock as the client reckons that, or 0 if it does not say.
	Sent Millis
	// Judged is the version of the atlas that accepted its token. 0 stands for the origin's present one.
	Judged uint64
	// Waited is how long its proxy's gate has kept it.
	Waited Millis
}

// DatingSlack is how far a client's reckoning may be behind a shelf's wall clocks.
const DatingSlack Millis = 2000

// Rejudge is the detail of a failure for an attempt that was let in before a revocation.
const Rejudge = "some token has been revoked since this request was let in; send it again"

// Caller stands for whoever sent an operation, so that callers can be given fair
// shares of a holder's time. It grants nothing, and two callers may have the same.
type Caller uint32

// UserCaller is the operation's caller if that is a user, and 0 for a service token, which may stand for any number of them.
func (op *Operation) UserCaller() Caller {
	if op.User == nil && (op.Step == nil || !op.Step.ByUser) {
		return 0
	}
	return op.Caller
}

// BegunAt returns the operation, or a copy of it, as one that began to wait at some time.
func (op *Operation) BegunAt(began Millis) *Operation {
	if began == op.ID.Time() {
		began = 0 // ages that compare as equal must be equal
	}
	if began != op.Arrived {
		op = new(*op)
		op.Arrived = began
	}
	return op
}

// ReadsOne reports whether the operation only reads one object. Like any read, that is no reason to move it.
func (op *Operation) ReadsOne() bool { return op.Writes == 0 && len(op.Keys) == 1 && op.Step == nil }

// Call runs a deployed procedure.
type Call struct {
	Module   string
	Function string
	Args     []byte // JSON; empty for None
}

// Txn is a conditional batch of reads and writes. It names keys by their
// position in Operation.Keys.
type Txn struct {
	If  []Condition
	Get []uint8
	Put []Put
}

// Condition demands that a key has a version, where 0 means absent, or with
// Exists that it has any version but 0.
type Condition struct {
	Key     uint8
	Version Version
	Exists  bool
}

// Put gives a key a new value. An empty value deletes.
type Put struct {
	Key   uint8
	Value []byte
}

// Fingerprint tells different requests under one ID apart.
type Fingerprint uint64

// Fingerprint digests the whole request, but for what a token says beyond its user's name: a
// retry may come with a new token.
func (op *Operation) Fingerprint() Fingerprint {
	var scratch [512]byte
	anonymous := *op
	anonymous.Caller = 0
	anonymous.Arrived = 0
	anonymous.Epoch = 0
	anonymous.Canonical = 0
	anonymous.Keys, anonymous.Found = op.Named(), 0
	if op.User != nil {
		anonymous.User = &User{Subject: op.User.Subject}
	}
	encoded, _ := anonymous.MarshalMsg(scratch[:0])
	sum := sha256.Sum256(encoded)
	return Fingerprint(binary.BigEndian.Uint64(sum[:]))
}

// ReceiptFingerprint is what the operation's receipt knows it by.
func (op *Operation) ReceiptFingerprint() Fingerprint {
	if op.Canonical != 0 {
		return op.Canonical
	}
	return op.Fingerprint()
}

// Size is the bytes of the values or arguments that the operation carries.
func (op *Operation) Size() int {
	size := 0
	if op.Call != nil {
		size = len(op.Call.Args)
	} else if op.Txn != nil {
		for _, put := range op.Txn.Put {
			size += len(put.Value)
		}
	}
	return size
}

// Value is an object as clients and procedures see it. The zero Value is absent.
type Value struct {
	Version Version
	JSON    []byte
}

// Status says how an attempt ended.
type Status uint8

// The statuses, by what they promise. The comments give the HTTP status.
const (
	Succeeded Status = iota // 200

	// Rejected: the operation ran and said no. Final for its ID, and no effect.
	Rejected        // 409: reject(), or an error in the procedure
	ConditionFailed // 412 or 409

	// Refused: this attempt had no effect and never will.
	Invalid     // 400: an unknown region, an ID from the future
	NoProcedure // 404
	IDReused    // 422
	Overloaded  // 429
	Unavailable // 503

	// Unknown: it may have happened.
	TimedOut // 504
	TooOld   // 410
)

// Ran reports whether the status is the operation's final outcome.
func (s Status) Ran() bool { return s <= ConditionFailed }

// Refused reports whether the attempt provably had no effect and never will.
func (s Status) Refused() bool { return Invalid <= s && s <= Unavailable }

// Outcome is the answer to an operation.
type Outcome struct {
	Status Status
	Detail string // why, unless it succeeded
	Result []byte // a procedure's result, as JSON
	// Versions has every key's version afterwards, if the operation ran: those that were named, and then those in Found.
	Versions []Version
	// Got has what Txn.Get saw before the writes.
	Got []Value
	// Error is set if it was rejected for an error in its procedure, and not by reject().
	Error bool
	// Context is what a follow-up ran in, or a call that depended on its ctx. FollowUps is what it made.
	Context   *Context
	FollowUps []*FollowUp
	// Found is the keys that a call has asked for with ctx.need, in that order.
	Found []Key `since:"2"`
}

// Size is the bytes of the text and values in the outcome.
func (o *Outcome) Size() int {
	size := len(o.Detail) + len(o.Result) + FollowUpBytes(o.FollowUps)
	for _, value := range o.Got {
		size += len(value.JSON)
	}
	for _, key := range o.Found {
		size += len(key)
	}
	return size
}

// Effects is what an operation would do: the result of a Txn or a Call, before
// anything is stored. It has puts only if it succeeded.
//
//msgp:ignore Effects
type Effects struct {
	Outcome Outcome // all but Versions
	Puts    []Put   // by position among the named keys and then Outcome.Found
	// Lacking is set if a call has found a key whose object it could not be given. Only Outcome.Found then counts.
	Lacking bool
	// Ends is the follow-up that it would remove, if any.
	Ends *FollowUp
	// Fault is the text of a procedure's error, for the log. A user's outcome does not have it.
	Fault string
}

// Run evaluates the transaction on the values of the operation's keys.
func (t *Txn) Run(keys []Key, values []Value) Effects {
	for _, c := range t.If {
		have := values[c.Key].Version
		if c.Exists && have == 0 || !c.Exists && have != c.Version {
			return Effects{Outcome: Outcome{Status: ConditionFailed, Detail: "the condition on " + string(keys[c.Key]) + " does not hold"}}
		}
	}
	effects := Effects{Puts: t.Put}
	for _, key := range t.Get {
		effects.Outcome.Got = append(effects.Outcome.Got, values[key])
	}
	return effects
}
