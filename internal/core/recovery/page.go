package recovery

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/wire"
)

// pageKiB keeps an answer with a whole shelf in it from holding up a link. It is scaled in KiB, since
// each page takes a round trip, and at a few bytes a page an answer would take minutes.
const pageKiB = 256

// answer is an encoded inventory, to be fetched a page at a time.
type answer struct {
	data   []byte
	digest uint64
}

func encode(e *inventory) *answer {
	data, _ := e.MarshalMsg(nil)
	return &answer{data, xxhash.Sum64(data)}
}

// page completes a page that has its Offset. If that is beyond the end, the
// successor has been reading another answer, and the digest tells it so.
func (a *answer) page(p *wire.InventoryPage, scale env.Scale) *wire.InventoryPage {
	from := min(p.Offset, len(a.data))
	p.Digest = a.digest
	p.Size = len(a.data)
	p.Data = a.data[from:min(from+scale.Of(pageKiB)<<10, len(a.data))]
	return p
}

// reading is an answer that the successor is fetching.
type reading struct {
	answer
	keysHeard int           // by a live shelf, as far as it has said
	askedAt   time.Duration // 0 if the next page has not been asked for
	decoder   *decoder      // once it is all there
	inventory *inventory    // once it is decoded
}

// add takes a page. It starts again if the answer has changed, as after a failover.
func (r *reading) add(p *wire.InventoryPage) {
	if p.Digest != r.digest {
		*r = reading{answer: answer{digest: p.Digest}}
	}
	if p.Offset != len(r.data) {
		return
	}
	r.data = append(r.data, p.Data...)
	r.askedAt = 0
	if len(r.data) == p.Size {
		r.decoder = newDecoder(r.data)
		r.data = nil
		r.decode()
	}
}

func (r *reading) fetched() bool { return r.decoder != nil || r.inventory != nil }

func (r *reading) decode() {
	if r.inventory = r.decoder.run(); r.inventory != nil {
		r.decoder = nil
	}
}
