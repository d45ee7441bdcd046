package check

import (
	"slices"
	"strings"

	"promisecheck/record"
)

func (c *checker) checkDemand(d record.Demand) {
	lacks := slices.ContainsFunc(d.Texts, func(text string) bool { return !strings.Contains(d.Answer.Body, text) })
	c.expect(d.Promise, d.Answer.Status == d.Status && !lacks, d.Got, "%s: wanted %d with %q, and got %d %.300s", d.What, d.Status, d.Texts, d.Answer.Status, d.Answer.Body)
}

// checkWaits gives no verdict on long ones if the machine could not keep time.
func (c *checker) checkWaits(w record.Waits) {
	short := slices.Sorted(slices.Values(w.Each))[len(w.Each)/2] <= w.Limit
	if !short && c.during(record.Stalled, "", w.From, w.To) {
		c.Unjudged = append(c.Unjudged, w.Promise)
		return
	}
	c.expect(w.Promise, short, w.To, "%s took %v, and should take %v at most", w.What, w.Each, w.Limit)
}
