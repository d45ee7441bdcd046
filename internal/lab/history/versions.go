package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// checkVersions checks that each version of each key can have had exactly one
// writer.
func checkVersions(x *index, records []Record, report *Report) {
	for k := range keyNum(len(x.names)) {
		accounted := !x.hasWriter(k, unknown)
		unbroken := accounted && !x.hasWriter(k, absent)
		var previous []touch
		for group := range x.groups(k) {
			checkFork(x, k, group, report)
			version, witness := group[0].version, &x.ops[group[0].op]
			switch {
			case report.full(Phantom):
			case accounted && !slices.ContainsFunc(group, changes):
				report.Add(Phantom, "no operation made version %d of %s, which was seen by\n    %s%s",
					version, x.names[k], witness, suspects(records, x.names[k], witness.deadline))
			case unbroken && previous != nil && version != previous[0].version+1:
				report.Add(Phantom, "%s jumps from version %d to %d, between\n    %s\n    %s%s",
					x.names[k], previous[0].version, version, &x.ops[previous[0].op], witness,
					suspects(records, x.names[k], witness.deadline))
			}
			previous = group
		}
	}
}

func checkFork(x *index, k keyNum, group []touch, report *Report) {
	var first *operation
	for _, t := range group {
		switch {
		case t.role != writes:
		case first == nil:
			first = &x.ops[t.op]
		default:
			report.Add(Fork, "version %d of %s was made by both\n    %s\n    %s", t.version, x.names[k], first, &x.ops[t.op])
		}
	}
}

// suspects names the last writes to a key, up to some time, that were said to
// have had no effect.
func suspects(records []Record, key object.Key, until time.Duration) string {
	var found []*Record
	for i := range records {
		r := &records[i]
		written := r.Op.Keys[:min(int(r.Op.Writes), len(r.Op.Keys))]
		if r.Outcome.Status != object.Succeeded && r.Sent <= until && slices.Contains(written, key) {
			found = append(found, r)
		}
	}
	slices.SortStableFunc(found, func(a, b *Record) int { return int(b.Sent - a.Sent) })
	var text strings.Builder
	for _, r := range found[:min(len(found), 3)] {
		verdict := "refused"
		if r.Outcome.Status.Ran() {
			verdict = "rejected"
		}
		fmt.Fprintf(&text, "\n  a suspect, %s: %s, sent at %s", verdict, describe(&r.Op), clock(r.Sent))
	}
	return text.String()
}

// writer finds the operation that made a group's version, if that is certain.
// The key is accounted for if no operation of unknown outcome may have written it.
func writer(group []touch, accounted bool) (opNum, bool) {
	var candidate opNum
	candidates := 0
	for _, t := range group {
		switch t.role {
		case writes:
			return t.op, true
		case mayWrite:
			candidate = t.op
			candidates++
		}
	}
	return candidate, accounted && candidates == 1
}
