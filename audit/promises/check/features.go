package check

import (
	"slices"
	"strings"
	"time"

	"promisecheck/record"
)

// A key that is not stale is promised to lack no write of over 2 s ago.
const watchLag = 2*time.Second + 500*time.Millisecond

func (c *checker) checkFollowUps() {
	reads := map[string][]*operation{}
	for _, o := range c.ops {
		if o.Kind == record.Get && o.ran() && isFollowUps(o.Read[0]) {
			reads[o.Read[0]] = append(reads[o.Read[0]], o)
		}
	}
	messages := map[string][]record.Message{}
	for _, m := range c.record.Messages {
		messages[m.By] = append(messages[m.By], m)
		c.expect("LATER-4", m.Signed, m.Got, "message %s has no good signature", m.ID)
	}
	for _, o := range c.ops {
		if o.Procedure != "schedule" {
			continue
		}
		made, result := o.outcome == record.Succeeded, o.answer.Result
		mayBeMade := made || o.outcome == record.Unknown
		if made {
			asked := slices.ContainsFunc(o.Attempts, func(a record.Attempt) bool { return c.record.Regions[a.Proxy] == result.Region })
			c.expect("PROC-7", asked && result.ID == o.ID, o.end, "%v was told the region %q and the ID %s", o, result.Region, result.ID)
			c.checkDatedTime(o)
		}
		for _, read := range reads[o.Later] {
			runs := record.Value{}
			if read.answer.Value != nil {
				runs = *read.answer.Value
			}
			right := runs.N == 1 && mayBeMade || runs.N == 0 && (!made || !read.Last)
			c.expect("LATER-1", right, read.end, "%v was %s, and its follow-up has run %d times", o, o.outcome, runs.N)
			if made && runs.N > 0 {
				early := result.Now + o.Delay.Milliseconds() - runs.At
				c.expect("LATER-2", early <= 0, read.end, "the follow-up of %v ran %d ms early", o, early)
			}
			if made && read.Last {
				taken := slices.ContainsFunc(messages[o.ID], func(m record.Message) bool { return m.Taken })
				c.expect("LATER-3", taken, read.end, "the message of %v was never delivered", o)
			}
		}
		for _, m := range messages[o.ID] {
			c.expect("LATER-3", mayBeMade && (!made || m.ID == result.Message), m.Got, "%v was %s with message %q, and message %q came", o, o.outcome, result.Message, m.ID)
		}
	}
}

// checkDatedTime holds ctx.now against the true time, unless clocks were set.
func (c *checker) checkDatedTime(o *operation) {
	clockSet := slices.ContainsFunc(c.record.Faults, func(f *record.Fault) bool { return strings.HasPrefix(f.Kind, record.ClockSet) })
	if clockSet || !slices.ContainsFunc(o.Attempts, func(a record.Attempt) bool { return a.Dated }) {
		return
	}
	now := time.UnixMilli(o.answer.Result.Now).Sub(c.record.Began)
	c.expect("RUSH-2", now > o.start-shelfTimeSlack && now < o.end+shelfTimeSlack, o.end, "%v was told the time %s", o, seconds(now))
}

func (c *checker) checkListings() {
	for _, l := range c.record.Listings {
		listed := map[string]bool{}
		for i, key := range l.Keys {
			listed[key] = true
			h := c.keys[key]
			c.expect("LIST-1", h != nil && strings.HasPrefix(key, l.Prefix) && (i == 0 || l.Keys[i-1] < key), l.Got, "a listing of %s has %s, out of place", l.Prefix, key)
			if h != nil && !h.vague && i < len(l.States) {
				state := l.States[i]
				at, known := h.place[state.Version]
				right := known && state.Value != nil && *h.steps[at].Value == *state.Value && at >= h.oldest(l.Sent) && at <= h.newest(l.Got)
				c.expect("LIST-1", right, l.Got, "a listing from %s has %s as version %d of %s, which it did not have then", seconds(l.Sent), show(state.Value), state.Version, key)
			}
		}
		for key, h := range c.keys {
			if !strings.HasPrefix(key, l.Prefix) || h.vague {
				continue
			}
			states, absences := h.newest(l.Got)-h.oldest(l.Sent)+1, len(h.absences(l.Sent, l.Got))
			c.expect("LIST-1", listed[key] && absences < states || !listed[key] && absences > 0, l.Got,
				"a listing from %s to %s: has %s is %v, and the opposite was so throughout", seconds(l.Sent), seconds(l.Got), key, listed[key])
		}
	}
}

func (c *checker) checkStreams() {
	for _, s := range c.record.Streams {
		for _, key := range s.Keys {
			if h := c.keys[key]; h != nil && !h.vague {
				c.checkStream(s, h)
			}
		}
	}
}

// checkStream follows one key. An absence has no version, so it may be any from the place low to the place high.
func (c *checker) checkStream(s *record.Stream, h *history) {
	low, high, stale := -1, -1, false
	// An absence is shown once, however often the key has come and gone since without being shown.
	reaches := func(due int, by time.Duration) bool {
		return high >= due || high >= 0 && h.steps[high].Version == 0 && slices.ContainsFunc(h.absences(0, by), func(at int) bool { return at >= due })
	}
	for _, e := range s.Events {
		switch {
		case e.Kind == "heartbeat":
			// The stream began after it was asked for, so the proxy wrote this no sooner.
			if written := s.Sent + e.Age; high >= 0 && !stale && !c.excused(s.Proxy, written-watchLag, e.Got) {
				due := h.oldest(written - watchLag)
				c.expect("WATCH-4", reaches(due, e.Got), e.Got, "at %s, %s shows version %d of %s as live, and version %d was acknowledged at %s",
					seconds(written), s.Proxy, h.steps[high].Version, h.key, h.steps[due].Version, seconds(h.steps[due].latest))
			}
		case e.Key != h.key:
		case e.Kind != "object":
			stale = e.Kind == "stale"
		default:
			var places []int
			if at, known := h.place[e.Version]; known && e.Value != nil && *h.steps[at].Value == *e.Value && at <= h.newest(e.Got) {
				places = []int{at}
			} else if e.Version == 0 {
				places = h.absences(0, e.Got)
			}
			places = slices.DeleteFunc(places, func(at int) bool { return at < low })
			if !c.expect("WATCH-1", len(places) > 0, e.Got, "%s shows %s as version %d of %s, which was not committed or is out of order", s.Proxy, show(e.Value), e.Version, h.key) {
				return
			}
			if due := h.oldest(s.Sent); high < 0 {
				c.expect("WATCH-2", places[len(places)-1] >= due, e.Got, "a watch at %s begins with version %d of %s, after version %d was acknowledged", s.Proxy, e.Version, h.key, h.steps[due].Version)
			}
			low, high = places[0], places[len(places)-1]
		}
	}
	if s.Last {
		c.expect("WATCH-3", reaches(len(h.steps)-1, s.Ended), s.Ended, "a watch at %s never reached version %d of %s", s.Proxy, h.steps[len(h.steps)-1].Version, h.key)
	}
}
