package check

import (
	"cmp"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"

	"promisecheck/record"
)

// A change is dated by its shelf's time, which may be off by 2 s.
const shelfTimeSlack = 2500 * time.Millisecond

func (c *checker) checkReading(r *record.Reading) {
	if !c.expect(r.Promise, r.CaughtUp, r.Sent, "a consumer did not catch up") {
		return
	}
	lostUntil := c.checkGaps(r)
	got := map[string][]record.Change{}
	for _, page := range r.Pages {
		if !page.Snapshot {
			c.checkPage(r.Promise, page, got)
		}
	}
	for _, o := range c.ops {
		parts := got[withoutEpoch(o.ID)]
		if o.outcome != record.Succeeded || len(parts) == 0 && (r.FromSnapshot || o.start < lostUntil) {
			continue
		}
		for _, key := range o.Write {
			has := slices.ContainsFunc(parts, func(change record.Change) bool { return change.Key == key })
			c.expect(r.Promise, has, o.end, "a consumer lacks what %v wrote to %s, and no gap accounts for that", o, key)
		}
		if r.FromSnapshot {
			c.expect(r.Promise, o.end > r.Sent, o.end, "the snapshot lacks %v, which had ended before it began", o)
		}
	}
	if lostUntil == 0 {
		c.checkCopy(r)
	}
	if c.record.Recovery == nil {
		c.checkReadsAfter(r)
	}
}

// checkReadsAfter demands that no operation finds a key older than a change that had arrived before it began.
func (c *checker) checkReadsAfter(r *record.Reading) {
	type arrival struct {
		got    time.Duration
		newest int64 // of the versions so far
	}
	arrivals := map[string][]arrival{}
	for _, page := range slices.SortedFunc(slices.Values(r.Pages), func(a, b record.Page) int { return cmp.Compare(a.Got, b.Got) }) {
		for _, change := range page.Changes {
			had := arrivals[change.Key]
			if len(had) == 0 || had[len(had)-1].newest < change.Version {
				arrivals[change.Key] = append(had, arrival{page.Got, change.Version})
			}
		}
	}
	for _, o := range c.ops {
		for key, state := range o.saw {
			had := arrivals[key]
			if n := sort.Search(len(had), func(i int) bool { return had[i].got >= o.start }); n > 0 && state.Version != 0 {
				last := had[n-1]
				c.expect("FEED-10", state.Version >= last.newest, o.end, "%v saw version %d of %s, and a consumer had got version %d at %s", o, state.Version, key, last.newest, seconds(last.got))
			}
		}
	}
}

// checkGaps demands a cause for each. It returns the time before which an operation must have begun to be in one.
func (c *checker) checkGaps(r *record.Reading) (lostUntil time.Duration) {
	recovery, toldOfRecovery := c.record.Recovery, false
	for _, page := range r.Pages {
		for _, gap := range page.Gaps {
			caused := gap.Reason == "dropped" && r.Keep > 0 || gap.Reason == "recovered" && recovery != nil
			c.expect(r.Promise, caused, page.Got, "a consumer got the gap %+v, which has no cause", gap)
			lostUntil = max(lostUntil, min(page.Got, page.Got-r.Keep+shelfTimeSlack))
			toldOfRecovery = toldOfRecovery || gap.Reason == "recovered"
		}
	}
	if recovery != nil {
		c.expect(r.Promise, toldOfRecovery, recovery.Approved, "a consumer got no gap for a shelf that was recovered")
	}
	return lostUntil
}

// checkPage demands whole operations that have committed, and adds them to those that the consumer has got.
func (c *checker) checkPage(promise string, page record.Page, got map[string][]record.Change) {
	parts := map[string]int{}
	for _, change := range page.Changes {
		parts[change.Operation]++
	}
	for _, change := range page.Changes {
		if c.recovered(change.Key) {
			continue
		}
		id := withoutEpoch(change.Operation)
		again := slices.ContainsFunc(got[id], func(earlier record.Change) bool { return earlier.Key == change.Key })
		got[id] = append(got[id], change)
		c.expect(promise, !again, page.Got, "a consumer got twice what %s wrote to %s", id, change.Key)
		c.expect(promise, parts[change.Operation] == change.Parts, page.Got, "a page has %d changes of %s, which says %d", parts[change.Operation], id, change.Parts)
		c.expect(promise, c.committed(change), page.Got, "a consumer got %s as version %d of %s from %s, which did not commit that", show(change.Value), change.Version, change.Key, id)
	}
}

func (c *checker) committed(change record.Change) bool {
	o := c.byID[withoutEpoch(change.Operation)]
	switch {
	case o == nil:
		return change.Procedure == "pc.fire" && isFollowUps(change.Key)
	case o.outcome == record.Refused || o.outcome == record.Rejected || !slices.Contains(slices.Concat(o.Write, o.Remove), change.Key):
		return false
	case o.wrote[change.Key] == 0:
		return change.Value == nil || o.outcome == record.Unknown && change.Value.By == o.ID
	}
	return reflect.DeepEqual(c.keys[change.Key].versions[o.wrote[change.Key]].State, change.After())
}

// checkCopy demands that each key's changes follow one another, and lead to what the last reading found.
func (c *checker) checkCopy(r *record.Reading) {
	copied := map[string]record.State{}
	var changes []record.Change
	for _, page := range r.Pages {
		if !page.Snapshot {
			changes = append(changes, page.Changes...)
			continue
		}
		for _, object := range page.Changes {
			c.expect(r.Promise, copied[object.Key].Version == 0, page.Got, "the snapshot has %s twice", object.Key)
			copied[object.Key] = object.After()
		}
	}
	slices.SortFunc(changes, func(a, b record.Change) int { return cmp.Compare(a.Version, b.Version) })
	for _, change := range changes {
		had := copied[change.Key].Version
		c.expect(r.Promise, change.Previous == had, r.Sent, "version %d of %s replaces %d, but the consumer had %d", change.Version, change.Key, change.Previous, had)
		copied[change.Key] = change.After()
	}
	last := map[string]record.State{}
	for key := range copied {
		last[key] = record.State{}
	}
	for _, o := range c.ops {
		if o.Last && o.ran() {
			last[o.Read[0]] = o.saw[o.Read[0]]
		}
	}
	for key, state := range last {
		c.expect(r.Promise, reflect.DeepEqual(copied[key], state), r.Sent, "a consumer ends with %s for %s, and the cluster with %s", show(copied[key].Value), key, show(state.Value))
	}
}

func withoutEpoch(id string) string {
	uuid, _, _ := strings.Cut(id, ".")
	return uuid
}
