package recovery

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/wire"
)

// pageBytes keeps an answer with a whole shelf in it from holding up a link.
const pageBytes = 256 << 10

// answer is encoded evidence, to be fetched a page at a time.
type answer struct {
	data   []byte
	digest uint64
}

func encode(e *inventory) *answer {
	data, _ := e.MarshalMsg(nil)
	return &answer{data, xxhash.Sum64(data)}
}

// page completes a testimony that has its Offset. If that is beyond the end, the
// heir has been reading another answer, and the digest tells it so.
func (a *answer) page(t *wire.InventoryPage) *wire.InventoryPage {
	from := min(t.Offset, len(a.data))
	t.Digest, t.Size, t.Data = a.digest, len(a.data), a.data[from:min(from+pageBytes, len(a.data))]
	return t
}

// reading is an answer that the heir is fetching.
type reading struct {
	answer
	askedAt   time.Duration // 0 if the next page has not been asked for
	inventory *inventory    // once it is all there
}

// add takes a page. It starts again if the answer has changed, as after a failover.
func (r *reading) add(t *wire.InventoryPage) {
	if t.Digest != r.digest {
		*r = reading{answer: answer{digest: t.Digest}}
	}
	if t.Offset != len(r.data) {
		return
	}
	r.data, r.askedAt = append(r.data, t.Data...), 0
	if len(r.data) == t.Size {
		r.inventory = &inventory{}
		if _, err := r.inventory.UnmarshalMsg(r.data); err != nil {
			panic("salvage: damaged evidence: " + err.Error())
		}
		r.data = nil
	}
}
