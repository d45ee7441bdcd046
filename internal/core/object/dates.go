package object

import (
	"cmp"
	"slices"
	"time"
)

// Dates is a set of ID times in a few bytes. It may have more than was put in, and
// never less.
//
// Normally it is all times up to one. But IDs made while clocks ran a day ahead would
// raise that mark by a day, and shut out every fresh ID once the clocks are repaired.
// So the mark never passes a time that is known to have come (see atlas.Atlas.Past), and
// later times are kept as spans.
type Dates struct {
	Through Millis
	Later   []Span // ascending and apart; never changed in place
	// Epoch is set by a recovery. The set then also stands for every ID of an earlier epoch, whatever its date.
	Epoch Epoch `since:"2"`
}

// Span is the times from First to Last, both included.
type Span struct{ First, Last Millis }

const (
	// maxSpans allows for several wrong clocks at once. Beyond it, the nearest two merge.
	maxSpans = 4
	// leastGap is the shortest time between two spans that is worth telling apart.
	leastGap = Millis(10 * time.Second / time.Millisecond)
)

// Has reports whether a time is in the set.
func (d Dates) Has(at Millis) bool {
	return at <= d.Through || slices.ContainsFunc(d.Later, func(s Span) bool { return s.First <= at && at <= s.Last })
}

// Last is the latest time in the set.
func (d Dates) Last() Millis {
	if len(d.Later) == 0 {
		return d.Through
	}
	return d.Later[len(d.Later)-1].Last
}

// Equal reports whether two sets are the same.
func (d Dates) Equal(other Dates) bool {
	return d.Through == other.Through && d.Epoch == other.Epoch && slices.Equal(d.Later, other.Later)
}

// Covers reports whether the set has all of another.
func (d Dates) Covers(other Dates) bool { return d.Union(other, 0).Equal(d.Union(Dates{}, 0)) }

// With returns the set with a span added. Past is a time that is known to have come.
func (d Dates) With(span Span, past Millis) Dates {
	if len(d.Later) == 0 && span.First <= past {
		return Dates{Through: max(d.Through, span.Last), Epoch: d.Epoch}
	}
	return d.Union(Dates{Later: []Span{span}}, past)
}

// Union returns a set with all of two. Past is a time that is known to have come.
func (d Dates) Union(other Dates, past Millis) Dates {
	sum := Dates{Through: max(d.Through, other.Through), Epoch: max(d.Epoch, other.Epoch)}
	spans := slices.Concat(d.Later, other.Later)
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, span := range spans {
		switch last := len(sum.Later) - 1; {
		case span.First <= max(past, sum.Through):
			sum.Through = max(sum.Through, span.Last)
		case last >= 0 && span.First <= sum.Later[last].Last+leastGap:
			sum.Later[last].Last = max(sum.Later[last].Last, span.Last)
		default:
			sum.Later = append(sum.Later, span)
		}
	}
	for len(sum.Later) > maxSpans {
		sum.Later = mergeNearest(sum.Later)
	}
	return sum
}

func mergeNearest(spans []Span) []Span {
	gapBefore := func(i int) Millis { return spans[i].First - spans[i-1].Last }
	nearest := 1
	for i := 2; i < len(spans); i++ {
		if gapBefore(i) < gapBefore(nearest) {
			nearest = i
		}
	}
	spans[nearest-1].Last = spans[nearest].Last
	return slices.Delete(spans, nearest, nearest+1)
}
