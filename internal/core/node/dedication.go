package node

import "time"

// dedicatedFor outlasts a failover, and any lull in a sale. Each change of hub makes the region's shelves announce all their objects.
const dedicatedFor = 10 * time.Second

// dedication decides which of its other roles the holder of a large rush gives up. Only it can serve that rush,
// while any neighbour can be the hub, relay packets and serve clients.
//
// It goes by the rush and not by a backlog, which comes too late, and ends as soon as the roles are gone. Giving
// them up does not change the rush, so it settles: each role goes once, and comes back dedicatedFor after the rush.
type dedication struct {
	// Until asideUntil the proxy is no hub or relay. That begins with the reads before a sale, while there is still time for it.
	asideUntil time.Duration
	// Until closedUntil it would rather have no clients either.
	closedUntil time.Duration
}

// rushes is what a proxy's shelves are in.
type rushes struct {
	large           bool
	swampedFromAfar bool
	nearlySwamped   bool
}

// note takes the rushes at each tick, and whether a neighbour has room.
func (d *dedication) note(r rushes, roomNearby bool, now time.Duration) {
	if r.swampedFromAfar || r.nearlySwamped && d.closed(now) {
		d.closedUntil = now + dedicatedFor
	}
	if r.wantsRelief() && roomNearby || (r.large || r.nearlySwamped) && d.aside(now) {
		d.asideUntil = now + dedicatedFor
	}
}

func (r rushes) wantsRelief() bool { return r.large || r.swampedFromAfar }

func (d *dedication) aside(now time.Duration) bool  { return now < d.asideUntil }
func (d *dedication) closed(now time.Duration) bool { return now < d.closedUntil }

func (r *replicaSet) rushes() (all rushes) {
	for _, s := range r.shelves {
		if s.open() {
			all.large = all.large || s.executor.InLargeRush()
			all.swampedFromAfar = all.swampedFromAfar || s.executor.SwampedFromAfar()
			all.nearlySwamped = all.nearlySwamped || s.executor.NearlySwamped()
		}
	}
	return all
}
