package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// checkVersions checks that each version of each key can have had exactly one
// writer.
func checkVersions(x *index, report *Report) {
	for k := range keyNum(len(x.names)) {
		accounted := !x.hasWriter(k, unknown)
		unbroken := accounted && !x.hasWriter(k, absent)
		var previous []touch
		for group := range x.groups(k) {
			checkFork(x, k, group, report)
			version, witness := group[0].version, group[0].op
			switch {
			case report.full(Phantom):
			case accounted && !slices.ContainsFunc(group, changes):
				report.Add(Phantom, "no operation made version %d of %s, which was seen by\n    %s%s",
					version, x.names[k], x.load(witness), x.suspects(k, x.ops[witness].deadline))
			case unbroken && previous != nil && version != previous[0].version+1:
				report.Add(Phantom, "%s jumps from version %d to %d, between\n    %s\n    %s%s",
					x.names[k], previous[0].version, version, x.load(previous[0].op), x.load(witness),
					x.suspects(k, x.ops[witness].deadline))
			}
			previous = group
		}
	}
}

func checkFork(x *index, k keyNum, group []touch, report *Report) {
	first := opNum(-1)
	for _, t := range group {
		switch {
		case t.role != writes:
		case first < 0:
			first = t.op
		case !report.full(Fork):
			report.Add(Fork, "version %d of %s was made by both\n    %s\n    %s", t.version, x.names[k], x.load(first), x.load(t.op))
		}
	}
}

// suspects names the last writes to a key, up to some time, that were said to
// have had no effect.
func (x *index) suspects(k keyNum, until time.Duration) string {
	var found []*operation
	consider := func(e *entry) {
		if e.sent > until || e.is(isPlainRead) {
			return
		}
		if op := x.decode(e); slices.Contains(op.Keys[:op.Writes], x.names[k]) {
			found = append(found, op)
		}
	}
	for i := range x.refused {
		consider(&x.refused[i])
	}
	for _, t := range slices.Concat(x.list(k, absent), x.list(k, present)) {
		if t.role == reads {
			consider(&x.ops[t.op])
		}
	}
	found = slices.DeleteFunc(found, func(op *operation) bool { return op.outcome != nil && op.outcome.Status == object.Succeeded })
	slices.SortStableFunc(found, func(a, b *operation) int { return cmp.Compare(b.sent, a.sent) })
	var text strings.Builder
	for _, op := range found[:min(len(found), 3)] {
		verdict := "refused"
		if op.outcome != nil {
			verdict = "rejected"
		}
		fmt.Fprintf(&text, "\n  a suspect, %s: %s, sent at %s", verdict, describe(op.Operation), clock(op.sent))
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
