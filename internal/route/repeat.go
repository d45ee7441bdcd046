package route

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// repeats remembers recent hops. Any one repeat is harmless, but on a long chase
// each would be passed on and repeated in turn, until they fill the network.
type repeats struct {
	serial uint32
	seen   [2048]uint64
}

// next numbers a hop. Starting from the clock keeps clear of an earlier run's numbers.
func (r *repeats) next(now time.Duration) uint32 {
	if r.serial == 0 {
		r.serial = uint32(now)
	}
	r.serial++
	return r.serial
}

// Repeated reports whether a message from another proxy has lately been here.
func (r *Router) Repeated(from object.ProxyID, seek *wire.Seek) bool {
	hop := uint64(from)<<32 | uint64(seek.Serial)
	slot := &r.repeats.seen[(hop*0x9e3779b97f4a7c15>>32)%uint64(len(r.repeats.seen))]
	repeated := *slot == hop && seek.Serial != 0 && from != r.Self
	*slot = hop
	return repeated
}
