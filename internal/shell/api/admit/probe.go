package admit

import (
	"net/netip"
	"time"
)

// The tests of a protocol use these to stop admission at one step, and to see who waits there. A proxy never calls them.

// Fill uses up the slice, and keeps it from being renewed. Requests then wait for half of their timeouts.
func (k *Gatekeeper) Fill() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.filled, k.gate.used, k.patience = true, Slice, time.Hour
}

// Crowd makes the gate crowded for an hour.
func (k *Gatekeeper) Crowd() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.crowdedUntil = k.now() + time.Hour
}

// Skip puts the gate's clock forward, as if all who are in line had first lain unread for some time.
func (k *Gatekeeper) Skip(by time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.made = k.made.Add(-by)
}

// Waiting counts the requests in the gate's lines.
func (k *Gatekeeper) Waiting() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.gate.InLine()
}

// TellFirst starts or refuses the request that would wait least, if any waits. It returns its claim, and how long that is.
func (k *Gatekeeper) TellFirst(task Task) (claim Claim, patience time.Duration, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.gate.InLine() == 0 {
		return claim, 0, false
	}
	t, _ := k.gate.deadlines.PopMin()
	k.gate.lines[t.line].remove(t)
	v := &Visit{Step: Step[Visitor]{Task: task, Visitor: t.visitor}, Waited: k.now() - t.since}
	k.crew.Do(func() { t.visitor.Take(v) })
	return t.claim, t.deadline - t.since, true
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
