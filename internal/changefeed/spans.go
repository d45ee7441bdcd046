package changefeed

import (
	"cmp"
	"slices"
)

// Empty reports whether the span has no record.
func (s Span) Empty() bool { return s.End <= s.First }

func (s Span) has(number uint64) bool { return s.First <= number && number < s.End }

// spans is a set of numbers. Its spans ascend, and neither touch nor are empty.
type spans []Span

func (ss spans) has(number uint64) bool {
	return slices.ContainsFunc(ss, func(s Span) bool { return s.has(number) })
}

func (ss *spans) add(added Span) {
	if last := len(*ss) - 1; last >= 0 && (*ss)[last].End == added.First {
		(*ss)[last].End = added.End
		return
	}
	all := append(slices.Clone(*ss), added)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	*ss = all[:1]
	for _, s := range all[1:] {
		if last := &(*ss)[len(*ss)-1]; s.First <= last.End {
			last.End = max(last.End, s.End)
		} else {
			*ss = append(*ss, s)
		}
	}
}

// without returns a new set.
func (ss spans) without(removed ...Span) spans {
	rest := slices.Clone(ss)
	for _, r := range removed {
		var next spans
		for _, s := range rest {
			next = append(next, Span{s.First, min(s.End, r.First)}, Span{max(s.First, r.End), s.End})
		}
		rest = slices.DeleteFunc(next, Span.Empty)
	}
	return rest
}

// after returns the least number above some other.
func (ss spans) after(number uint64) (next uint64, found bool) {
	for _, s := range ss {
		if s.End > number+1 {
			return max(s.First, number+1), true
		}
	}
	return 0, false
}
