package followup

import (
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// departedFor is longer than a listing waits for a shelf.
	departedFor = 5 * time.Second
	// departedBytes bounds a shelf's departures, by FollowUp.Size.
	departedBytes = 1 << 20
	// renewEvery is how often the calls in a shelf's outboxes depart anew. With a listing's wait, it is less than departedFor.
	renewEvery = time.Second
)

// departures has the calls that have lately left a shelf, oldest first. Shelves answer a listing at different moments,
// so a call could move from one that has yet to answer to one that has. The former therefore still lists it.
type departures struct {
	// others makes it have the messages and the failed calls instead, which only a bulk drop needs.
	others bool
	calls  []departure
	bytes  int
	// crowdedOut has, by keyDigest, when the last call left for which there was no more room. Such a key's listing gets no answer.
	crowdedOut map[uint16]time.Duration
	renewedAt  time.Duration
	// If bounded is set, all that it lacks had reached their new shelves by lacksUntil. It is not as a term begins.
	bounded    bool
	lacksUntil time.Duration
}

func keyDigest(key object.Key) uint16 { return uint16(crc32.ChecksumIEEE([]byte(key))) }

type departure struct {
	wire.Carried
	at    time.Duration
	bytes int
	// until is the next renewal, or 0 before that. The call had then reached its new shelf, or departed anew.
	until time.Duration
}

func (d *departures) add(carrier object.Key, f *object.FollowUp, now time.Duration) {
	if pendingCall := f.Call != nil && !f.Progress.Failed; pendingCall != d.others {
		d.calls = append(d.calls, departure{wire.Carried{Carrier: carrier, FollowUp: f}, now, f.Size(), 0})
		d.bytes += f.Size()
		d.prune(now)
	}
}

func (d *departures) prune(now time.Duration) {
	for len(d.calls) > 0 && (d.bytes > departedBytes || now-d.calls[0].at > departedFor) {
		if now-d.calls[0].at <= departedFor && !d.others {
			d.crowdOut(&d.calls[0])
		}
		d.bounded, d.lacksUntil = d.bounded && d.calls[0].until != 0, max(d.lacksUntil, d.calls[0].until)
		d.bytes -= d.calls[0].bytes
		d.calls[0], d.calls = departure{}, d.calls[1:]
	}
}

// forget takes the IDs of follow-ups, each with whether it had failed, that are known to be in that state no more.
func (d *departures) forget(settled map[object.OpID]bool) {
	d.calls = slices.DeleteFunc(d.calls, func(c departure) bool {
		failed, found := settled[c.FollowUp.ID]
		gone := found && failed == c.FollowUp.Progress.Failed
		if gone {
			d.bytes -= c.bytes
		}
		return gone
	})
}

func (d *departures) crowdOut(c *departure) {
	if d.crowdedOut == nil {
		d.crowdedOut = map[uint16]time.Duration{}
	}
	for _, key := range c.FollowUp.Keys {
		d.crowdedOut[keyDigest(key)] = c.at
	}
}

// mayLack reports whether a call of some key may have left lately, and not be among those that are remembered.
func (d *departures) mayLack(key object.Key) bool {
	_, crowded := d.crowdedOut[keyDigest(key)]
	return crowded && key != ""
}

// recall is for how long it has lacked none that was on its way.
func (d *departures) recall(now time.Duration) time.Duration {
	if !d.bounded {
		return 0
	}
	return now - d.lacksUntil
}

// tick takes the calls in the outboxes, which may be long on their way, or have left in an earlier term.
func (d *departures) tick(leaving iter.Seq[wire.Carried], now time.Duration) {
	d.prune(now)
	if now-d.renewedAt < renewEvery {
		return
	}
	d.renewedAt = now
	if !d.bounded {
		d.bounded, d.lacksUntil = true, now
	}
	for i := len(d.calls) - 1; i >= 0 && d.calls[i].until == 0; i-- {
		d.calls[i].until = now
	}
	maps.DeleteFunc(d.crowdedOut, func(_ uint16, at time.Duration) bool { return now-at > departedFor })
	for c := range leaving {
		d.add(c.Carrier, c.FollowUp, now)
	}
}

// matching lists, by ID, those for a query of one key's pending calls. It leaves out any that is due, and so may have run.
func (d *departures) matching(q wire.FollowUpQuery, wall object.Millis) (found []wire.Carried) {
	for _, c := range d.calls {
		if f := c.FollowUp; q.State == wire.Pending && slices.Contains(f.Keys, q.Key) && f.Due() > wall && f.ID.Compare(q.After) > 0 {
			found = append(found, c.Carried)
		}
	}
	slices.SortFunc(found, byID)
	return slices.CompactFunc(found, func(a, b wire.Carried) bool { return a.FollowUp.ID == b.FollowUp.ID })
}
