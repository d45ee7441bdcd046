// Package traffic counts clients' operations and their waits, for the console. Each proxy sends a
// Tally with its report, and the atlas's leader adds them up into a History.
//
// It promises that percentiles are those of all proxies' waits together, to within 7% or 8 µs, and
// that a sample says how many proxies are missing from it. Nothing is decided by any of it.
package traffic

import (
	"math/bits"
	"time"
)

//go:generate go run -C ../../../tools ./encoders $PWD encoding_gen.go
//msgp:tuple Tally Waits Sample Percentiles Fullness Refusals FeedTrouble
//msgp:ignore Histogram History

// Outcome is how an operation ended for its client.
type Outcome uint8

// The first two are a healthy cluster's answers.
const (
	Succeeded Outcome = iota // a read of an absent object too
	Rejected                 // by reject() or a condition, as when a block is sold out
	Error                    // its procedure went wrong
	Refused                  // for overload or an outage, with no effect
	Unknown                  // its client was not told whether it had happened
	Invalid                  // the request or its token was at fault
)

// Outcomes is their number.
const Outcomes = 6

func (o Outcome) String() string {
	return [Outcomes]string{"succeeded", "rejected", "error", "refused", "unknown", "invalid"}[o]
}

// Timed reports whether such an operation's wait counts. Most of the others are turned away at
// once, and would make the percentiles look best when things are worst.
func (o Outcome) Timed() bool { return o != Refused && o != Invalid }

// Tally is what one proxy has answered during some time.
type Tally struct {
	Span     time.Duration
	Counts   [Outcomes]uint32
	Waits    []Waits
	Fullness Fullness
}

// Fullness is how a proxy has lately coped. Its Load is in percent.
type Fullness struct {
	Load     uint8
	Full     bool
	Refusals []Refusals
	// Pressure is the budget.Pressure on its memory.
	Pressure uint8 `since:"2"`
	// BadHost is set while it leaves its shelves to others, because its machine's host steals its time.
	BadHost bool        `since:"2"`
	Feeds   FeedTrouble `since:"3"`
}

// FeedTrouble is what holds up a proxy's change feeds.
type FeedTrouble struct {
	// Uncopied is set while others lack its records, NoRoom while its disk is low or fails, and Refusing while writes are refused for that.
	Uncopied, NoRoom, Refusing bool
}

// Refusals is how many operations a second a proxy refuses, for one reason and of one priority.
type Refusals struct {
	Reason, Priority string
	Rate             float32
}

// Waits is a Histogram without the empty buckets at its ends.
type Waits struct {
	// Operation is a procedure's name, or else get, put, delete or txn.
	Operation string
	First     uint8
	Counts    []uint32
}

const (
	unit = 16 * time.Microsecond
	// buckets has 8 for each doubling, up to 67 s.
	buckets = 160
)

// Histogram counts waits.
type Histogram [buckets]uint32

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	units := uint64(max(wait, 0) / unit)
	shift := max(bits.Len64(units)-4, 0)
	h[min(8*shift+int(units>>shift), buckets-1)]++
}

// middle is the wait that stands for a bucket.
func middle(bucket int) time.Duration {
	shift := max(bucket/8-1, 0)
	return (time.Duration(bucket-8*shift)*unit + unit/2) << shift
}

// Pack returns the histogram's counts for sending. It has none if the histogram is empty.
func (h *Histogram) Pack(operation string) Waits {
	first, end := 0, buckets
	for first < end && h[first] == 0 {
		first++
	}
	for first < end && h[end-1] == 0 {
		end--
	}
	return Waits{operation, uint8(first), append([]uint32(nil), h[first:end]...)}
}

func (h *Histogram) merge(w Waits) {
	for i, count := range w.Counts {
		h[min(int(w.First)+i, buckets-1)] += count
	}
}

func (h *Histogram) count() (total uint64) {
	for _, count := range h {
		total += uint64(count)
	}
	return total
}

// percentile is the least wait that so many percent of all did not exceed.
func (h *Histogram) percentile(percent uint64) time.Duration {
	wanted, seen := (h.count()*percent+99)/100, uint64(0)
	for bucket, count := range h {
		seen += uint64(count)
		if seen >= wanted {
			return middle(bucket)
		}
	}
	return 0
}
