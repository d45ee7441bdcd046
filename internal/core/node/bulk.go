package node

import (
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/wire"
)

// bulk counts the bytes of the large messages in a queue, so that they can be bounded
// apart from the small ones. Whoever sent one that is dropped sends it again.
type bulk int

const maxBulk = 16 << 20

// admit reports whether a message may join the queue, and if so counts it.
func (b *bulk) admit(m wire.Message, scale env.Scale) bool {
	size := bulkOf(m)
	if size > 0 && int(*b) >= scale.Of(maxBulk) {
		return false
	}
	*b += size
	return true
}

func bulkOf(m wire.Message) bulk {
	size := 0
	switch m := m.(type) {
	case *wire.OpRequest:
		size = m.Op.Size()
	case *wire.Parcel:
		size = m.Parcel.Size()
	}
	if size <= budget.Bulk {
		return 0
	}
	return bulk(size)
}
