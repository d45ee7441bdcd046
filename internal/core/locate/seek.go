package locate

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A search goes to every proxy, so the larger the fleet, the fewer there are. In between, hubs carry the fresh keys: see searchRelay.
const (
	seekGapPerProxy = 10 * time.Millisecond
	longestSeekGap  = time.Second
	// A search has about so many bytes of keys that have not been sought lately, and so many of others.
	freshSeekBytes  = 16 << 10
	repeatSeekBytes = 1 << 10
	// All keys count as fresh again after seekMemory, or once maxSought have been sought.
	seekMemory = time.Minute
	maxSought  = 1 << 15
)

// seeker finds objects without their buckets. Only a bucket is sure to know the way to an object,
// so while its shelf is stranded, a proxy that has no arrow asks all others who has the object.
//
// Unused names and stranded objects are sought in vain, again and again. They have room of their own, and so cannot
// crowd out an object that would be found. They are repeated at all because an object that is moving may be missed.
type seeker struct {
	fresh, repeats seekList // for the next search
	// sought has the number of the last search that each key was listed for.
	sought   map[object.Key]uint64
	searches uint64
	forgotAt time.Duration
	dueAt    time.Duration
	since    time.Duration // when the searches began that have followed each other without a break
}

type seekList struct {
	keys    []object.Key
	bytes   int
	relayed int // how many of the keys have gone to the hub
}

// Seek looks for an object whose bucket is stranded. If it is found, this proxy gets an arrow to it.
func (r *Router) Seek(key object.Key) {
	s := &r.seeker
	list, room := &s.fresh, freshSeekBytes
	last, repeated := s.sought[key]
	if repeated {
		list, room = &s.repeats, repeatSeekBytes
	}
	if repeated && last == s.searches || list.bytes >= room {
		return
	}
	if s.sought == nil {
		s.sought, s.forgotAt = map[object.Key]uint64{}, r.env.Now
	}
	s.sought[key] = s.searches
	list.keys = append(list.keys, key)
	list.bytes += len(key)
}

func (r *Router) sendSearch() {
	s, proxies := &r.seeker, r.env.View.Proxies
	if r.env.Now < s.dueAt {
		return
	}
	if r.env.Now-s.forgotAt > seekMemory || len(s.sought) >= maxSought {
		s.sought = nil
	}
	keys := slices.Concat(s.fresh.keys, s.repeats.keys)
	if len(keys) == 0 {
		return
	}
	s.fresh, s.repeats = seekList{}, seekList{}
	s.searches++
	if r.env.Now-s.dueAt > longestSeekGap {
		s.since = r.env.Now
	}
	gap := min(time.Duration(len(proxies))*seekGapPerProxy, longestSeekGap)
	s.dueAt = r.env.Now + max(gap, fanout.ShortPause(len(proxies), r.env.Now-s.since))
	search := &wire.Search{Keys: keys}
	for i := range proxies {
		if p := &proxies[i]; p.State != atlas.Removed && p.State != atlas.Absent {
			r.env.Send(p.ID, search)
		}
	}
}
