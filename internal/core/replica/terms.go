package replica

import "slices"

// maxTerms is how many a group remembers. A replica that misses so many elections has long been replaced.
const maxTerms = 128

// terms says where the latest terms begin in the applied log. It outlasts the entries and travels with each snapshot,
// so that a replica can tell whether a snapshot from beyond its log's end is of its own history.
//
// Invariants:
//   - It is in order, and lacks no term that follows its first.
//   - Its elements never change, since snapshots share them.
type terms []TermStart

func (t terms) with(start TermStart) terms {
	return slices.Concat(t[max(len(t)+1-maxTerms, 0):], terms{start})
}

// exclude reports whether an entry is of another history, or is older than all that a full list remembers.
func (t terms) exclude(index, term uint64) bool {
	if len(t) == maxTerms && index < t[0].Index {
		return true
	}
	for _, start := range slices.Backward(t) {
		if start.Index <= index {
			return start.Term != term
		}
	}
	return len(t) > 0 && t[0].Term <= term
}
