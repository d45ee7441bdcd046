package admit

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Claim is all that decides a request's place at the gate.
type Claim struct {
	Priority object.Priority
	// Reads is set for a plain read.
	Reads bool
	// Bytes is the length of its body.
	Bytes int
	// Party and Caller are those of its token, if that has been verified. Otherwise they are those of the last that was on its connection.
	Party  Party
	Caller object.Caller
	// Name is the same for each attempt of a request. Its sender must not be able to choose another's.
	Name uint64
}

// Party is a kind of caller. Each gets as much as any other, however many callers it has.
type Party uint8

const (
	// Strangers have shown no valid token. Each address is a caller.
	Strangers Party = iota
	Users
	Services
	parties
)

// The ranks are the priorities, and one for plain reads.
const (
	readRank = len(object.Priorities)
	ranks    = readRank + 1
)

// rankStrides say how seldom each rank starts a request when all have some waiting. A read costs about a quarter of a write.
// So high priority gets two thirds of the time, normal and reads get a sixth each, and low gets a sixteenth of what normal does.
var rankStrides = [ranks]time.Duration{object.High: 1, object.Normal: 4, object.Low: 64, readRank: 1}

// retryStride is how many first attempts start for one that has been refused before. When an overload
// ends, new requests are thus prompt at once, and its backlog gets the time that they leave.
const retryStride = 8

// There is a line for each rank and party, for first attempts and then for retries.
const (
	firstLines = ranks * int(parties)
	lineCount  = 2 * firstLines
)

// weight is how many turns of its caller's a request takes.
func (c Claim) weight() int { return 1 + c.Bytes>>10 }

func (c Claim) line(attempt attempt) int {
	rank := int(c.Priority)
	if c.Reads {
		rank = readRank
	}
	return int(attempt)*firstLines + rank*int(parties) + int(c.Party)
}

func strideOf(line int) time.Duration {
	stride := rankStrides[line%firstLines/int(parties)]
	if line >= firstLines {
		stride *= retryStride
	}
	return stride
}

// attempt says whether a request has been refused before.
type attempt uint8

const (
	firstAttempt attempt = iota
	retry
)

// refusedSet has the names of requests that were refused, so that retries are known without their clients' help.
// It forgets by overwriting, and takes 2 MiB from the first refusal on. A mistake only changes a request's line.
type refusedSet struct{ marks *[1 << 20]uint16 }

func (s *refusedSet) slot(name uint64) *uint16 { return &s.marks[name%uint64(len(s.marks))] }

func markOf(name uint64) uint16 { return uint16(name>>48) | 1 }

func (s *refusedSet) attemptOf(name uint64) attempt {
	if s.marks != nil && *s.slot(name) == markOf(name) {
		return retry
	}
	return firstAttempt
}

func (s *refusedSet) add(name uint64) {
	if s.marks == nil {
		s.marks = new([1 << 20]uint16)
	}
	*s.slot(name) = markOf(name)
}

func (s *refusedSet) remove(name uint64) {
	if s.attemptOf(name) == retry {
		*s.slot(name) = 0
	}
}
