package replica

import "slices"

const (
	// maxTerms is how many a group remembers.
	maxTerms = 128
	// thinnedTerms is how many of a full list, from its start, may be followed by terms that it lacks.
	thinnedTerms = maxTerms / 2
)

// terms says where terms begin in the applied log. It outlasts the entries and travels with each snapshot,
// so that a replica can tell whether a snapshot from beyond its log's end is of its own history.
//
// Invariants:
//   - It is in order, and lacks no term that follows its first, but see thinnedTerms.
//   - Its elements never change, since snapshots share them.
type terms []TermStart

// with makes room by dropping the old term that rose least. Histories part where a term leaps, so those are kept.
func (t terms) with(start TermStart) terms {
	if len(t) < maxTerms {
		return slices.Concat(t, terms{start})
	}
	least := 1
	for i := 2; i <= thinnedTerms; i++ {
		if t[i].Term-t[i-1].Term < t[least].Term-t[least-1].Term {
			least = i
		}
	}
	return slices.Concat(t[:least], t[least+1:], terms{start})
}

// exclude reports whether the list proves an entry to be of another history.
func (t terms) exclude(index, term uint64) bool {
	for i, start := range slices.Backward(t) {
		if start.Index <= index {
			thinned := len(t) >= maxTerms && i < thinnedTerms
			return term < start.Term || term > start.Term && !thinned
		}
	}
	return len(t) > 0 && t[0].Term <= term
}
