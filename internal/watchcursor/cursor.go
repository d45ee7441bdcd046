// Package watchcursor turns a proxy's copies of a key into one watcher's events. Package watch says what a copy promises.
// The core keeps nothing for a single watcher: her cursors belong to whoever writes her stream.
package watchcursor

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
)

// LiveFor is how long after its AsOf a watcher may take a copy for live, by her own clock.
//
// A proxy that is frozen cannot say Stale, and after its thaw may not know that it should. So a
// watcher holds a lease, which is a time on the proxy's clock that she counts towards on her own. A
// clock that has stood still only makes a lease end sooner, so it stays true however late it arrives.
const LiveFor = 2 * time.Second

// Event is something to tell a watcher about a key.
type Event uint8

// The events.
const (
	Nothing Event = iota
	Object        // the copy's state
	Stale
	Live
)

// Cursor is how far one watcher has been told of one key. It keeps no states, so a slow
// watcher costs no more than a quick one: when it is ready again, it gets the newest.
type Cursor struct {
	began   time.Duration
	version object.Version // of the last state that it was given
	exists  bool
	started bool // it has been given one
	stale   bool
}

// New returns the cursor of a watch whose request has arrived by now.
func New(now time.Duration) Cursor { return Cursor{began: now} }

// Next returns the watcher's next event, and counts it as told.
func (c *Cursor) Next(latest *watch.Copy, now time.Duration) Event {
	fresh := now < c.freshUntil(latest)
	switch {
	case !fresh && !c.stale:
		c.stale = true
		return Stale
	case !c.started && c.asOf(latest) < c.began:
		// The copy may lack a write that the watcher already knows of.
	case !c.started || latest.Version > c.version && (c.exists || latest.Exists()):
		c.Take(latest)
		return Object
	case fresh && c.stale:
		c.stale = false
		return Live
	}
	return Nothing
}

// StaysLive reports whether the watcher has a state, and neither has been nor must be told that it is stale.
// Only a later state can then be due.
func (c *Cursor) StaysLive(latest *watch.Copy, now time.Duration) bool {
	return c.started && !c.stale && now < c.freshUntil(latest)
}

// Take counts a state as told, as Next does when it returns Object.
func (c *Cursor) Take(latest *watch.Copy) {
	c.started = true
	c.version = latest.Version
	c.exists = latest.Exists()
}

// Version is that of the last state that the watcher was given, or 0.
func (c *Cursor) Version() object.Version { return c.version }

// Untold reports whether the watcher has had no event yet.
func (c *Cursor) Untold() bool { return !c.started && !c.stale }

// Wake is when Next will have an event even if no copy comes, if it will.
func (c *Cursor) Wake(latest *watch.Copy) (at time.Duration, needed bool) {
	return c.freshUntil(latest), !c.stale
}

// Lease shortens a watcher's lease to what this key allows. She must have been told of its latest copy.
func (c *Cursor) Lease(latest *watch.Copy, until time.Duration) time.Duration {
	if c.stale {
		return until
	}
	return min(until, c.freshUntil(latest)-watch.StaleAfter+LiveFor)
}

func (c *Cursor) freshUntil(latest *watch.Copy) time.Duration {
	if c.started {
		return latest.AsOf + watch.StaleAfter
	}
	return max(c.asOf(latest), c.began) + watch.StaleAfter
}

// asOf leaves out what rests on clocks, until the watcher has her first state.
func (c *Cursor) asOf(latest *watch.Copy) time.Duration {
	if c.started {
		return latest.AsOf
	}
	return latest.AsOf - latest.Reckoned
}
