package report

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/halden-market/fletch/lab/workload"
)

// Sample is what is measured of one operation. A run keeps one for every
// operation, so it is small and has no pointers.
type Sample struct {
	Due time.Duration // from the start of the first phase
	// Wait runs from Due to the final answer, and Late to the first attempt.
	Wait, Late Micros
	// The floors are 0 for a read.
	FloorMs, RegionalFloorMs uint16
	// AttemptMs is its longest attempt. One that is still open when another is answered counts until then.
	AttemptMs uint16
	// AdmittedMs is the attempt that was answered, if one was.
	AdmittedMs uint16
	Class      workload.Class
	Region     uint8
	Attempts   uint8
	Throttled  uint8 // attempts answered with 429
	Rejected   bool
	Faulty     bool // the rejection was for an error in the procedure
	Outlasted  bool // the rejection is of a checkout that waited until its hold had run out
	Crowded    bool
	HeldBack   bool // the generator delayed some attempt by a tenth of a second or more
	AskedAgain bool // it took several operations, as when an allotment is dry
}

// After adds what was measured of the operation before this one, which had no final answer for its shopper.
func (s Sample) After(earlier *Sample) Sample {
	if earlier == nil {
		return s
	}
	s.Late = earlier.Late
	s.Attempts = uint8(min(int(s.Attempts)+int(earlier.Attempts)-1, 255))
	s.Throttled = uint8(min(int(s.Throttled)+int(earlier.Throttled), 255))
	s.HeldBack = s.HeldBack || earlier.HeldBack
	s.AttemptMs = max(s.AttemptMs, earlier.AttemptMs)
	s.AskedAgain = true
	return s
}

// MillisOf rounds a span up, for a Sample.
func MillisOf(d time.Duration) uint16 {
	return uint16(min((max(d, 0)+time.Millisecond-1)/time.Millisecond, math.MaxUint16))
}

// Micros is a span in microseconds.
type Micros uint32

// Endless is the wait of an operation that had no final answer in time.
const Endless Micros = math.MaxUint32

// MicrosOf rounds a span up.
func MicrosOf(d time.Duration) Micros {
	return Micros(min((max(d, 0)+time.Microsecond-1)/time.Microsecond, time.Duration(Endless-1)))
}

func (m Micros) ms() float64 {
	if m == Endless {
		return math.Inf(1)
	}
	return float64(m) / 1000
}

func (s *Sample) answered() bool { return s.Wait != Endless }

// end is when the shopper stopped waiting.
func (s *Sample) end() time.Duration {
	if !s.answered() {
		return s.Due + Timeout
	}
	return s.Due + time.Duration(s.Wait)*time.Microsecond
}

// Timeout is how long a shopper waits for a final answer.
const Timeout = 30 * time.Second

// Figure is a measurement. One that is endless is null in JSON.
type Figure float64

// Never is the Figure of something that did not happen in time.
func Never() Figure { return Figure(math.Inf(1)) }

// Ms is a span in milliseconds.
func Ms(d time.Duration) Figure { return Figure(d.Seconds() * 1000) }

// IsEndless tells null from a number.
func (f Figure) IsEndless() bool { return math.IsInf(float64(f), 0) }

// MarshalJSON keeps three decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if f.IsEndless() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1000)/1000, 'f', -1, 64), nil
}

// UnmarshalJSON reads null as endless.
func (f *Figure) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		*f = Never()
		return nil
	}
	n, err := strconv.ParseFloat(string(text), 64)
	*f = Figure(n)
	return err
}

func (f Figure) String() string {
	if f.IsEndless() {
		return "never"
	}
	return strconv.FormatFloat(float64(f), 'f', 1, 64)
}

// series is a set of measurements, in any order.
type series []float64

// quantile is exact: the least value that a share q of the series do not exceed.
// It sorts the series.
func (s series) quantile(q float64) Figure {
	if len(s) == 0 {
		return 0
	}
	if !slices.IsSorted(s) {
		slices.Sort(s)
	}
	rank := int(math.Ceil(q*float64(len(s)) - 1e-9))
	return Figure(s[max(rank, 1)-1])
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
