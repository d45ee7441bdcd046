package locate

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A search goes to every proxy, and names that are not in use are sought in vain. So searches are few and small.
const (
	seekGap  = time.Second
	seekKeys = 32
)

// seeker finds objects without their buckets. Only a bucket is sure to know the way to an object,
// so while its shelf is stranded, a proxy that has no arrow asks all others who has the object.
type seeker struct {
	keys  []object.Key // for the next search
	dueAt time.Duration
	since time.Duration // when the searches began that have followed each other without a break
}

// Seek looks for an object whose bucket is stranded. If it is found, an arrow will lead later requests to it.
func (r *Router) Seek(key object.Key) {
	if s := &r.seeker; len(s.keys) < seekKeys && !slices.Contains(s.keys, key) {
		s.keys = append(s.keys, key)
	}
}

func (r *Router) sendSearch() {
	s := &r.seeker
	if len(s.keys) == 0 || r.env.Now < s.dueAt {
		return
	}
	search := &wire.Search{Keys: s.keys}
	s.keys = nil
	if r.env.Now-s.dueAt > seekGap {
		s.since = r.env.Now
	}
	s.dueAt = r.env.Now + max(seekGap, fanout.ShortPause(len(r.env.View.Proxies), r.env.Now-s.since))
	for i := range r.env.View.Proxies {
		if p := &r.env.View.Proxies[i]; p.State != atlas.Removed && p.State != atlas.Absent {
			r.env.Send(p.ID, search)
		}
	}
}
