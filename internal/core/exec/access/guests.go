package access

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Guest is a call that has run here for another shelf, whose holder stands in for its origin.
type Guest struct {
	*wire.Guest
	Status object.Status
	Origin object.ProxyID
	From   atlas.RegionID
	// Queued is set if it has come out of a backlog.
	Queued bool
}

// Hosted records a guest as if it had come, run and been answered, but only with its objects here.
func (s *Stats) Hosted(g Guest, now time.Duration) {
	var user object.Caller
	if g.ByUser {
		user = g.Op.Caller
	}
	keys := make([]object.Key, 0, len(g.Op.Keys)-len(g.Values))
	for i, key := range g.Op.Keys {
		switch {
		case g.IsPinned(i):
			continue
		case g.Scheduled:
			s.Read(key, g.From, user, now)
		default:
			s.Call(key, g.From, user, now)
		}
		keys = append(keys, key)
	}
	if g.Queued {
		s.Queued(now, keys...)
	}
	if !g.Scheduled {
		s.ran(keys, user, g.Status == object.Succeeded, g.Origin, g.From, now)
	}
	var rejected uint32
	if g.Status == object.Rejected {
		rejected = 1
	}
	s.HotRequests(1, rejected, now)
}
