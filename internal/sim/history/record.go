// Package history records what clients sent and got back, and checks all of it
// against Fletch's promises: that some one order of the operations, which agrees
// with real time, explains every version, value and result that anyone saw.
//
// A history starts from an empty store and has every write that was sent to it, and every
// follow-up that ran, recorded as if a client had sent it.
package history

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/record.go encoding_gen.go
//msgp:tuple Record

// Record is one operation as its client saw it, over all of its attempts.
// Records that share an ID count as further attempts of one operation, so an ID
// that is sent again later may simply be recorded again.
type Record struct {
	// Op is the request. A read has one key, no ID, and neither Call nor Txn.
	//
	// The keys that a call has found are in its outcome. If that is unknown, Op must have
	// all that it may have found (see WithFound), or its writes will seem to have no writer.
	Op object.Operation
	// Sent is a time no later than the first attempt left, and Answered one no
	// earlier than Outcome arrived. All records count from one origin, such as
	// 1970. Answered means nothing unless the operation ran.
	Sent, Answered time.Duration
	// Outcome is the first answer that says the operation ran. Failing that it is
	// a refusal if every attempt was refused, and otherwise TimedOut or TooOld.
	//
	// Versions follows the named keys and then Found, and Got follows Op.Txn.Get. A read that succeeded
	// has its value in Got[0], which is the zero Value for an absent key.
	Outcome object.Outcome
	// Others are the answers to duplicates that ran and differ from Outcome.
	Others []object.Outcome
}

// Begin starts the record of an operation. Its outcome is unknown until Answer
// says otherwise.
func Begin(op *object.Operation, sent time.Duration) Record {
	return Record{Op: *op, Sent: sent, Outcome: object.Outcome{Status: object.TimedOut}}
}

// BeginRead starts the record of a read.
func BeginRead(key object.Key, sent time.Duration) Record {
	return Begin(&object.Operation{Keys: []object.Key{key}}, sent)
}

// Answer notes the answer to one attempt. Only an answer that says the operation
// ran settles anything; see Refuse for the rest.
func (r *Record) Answer(outcome object.Outcome, at time.Duration) {
	switch {
	case !outcome.Status.Ran():
	case !r.Outcome.Status.Ran():
		r.Outcome, r.Answered = outcome, at
	case !sameOutcome(&r.Outcome, &outcome):
		r.Others = append(r.Others, outcome)
	}
}

// Refuse notes that every attempt was refused, so the operation had no effect.
func (r *Record) Refuse(status object.Status) {
	if !r.Outcome.Status.Ran() {
		r.Outcome = object.Outcome{Status: status}
	}
}

// Keys are those that were named, and then those that the outcome says were found.
func (r *Record) Keys() []object.Key { return r.Op.WithFound(r.Outcome.Found).Keys }

// IsRead tells a read of one object from a transaction or a call.
func (r *Record) IsRead() bool { return r.Op.Call == nil && r.Op.Txn == nil }

// Reads turns the record of a transaction that has only gets into a read of each key.
// That forgets that they were of one instant. It yields nothing unless the transaction succeeded.
func (r *Record) Reads() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, outcome := range append([]object.Outcome{r.Outcome}, r.Others...) {
			for i, value := range outcome.Got {
				read := BeginRead(r.Op.Keys[r.Op.Txn.Get[i]], r.Sent)
				read.Answer(object.Outcome{Got: []object.Value{value}}, r.Answered)
				if !yield(&read) {
					return
				}
			}
		}
	}
}

// Shrink replaces the values that were read by their digests, which Check
// accepts in their place.
func (r *Record) Shrink() {
	r.Outcome.Got = slices.Clone(r.Outcome.Got)
	for i, got := range r.Outcome.Got {
		r.Outcome.Got[i].JSON = Digest(got.JSON)
	}
}

// digestMark starts a digest. No JSON starts with it.
const digestMark = 0

// Digest stands for a value in nine bytes. An absent value stays empty.
func Digest(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), digestMark), hash(value))
}

// IsDigest tells a digest from a value.
func IsDigest(value []byte) bool { return len(value) == 9 && value[0] == digestMark }

// hash gives the same number for a value, its digest, and any spacing of it.
func hash(value []byte) uint64 {
	if IsDigest(value) {
		return binary.BigEndian.Uint64(value[1:])
	}
	if bytes.IndexByte(value, ' ') >= 0 || bytes.IndexByte(value, '\n') >= 0 {
		var compact bytes.Buffer
		if json.Compact(&compact, value) == nil {
			value = compact.Bytes()
		}
	}
	return xxhash.Sum64(value)
}

func sameJSON(a, b []byte) bool { return bytes.Equal(a, b) || hash(a) == hash(b) }

func sameValue(a, b object.Value) bool { return a.Version == b.Version && sameJSON(a.JSON, b.JSON) }

// sameResult allows for the API, which shows a missing result as null.
func sameResult(a, b []byte) bool {
	none := func(result []byte) bool { return len(result) == 0 || string(result) == "null" }
	return none(a) && none(b) || sameJSON(a, b)
}

// sameVerdict compares all but versions. The wording of a rejection is no
// promise, and the API does not always tell its two kinds apart.
func sameVerdict(a, b *object.Outcome) bool {
	return (a.Status == object.Succeeded) == (b.Status == object.Succeeded) && sameKeys(a.Found, b.Found) &&
		sameResult(a.Result, b.Result) && slices.EqualFunc(a.Got, b.Got, sameValue) && slices.EqualFunc(a.FollowUps, b.FollowUps, sameFollowUp)
}

// sameKeys ignores their order, which the API does not promise.
func sameKeys(a, b []object.Key) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(key object.Key) bool { return !slices.Contains(b, key) })
}

func sameFollowUp(a, b *object.FollowUp) bool {
	if a.Call == nil || b.Call == nil {
		return a.ID == b.ID && a.Call == b.Call && a.Message.Endpoint == b.Message.Endpoint && sameJSON(a.Message.Value, b.Message.Value)
	}
	return a.ID == b.ID && slices.Equal(a.Keys, b.Keys) && a.Writes == b.Writes && a.Allowance == b.Allowance &&
		a.Call.Module == b.Call.Module && a.Call.Function == b.Call.Function && sameResult(a.Call.Args, b.Call.Args)
}

func sameOutcome(a, b *object.Outcome) bool {
	return sameVerdict(a, b) && slices.Equal(a.Versions, b.Versions)
}
