package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// cutLeases ends the cuts of abandoned backups. It has the time at which this controller
// first saw each cut's last renewal, so a new controller gives them all a whole lease.
type cutLeases map[atlas.Version]time.Duration

func (leases cutLeases) expire(p *plan) (remaining cutLeases) {
	remaining = cutLeases{}
	p.next.Cuts = slices.DeleteFunc(p.next.Cuts, func(c atlas.Cut) bool {
		seenAt, seen := leases[c.Renewed]
		if !seen {
			seenAt = p.now
		}
		remaining[c.Renewed] = seenAt
		expired := p.now-seenAt > atlas.CutLease
		p.amended = p.amended || expired
		return expired
	})
	return remaining
}

// checkRestorable keeps a restore from closing a cluster that is in use, even for a moment.
func checkRestorable(p *plan) error {
	switch reported, empty := emptiness(p); {
	case p.next.Restore.Stage != atlas.NotRestored:
	case p.next.CanRestore() != nil:
		return p.next.CanRestore()
	case !empty:
		return atlas.ErrNotEmpty
	case !reported:
		return errors.New("the cluster has not settled; try again when `fletch status` says that it has")
	}
	return nil
}

// emptiness tells whether every shelf's leader has reported lately, and whether all have only stubs.
func emptiness(p *plan) (reported, empty bool) {
	reported = p.next.BucketCreator != 0
	for i := range p.next.Shelves {
		if s := &p.next.Shelves[i]; s.State == atlas.Open || s.State == atlas.Retiring {
			if news := p.news.shelf(s.ID); news.Term != 0 && !news.Vacant {
				return reported, false
			}
			reported = reported && p.news.led(s.ID)
		}
	}
	return reported, true
}

// closing decides when a restore may begin to load. Reports are made at different times, so
// the shelves can all seem empty while the cluster is not. It therefore takes two steps:
//
//  1. Every proxy has the restore on its disk. From then on no shelf gains an object, since a
//     closed one neither runs an operation nor takes a parcel.
//  2. Every shelf is reported empty, by a proxy that has shown since then that it leads.
//
// A new controller starts again with the first.
type closing struct {
	closed atlas.Version // the first version after step 1; of no meaning unless it is after Restore.Began
}

func (c *closing) advance(p *plan) {
	restore := &p.next.Restore
	if restore.Stage != atlas.Closing {
		return
	}
	unaware := func(proxy atlas.Proxy) bool {
		return proxy.State != atlas.Removed && p.news.proxy(proxy.ID).saved < restore.Began
	}
	unproven := func(s atlas.Shelf) bool {
		return (s.State == atlas.Open || s.State == atlas.Retiring) && p.news.shelf(s.ID).LedAt < c.closed
	}
	open := slices.IndexFunc(p.next.Shelves, func(s atlas.Shelf) bool { return s.State == atlas.Open })
	switch reported, empty := emptiness(p); {
	case !empty:
		p.next.Restore = atlas.Restore{}
		p.amended = true
	case slices.ContainsFunc(p.next.Proxies, unaware):
	case c.closed <= restore.Began:
		c.closed = p.next.Version
		p.amended = true
	case reported && open >= 0 && !slices.ContainsFunc(p.next.Shelves, unproven):
		p.next.BeginLoading(p.next.Shelves[open].ID)
		p.amended = true
	}
}
