package locate

import (
	"cmp"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// dedupWindow is how many later hops may overtake one before it counts as a duplicate.
const dedupWindow = 4096

// hopDedup numbers the hops between this proxy and each other. Any one duplicate is
// harmless, but on a long chase or in a circle each would be passed on and duplicated
// in turn, until they fill the network.
type hopDedup struct {
	sent  map[object.ProxyID]uint64
	heard map[object.ProxyID]*hops
}

// hops is what has come from one proxy.
type hops struct {
	newest uint64
	seen   [dedupWindow / 64]uint64 // a ring of bits, by serial
}

// next numbers a hop. The upper half of a serial tells one run of its sender from another.
func (r *hopDedup) next(to object.ProxyID, now time.Duration) uint64 {
	if r.sent == nil {
		r.sent = map[object.ProxyID]uint64{}
	}
	serial := cmp.Or(r.sent[to], uint64(now)<<32) + 1
	r.sent[to] = serial
	return serial
}

// Duplicate reports whether a message from another proxy has already been here.
func (r *Router) Duplicate(from object.ProxyID, serial uint64) bool {
	if serial == 0 || from == r.env.Self {
		return false
	}
	if r.dedup.heard == nil {
		r.dedup.heard = map[object.ProxyID]*hops{}
	}
	h := r.dedup.heard[from]
	if h == nil || h.newest>>32 != serial>>32 {
		h = &hops{newest: serial}
		r.dedup.heard[from] = h
	}
	return !h.add(serial)
}

// add reports whether a serial is new.
func (h *hops) add(serial uint64) bool {
	if serial+dedupWindow <= h.newest {
		return false
	}
	for skipped := h.newest + 1; skipped <= min(serial, h.newest+dedupWindow); skipped++ {
		h.seen[skipped%dedupWindow/64] &^= 1 << (skipped % 64)
	}
	h.newest = max(h.newest, serial)
	word, bit := &h.seen[serial%dedupWindow/64], uint64(1)<<(serial%64)
	was := *word
	*word |= bit
	return was&bit == 0
}
