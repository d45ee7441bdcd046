package shelf

import (
	"encoding/binary"

	"github.com/halden-market/fletch/internal/core/object"
)

// manyReceipts is the number from which a search of an object's receipts costs more than an index of them.
const manyReceipts = 128

// receiptIndex tells which IDs an object certainly has no receipt for. Only committed receipts can be
// spilled, so a hot object has thousands, and the more the slower its commits are. Searching
// those for each new operation would slow them further.
//
// Invariant: it has the digest of each of the object's receipts. It may have others too.
type receiptIndex map[uint64]struct{}

func idDigest(id object.OpID) uint64 {
	return binary.BigEndian.Uint64(id[:8])*0x9e3779b97f4a7c15 ^ binary.BigEndian.Uint64(id[8:])
}

// Receipt finds an ID among the receipts that travel with an object, if that is here.
func (t *Objects) Receipt(key object.Key, id object.OpID) (object.Receipt, bool) {
	o := t.Get(key)
	if o == nil {
		return object.Receipt{}, false
	}
	if len(o.Receipts) >= manyReceipts {
		if _, may := t.indexOf(o)[idDigest(id)]; !may {
			return object.Receipt{}, false
		}
	}
	return o.Receipt(id)
}

// indexOf makes an object's index on its first use, which on followers never comes.
func (t *Objects) indexOf(o *object.Object) receiptIndex {
	index := t.indexes[o.Key]
	if index == nil {
		index = make(receiptIndex, len(o.Receipts))
		for i := range o.Receipts {
			index[idDigest(o.Receipts[i].ID)] = struct{}{}
		}
		if t.indexes == nil {
			t.indexes = map[object.Key]receiptIndex{}
		}
		t.indexes[o.Key] = index
	}
	return index
}

// indexLast enters an object's newest receipt in its index. It drops one that is mostly of receipts that have gone.
func (t *Objects) indexLast(o *object.Object) {
	switch index := t.indexes[o.Key]; {
	case index == nil:
	case len(index) > 4*len(o.Receipts):
		delete(t.indexes, o.Key)
	default:
		index[idDigest(o.Receipts[len(o.Receipts)-1].ID)] = struct{}{}
	}
}
