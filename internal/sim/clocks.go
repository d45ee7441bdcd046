package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// promisedDrift, in millionths, is how far monotonic clocks may run fast or slow while
// their rates stay within 10% of each other.
const promisedDrift = 47_600

// clockMemory is how long proxies may go by a wall clock as they last heard it.
const clockMemory = 5 * time.Second

// clockSlip is how far docs/guarantees.md lets a shelf's time be off while most of its clocks are right.
const clockSlip = 2 * time.Second

// wallClocks is what may be concluded from the wall clocks that are or were wrong. A minority of
// each shelf's excuses nothing. More may outvote the right ones: receipts may then
// expire early, and IDs seem to come from the future.
type wallClocks struct {
	// outvoted is the last time at which wrong clocks may have been a majority: never while they may be.
	outvoted time.Duration
	// misset is like outvoted, but leaves out late messages, of which no operator can know.
	misset time.Duration
	// latest is the latest date of any ID, leaving out those that wrong clocks have put far ahead.
	latest object.Millis
	// exposed is what latest was when the clocks were last outvoted. Receipts up to it may be gone.
	exposed object.Millis
	// nearest and farthest bound the dates that wrong clocks have put far ahead; 0 if there are none.
	nearest, farthest object.Millis
	// errors counts the different amounts by which clocks have been ahead.
	errors int
}

// mayShutOut reports whether a new ID of some date may be refused as too old because of
// earlier IDs that wrong clocks dated far ahead. That happens when the true time reaches their
// dates. An object remembers only a few ranges of dates, so after many different errors it
// also happens between them.
func (w *wallClocks) mayShutOut(date object.Millis) bool {
	const errorsKeptApart = 3
	return date <= w.farthest && (date >= w.nearest-millis(2*futureLimit) || w.errors > errorsKeptApart)
}

// noteID takes the date of a new ID.
func (w *wallClocks) noteID(date, wall object.Millis, now time.Duration) {
	if date <= wall+millis(futureLimit*5/4) {
		w.latest = max(w.latest, date)
	} else {
		w.nearest = min(cmp.Or(w.nearest, date), date)
		w.farthest = max(w.farthest, date)
	}
	if w.misledSince(now) {
		w.exposed = w.latest
	}
}

// misledSince reports whether a proxy may have gone by wrong clocks since some time.
func (w *wallClocks) misledSince(at time.Duration) bool { return w.outvoted >= at }

// misleads reports whether a message that leaves now may have one of the wrong clocks.
func (w *wallClocks) misleads(m wire.Message) bool {
	_, hasClock := m.(*replica.Message)
	return hasClock && w.outvoted == never
}

// recall notes that such a message has arrived, which may be long after the repair.
func (w *wallClocks) recall(now time.Duration) {
	w.outvoted = max(w.outvoted, now+clockMemory)
	w.exposed = w.latest
}

// jumpClock puts one clock wrong, by up to a year.
func (n *nemesis) jumpClock() {
	if n.skewed {
		return
	}
	m := n.victim()
	m.SetWallError(pick[time.Duration](n.rng, -1, 1) * n.rng.scale(time.Second, year))
	n.skewed = true
	n.awhile(func() {
		m.SetWallError(0)
		n.later(clockMemory, func() { n.skewed = false })
	})
}

// misleadMinority puts a region's clocks wrong, and then silences some other voters of one of its
// shelves. Only a region is sure to stay a minority of every shelf, since shelves may shrink.
func (n *nemesis) misleadMinority() {
	if n.skewed {
		return
	}
	shelf := pick(n.rng, n.atlas.Shelves...)
	wrong := n.In(n.atlas.Regions[shelf.Region].Name)
	right := n.where(func(m *Machine) bool { return slices.Contains(shelf.Voters, m.ID()) && !slices.Contains(wrong, m) })
	n.rng.Shuffle(len(right), func(i, j int) { right[i], right[j] = right[j], right[i] })
	silent := right[:min(len(right), n.rng.count(1, n.plan.Settings.Replicas/2))]
	wrongBy := pick[time.Duration](n.rng, -1, 1) * n.rng.scale(5*clockSlip, year)
	for _, m := range wrong {
		m.SetWallError(wrongBy)
	}
	n.skewed = true
	n.later(n.rng.between(0, time.Second), func() {
		if n.rng.chance(0.5) {
			n.crash(silent...)
		} else {
			n.isolate(silent)
		}
	})
	n.hold(n.rng.between(0, n.plan.Length), func() {
		for _, m := range wrong {
			m.SetWallError(0)
		}
		n.later(clockMemory, func() { n.skewed = false })
	})
}

// misleadClocks is a bad time source, which some machines or all follow. It may jump
// again, so that even what was dated by it expires before the repair.
func (n *nemesis) misleadClocks() {
	if n.skewed {
		return
	}
	most := n.where(func(*Machine) bool { return n.rng.chance(0.7) })
	machines := pick(n.rng, n.group(), append(n.group(), n.group()...), most, n.Machines(), n.Machines())
	sign, together := pick[time.Duration](n.rng, 1, 1, 1, -1), n.rng.chance(0.8)
	var wrongBy time.Duration
	repaired := false
	var jump func()
	jump = func() {
		if repaired {
			return
		}
		wrongBy += sign * pick(n.rng, n.rng.scale(time.Second, 72*time.Hour), n.rng.between(time.Hour, 72*time.Hour))
		amounts := map[time.Duration]bool{}
		for _, m := range machines {
			amount := wrongBy
			if !together {
				amount = time.Duration(float64(wrongBy) * n.rng.Float64())
			}
			m.SetWallError(amount)
			amounts[amount] = true
		}
		if sign > 0 {
			n.clocks.errors += len(amounts)
		}
		n.later(n.rng.between(time.Second, n.plan.Length/2+time.Second), jump)
	}
	n.skewed = true
	n.clocks.outvoted = never
	n.clocks.misset = never
	n.clocks.exposed = n.clocks.latest
	jump()
	n.hold(n.rng.between(0, n.plan.Length), func() {
		repaired = true
		for _, m := range machines {
			m.SetWallError(0)
		}
		n.clocks.outvoted = n.now + clockMemory
		n.clocks.misset = n.clocks.outvoted
		n.later(clockMemory, func() { n.skewed = false })
	})
}

func millis(d time.Duration) object.Millis { return object.Millis(d.Milliseconds()) }

// futureLimit is how far ahead docs/guarantees.md lets an ID be dated.
const futureLimit = time.Minute

// newID dates some IDs as a client with a wrong clock does: a little off, or around
// either limit. Others are dated as the API does it, by a proxy.
func (w *workload) newID() object.OpID {
	c := w.cluster
	date := c.Wall()
	if w.rng.chance(w.Skewed) {
		receipts := c.options.Settings.Receipts
		ahead := pick(w.rng, w.rng.between(0, futureLimit), w.rng.between(0, futureLimit*5/4))
		behind := pick(w.rng, w.rng.scale(time.Millisecond, receipts), receipts-w.rng.between(-2*time.Second, min(receipts, 20*time.Second)))
		date += millis(pick(w.rng, ahead, -behind))
	}
	if c.clocks.misledSince(c.now) && w.rng.chance(0.5) {
		if core := w.origin("").Core(); core != nil {
			date = core.Stats().Wall
		}
	}
	c.clocks.noteID(date, c.Wall(), c.now)
	return object.NewOpID(date, w.rng.Uint64(), w.rng.Uint64())
}
