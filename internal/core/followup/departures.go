package followup

import (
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
)

// departures has the calls that have lately left a shelf, oldest first. Shelves answer a listing at different moments,
// so a call could move from one that has yet to answer to one that has. The former therefore still lists it.
type departures struct {
	calls []departure
	bytes int
}

type departure struct {
	wire.Carried
	at    time.Duration
	bytes int
}

func (d *departures) add(carrier object.Key, f *object.FollowUp, now time.Duration) {
	if f.Call != nil && !f.Progress.Failed {
		d.calls = append(d.calls, departure{wire.Carried{Carrier: carrier, FollowUp: f}, now, f.Size()})
		d.bytes += f.Size()
		d.prune(now)
	}
}

func (d *departures) prune(now time.Duration) {
	for len(d.calls) > 0 && (d.bytes > departedBytes || now-d.calls[0].at > departedFor) {
		d.bytes -= d.calls[0].bytes
		d.calls[0], d.calls = departure{}, d.calls[1:]
	}
}

// matching lists, by ID, those for a query of one key's pending calls. It leaves out any that is due, and so may have run.
func (d *departures) matching(q wire.FollowUpQuery, wall object.Millis) (found []wire.Carried) {
	for _, c := range d.calls {
		if f := c.FollowUp; q.State == wire.Pending && slices.Contains(f.Keys, q.Key) && f.Due() > wall && f.ID.Compare(q.After) > 0 {
			found = append(found, c.Carried)
		}
	}
	slices.SortFunc(found, func(a, b wire.Carried) int { return a.FollowUp.ID.Compare(b.FollowUp.ID) })
	return slices.CompactFunc(found, func(a, b wire.Carried) bool { return a.FollowUp.ID == b.FollowUp.ID })
}
