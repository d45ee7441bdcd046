package api

import (
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
)

// The tests of a protocol use these to stop admission at one step, and to see who waits there. A proxy never calls them.

// fill uses up the door's quotas, and keeps them from being renewed.
func (d *door) fill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = true
	for i := range d.doorway.entrances {
		d.doorway.entrances[i].started = PerPoll
	}
}

// waiting counts the requests in the door's lines.
func (d *door) waiting() (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.doorway.entrances {
		count += d.doorway.entrances[i].line.Len()
	}
	return count
}

// tellFirst gives a verdict to the request whose turn it is, if any waits. It returns its claim, and how long it would have waited.
func (d *door) tellFirst(v Verdict) (claim admission.Claim, patience time.Duration, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.doorway.entrances {
		if line := &d.doorway.entrances[i].line; line.Len() > 0 {
			first := line.Next()
			tell(first.Request, v)
			return first.Claim, first.Deadline - first.Since, true
		}
	}
	return claim, 0, false
}

// choke leaves the throttle nothing to give for some time.
func (t *throttle) choke(lasts time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busyUntil = time.Now().Add(lasts)
}

// waiting counts the callers that wait for a turn.
func (t *throttle) waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.turns.Len()
}

// countOf counts the connections of one class.
func (r *registry) countOf(c class) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queues[c].Len()
}

// isBusy reports whether some connection of a user is not waiting for a request. She must have one.
func (r *registry) isBusy(user string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.callers.first(r.callers.shareOf(owner{anyUser, user}), func(c *connection) bool { return c.state.Load() != waiting }) != nil
}

// usage is the room that is left, and the number of bodies that are still arriving.
func (u *uploads) usage() (free int64, arriving int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.free, u.arriving.Len()
}

// room is how many bytes are free.
func (a *answers) room() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.free
}
