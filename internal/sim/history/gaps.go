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
	// latest is the last time at which it can have, if that effect was seen on all its keys.
	latest map[opNum]time.Duration
	// urgencies has the deadlines of the writes that follow gaps, brought forward.
	urgencies map[opNum]time.Duration
	// bystanders says of each key whether one may have had an effect without writing it.
	bystanders []bool
}

// gap is a run of versions that no answered operation is sure to have made, and
// the span of time in which they were made, if they were.
type gap struct {
	first, last object.Version
	from, until time.Duration
	// urgency is until, brought forward by what must follow the gap on other keys.
	urgency time.Duration
	// closing is the urgency of the last gap before the key is next read.
	closing time.Duration
}

func (x *index) findGaps() {
	x.gaps = gaps{byKey: map[keyNum][]gap{}, earliest: map[opNum]time.Duration{}, latest: map[opNum]time.Duration{}, bystanders: make([]bool, len(x.names))}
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
	x.rankGaps(keys)
	for o := range opNum(len(x.ops)) {
		if !x.known(o) {
			x.earliest[o] = x.firstChance(o)
			x.latest[o] = x.lastChance(o)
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

// rankGaps works out each gap's urgency. After a failover a thousand operations may
// be answered at one instant, and only their versions tell which had to be first. So
// each write passes its deadline, less a nanosecond, back to those before it.
func (x *index) rankGaps(keys []keyNum) {
	const rounds, beyond = 3, 256
	x.urgencies = map[opNum]time.Duration{}
	for range rounds {
		for _, k := range keys {
			all, touches := x.byKey[k], x.list(k, present)
			for i := len(all) - 2; i >= 0; i-- {
				first := sort.Search(len(touches), func(j int) bool { return touches[j].version >= all[i].last+1 })
				end := first
				for end < min(first+beyond, len(touches)) && touches[end].version < all[i+1].first {
					end++
				}
				bound := never
				if i+2 < len(all) {
					bound = all[i+1].urgency - 1
				}
				for _, t := range slices.Backward(touches[first:end]) {
					bound = min(bound, x.urgency(t.op))
					if t.role == writes {
						x.urgencies[t.op] = bound
						bound--
					}
				}
				all[i].urgency = min(bound, all[i].until)
				all[i].closing = all[i].urgency
				if i+2 < len(all) && !slices.ContainsFunc(touches[max(first-1, 0):end], func(t touch) bool { return x.ops[t.op].is(isPlainRead) }) {
					all[i].closing = all[i+1].closing
				}
			}
		}
	}
}

func (x *index) urgency(o opNum) time.Duration { return cmp.Or(x.urgencies[o], x.ops[o].deadline) }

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

func (x *index) lastChance(o opNum) time.Duration {
	last := never
	for i, k := range x.keys(o) {
		if all := x.byKey[k]; x.role(o, i) == writes && len(all) > 1 && all[len(all)-2].until >= x.earliest[o] {
			last = min(last, all[len(all)-2].until)
		}
	}
	return last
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
// fill the gaps. A creation may skip versions, so the first gap does not count.
func checkGaps(x *index, report *Report) {
	for k := range keyNum(len(x.names)) {
		all := x.byKey[k]
		if len(all) == 0 || x.uncountable(k) {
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

// uncountable reports whether a key may have been deleted, or an answered call may
// have made a version in one of its gaps.
func (x *index) uncountable(k keyNum) bool {
	for l := range lists {
		if slices.ContainsFunc(x.list(k, l), func(t touch) bool { return t.role == mayWrite || l == absent && changes(t) }) {
			return true
		}
	}
	return false
}
