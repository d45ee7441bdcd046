package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// gaps says where operations of unknown outcome can have had an effect.
//
// Every version has one writer, so such an operation needs, on each key that it
// writes and all at one instant, a version that no answered operation claims. Most
// find none until after the last read, and so cost the search nothing.
type gaps struct {
	// byKey has, lowest first, the gaps of each key that an unknown outcome may
	// have written. The last is the endless one above all versions that were seen.
	byKey map[keyNum][]gap
	// earliest is the first time at which each such operation can have had an effect.
	earliest map[opNum]time.Duration
	// bystanders says of each key whether one may have had an effect without writing it.
	bystanders []bool
}

// gap is a run of versions that no answered operation is sure to have made, and
// the span of time in which they were made, if they were.
type gap struct {
	first, last object.Version
	from, until time.Duration
}

func (x *index) findGaps() {
	x.gaps = gaps{byKey: map[keyNum][]gap{}, earliest: map[opNum]time.Duration{}, bystanders: make([]bool, len(x.names))}
	var keys []keyNum
	for k := range keyNum(len(x.names)) {
		if list := x.list(k, unknown); len(list) > 0 {
			keys = append(keys, k)
			x.bystanders[k] = slices.ContainsFunc(list, func(t touch) bool { return t.role != writes })
			if x.hasWriter(k, unknown) {
				x.byKey[k] = x.gapsOf(k)
			}
		}
	}
	for o := range opNum(len(x.ops)) {
		if !x.known(o) {
			x.earliest[o] = x.firstChance(o)
		}
	}
	for _, k := range keys {
		slices.SortStableFunc(x.list(k, unknown), func(a, b touch) int { return cmp.Compare(x.earliest[a.op], x.earliest[b.op]) })
	}
}

// gapsOf relies on this: a version is made after all that left the key at a lower
// one were sent, and before any that left it at the same or a higher one is answered.
func (x *index) gapsOf(k keyNum) []gap {
	var found []gap
	open := gap{first: 1, from: -never, until: never}
	for group := range x.groups(k) {
		version := group[0].version
		open.last = version
		if slices.ContainsFunc(group, func(t touch) bool { return t.role == writes }) {
			open.last--
		}
		if open.first <= open.last {
			found = append(found, open)
		}
		open.first = version + 1
		for _, t := range group {
			open.from = max(open.from, x.ops[t.op].sent)
			if last := len(found) - 1; last >= 0 {
				found[last].until = min(found[last].until, x.ops[t.op].deadline)
			}
		}
	}
	for i := len(found) - 2; i >= 0; i-- {
		found[i].until = min(found[i].until, found[i+1].until)
	}
	open.last = created
	return append(found, open)
}

// firstChance is the first time, since an operation was sent, at which every key
// that it must write has a gap.
func (x *index) firstChance(o opNum) time.Duration {
	at := x.ops[o].sent
	for before := -never; before != at; {
		before = at
		for i, k := range x.keys(o) {
			if x.role(o, i) == writes {
				all := x.byKey[k]
				next := sort.Search(len(all), func(j int) bool { return all[j].until >= at })
				at = max(at, all[next].from)
			}
		}
	}
	return at
}

// gapAt finds the gap that has a version.
func (g *gaps) gapAt(k keyNum, version object.Version) (gap, bool) {
	all := g.byKey[k]
	i := sort.Search(len(all), func(i int) bool { return all[i].last >= version })
	if i == len(all) || all[i].first > version {
		return gap{}, false
	}
	return all[i], true
}

// checkGaps checks that enough operations of unknown outcome were sent in time to
// fill the gaps. That holds only for keys that nothing can have deleted, because a
// creation may skip versions.
func checkGaps(x *index, report *Report) {
	for k := range keyNum(len(x.names)) {
		all := x.byKey[k]
		if len(all) == 0 || x.mayBeDeleted(k) {
			continue
		}
		rest := x.list(k, unknown)
		var missing, writers object.Version
		for _, g := range all[:len(all)-1] {
			for ; len(rest) > 0 && x.earliest[rest[0].op] <= g.until; rest = rest[1:] {
				if changes(rest[0]) {
					writers++
				}
			}
			if g.first > 1 {
				missing += g.last - g.first + 1
			}
			if missing > writers {
				report.Add(Phantom, "by %s no answered operation made %d versions of %s, the last of them %d, and only %d unanswered ones can have%s",
					clock(g.until), missing, x.names[k], g.last, writers, x.suspects(k, g.until))
				break
			}
		}
	}
}

// mayBeDeleted is also true if an answered call may have made a version in a gap.
func (x *index) mayBeDeleted(k keyNum) bool {
	for l := range lists {
		if slices.ContainsFunc(x.list(k, l), func(t touch) bool { return t.role == mayWrite || l == absent && changes(t) }) {
			return true
		}
	}
	return false
}
