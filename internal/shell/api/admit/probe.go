package admit

import (
	"net/netip"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
)

// The tests of a protocol use these to stop admission at one step, and to see who waits there. A proxy never calls them.

// Fill uses up the door's quotas, and keeps them from being renewed.
func (d *Door) Fill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = true
	for i := range d.doorway.entrances {
		d.doorway.entrances[i].started = int(doorRules[i].most)
	}
}

// Crowd makes the door crowded for an hour.
func (d *Door) Crowd() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crowdedUntil = d.now() + time.Hour
}

// Pace counts so many requests as let in, and returns the gap by which turns are then given.
func (d *Door) Pace(letIn int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	for range letIn {
		d.doorway.turns.Count(d.now())
	}
	return d.doorway.turns.Gap()
}

// Waiting counts the requests in the door's lines.
func (d *Door) Waiting() (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.doorway.entrances {
		count += d.doorway.entrances[i].line.Len()
	}
	return count
}

// TellFirst gives a verdict to the request whose turn it is, if any waits. It returns its claim, and how long it would have waited.
func (d *Door) TellFirst(v Verdict) (claim admission.Claim, patience time.Duration, found bool) {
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

// Choke leaves the throttle nothing to give for some time.
func (t *Throttle) Choke(lasts time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busyUntil = time.Now().Add(lasts)
}

// Waiting counts the callers that wait for a turn.
func (t *Throttle) Waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.turns.Len()
}

// CountOf counts the connections of one class.
func (r *Registry) CountOf(c Class) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queues[c].Len()
}

// IsBusy reports whether some connection of a user is not waiting for a request. She must have one.
func (r *Registry) IsBusy(user string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.callers.First(r.callers.shareOf(Caller{Group: anyUser, Name: user}), func(c *Connection) bool { return c.state.Load() != waiting }) != nil
}

// Usage is the room that is left, and the number of bodies that are still arriving.
func (u *Uploads) Usage() (free, arriving int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.free, u.moving.Len()
}

// Room is how many bytes are free.
func (a *Answers) Room() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.free
}

// Count is how many are under way.
func (b *Handshakes) Count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size()
}

// Favours reports whether an address is taken for a member's.
func (b *Handshakes) Favours(address netip.Prefix) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.members.Has(address)
}

// Lent counts the buffers that are in use.
func (b *Buffers) Lent() int { return len(b.lent) }
