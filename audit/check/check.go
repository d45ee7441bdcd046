// Package check judges a record against Fletch's promises. It trusts only the times, which come from
// the clients' own clock. The versions in the answers propose an order for each key; the record passes
// if those orders and real time fit into one, and every answer is what a serial store would then give.
package check

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"fletchaudit/record"
)

// A Promise is what a violation breaks. journal/the-first-audit.md has their words.
type Promise string

const (
	Saved    Promise = "P1 saved"
	OneOrder Promise = "P2 one order"
	Once     Promise = "P3 once"
	Fresh    Promise = "P4 never stale"
	NoEffect Promise = "P4 refused means no effect"
	OnlyTime Promise = "P5 faults cost time only"
	Meaning  Promise = "answers follow from what was seen"
	Books    Promise = "the books balance"
	Listings Promise = "listings"
	Deploys  Promise = "deploys"
	Timeouts Promise = "Fletch-Timeout bounds the wait"
	Protocol Promise = "statuses and outcomes"
)

// A Verdict has the violations of each promise, and counts of what was examined.
type Verdict struct {
	Violations map[Promise][]string
	Counts     map[string]int
}

// OK reports whether every promise held.
func (v *Verdict) OK() bool { return len(v.Violations) == 0 }

func (v *Verdict) String() string {
	var out strings.Builder
	for _, name := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(&out, "%9d  %s\n", v.Counts[name], name)
	}
	for _, promise := range slices.Sorted(maps.Keys(v.Violations)) {
		found := v.Violations[promise]
		fmt.Fprintf(&out, "BROKEN, %d times: %s\n", len(found), promise)
		for _, evidence := range found[:min(len(found), 5)] {
			fmt.Fprintf(&out, "    %s\n", evidence)
		}
	}
	if v.OK() {
		out.WriteString("Every promise held.\n")
	}
	return out.String()
}

// Broke records a violation.
func (v *Verdict) Broke(p Promise, format string, args ...any) {
	v.Violations[p] = append(v.Violations[p], fmt.Sprintf(format, args...))
}

type checker struct {
	Verdict
	rec     *record.Record
	ops     map[int]*record.Op
	events  []*event
	keys    map[string]*history
	proxies map[string]bool // all that were asked anything
}

// Record checks a whole run.
func Record(rec *record.Record) *Verdict {
	c := &checker{Verdict: Verdict{map[Promise][]string{}, map[string]int{}}, rec: rec,
		ops: map[int]*record.Op{}, keys: map[string]*history{}, proxies: map[string]bool{}}
	for _, trouble := range rec.Troubles {
		c.Broke(OnlyTime, "%s", trouble)
	}
	c.Counts["faults"] = len(rec.Faults)
	for _, op := range rec.Ops {
		c.ops[op.N] = op
		c.attempts(op)
		if a := op.Answer(); a != nil && op.Kind != record.List && op.Kind != record.Deploy {
			c.answered(op, a)
		}
	}
	c.unanswered()
	c.receipts()
	c.timeouts()
	c.histories()
	c.rejections()
	c.order()
	c.comingAndGoing()
	c.listings()
	c.deploys()
	c.books()
	c.reach()
	return &c.Verdict
}

var statuses = map[record.Outcome][]int{
	record.OK:       {200, 404},
	record.Rejected: {409, 412},
	// The audit's requests are all valid, so only load and faults may refuse them.
	record.Refused: {0, 408, 429, 503},
	record.Unknown: {0, 410, 500, 504},
}

// attempts checks each answer's form, and that all final answers to a write are the same.
func (c *checker) attempts(op *record.Op) {
	first := op.Answer()
	for i, a := range op.Attempts {
		c.proxies[a.Proxy] = true
		if !a.Final() {
			c.Counts[fmt.Sprintf("attempts that ended %s, status %d", a.Outcome, a.Status)]++
		}
		if !slices.Contains(statuses[a.Outcome], a.Status) || (a.Status == 429 || a.Status == 503) && !a.RetryAfter {
			c.Broke(Protocol, "op %d at %s, %v: %d %s", op.N, a.Proxy, a.Done, a.Status, a.Body)
		}
		if op.Writes() && a.Final() && first != &op.Attempts[i] {
			c.Counts["repeated answers compared"]++
			if a.Status != first.Status || canonical(a.Body) != canonical(first.Body) {
				c.Broke(Once, "op %d got %s from %s at %v, but %s from %s at %v",
					op.N, first.Body, first.Proxy, first.Done, a.Body, a.Proxy, a.Done)
			}
		}
	}
}

// unanswered finds out from their witnesses what became of the writes that have no final answer.
func (c *checker) unanswered() {
	witnessed := map[string]object{}
	for _, e := range c.events {
		if e.op.Closing {
			maps.Copy(witnessed, e.saw)
		}
	}
	for _, op := range c.rec.Ops {
		if !op.Writes() || op.Answer() != nil {
			continue
		}
		_, possible := op.Start()
		switch witness, read := witnessed[op.Witness()]; {
		case !possible && witness.Version != 0:
			c.Broke(NoEffect, "op %d was refused, but wrote %s", op.N, op.Witness())
		case !possible:
			c.Counts["writes refused, and never sent again"]++
			if op.Attempts[0].Status == http.StatusTooManyRequests {
				c.Counts["writes refused, and never sent again, for overload"]++
			}
		case op.Witness() == "":
			c.Broke(OnlyTime, "op %d has no final answer after %d attempts", op.N, len(op.Attempts))
		case !read:
			c.Broke(OnlyTime, "op %d cannot be settled, since its witness could not be read; versions may seem unaccounted for", op.N)
		case witness.Version == 0:
			c.Counts["writes given up as unknown, that had not run"]++
		default:
			c.Counts["writes given up as unknown, that had run"]++
			c.recovered(op, witness)
		}
	}
}
