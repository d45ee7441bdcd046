package object

import (
	"iter"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

//msgp:ignore Receipts receiptHead

// Receipts is a list of receipts. A busy proxy has ten times as many of them as it
// has objects, so they hold no pointers for the collector to follow.
//
// Like a slice, a copy shares its room with the original: only one of the two may
// be added to, unless the other has been clipped.
type Receipts struct {
	heads    []receiptHead
	outcomes []byte // one after the other
}

type receiptHead struct {
	id          OpID
	fingerprint Fingerprint
	start       int // of its outcome
}

// Len counts the receipts.
func (r *Receipts) Len() int { return len(r.heads) }

// Size estimates their encoded bytes.
func (r *Receipts) Size() int { return len(r.outcomes) + 40*len(r.heads) }

// At returns the receipt at a position.
func (r *Receipts) At(i int) Receipt {
	head, end := &r.heads[i], len(r.outcomes)
	if i+1 < len(r.heads) {
		end = r.heads[i+1].start
	}
	return Receipt{head.id, head.fingerprint, r.outcomes[head.start:end:end]}
}

// All yields the receipts in order, with their positions.
func (r *Receipts) All() iter.Seq2[int, Receipt] {
	return func(yield func(int, Receipt) bool) {
		for i := 0; i < len(r.heads) && yield(i, r.At(i)); i++ {
		}
	}
}

// Find looks for the receipt of an ID.
func (r *Receipts) Find(id OpID) (Receipt, bool) {
	for i := range r.heads {
		if r.heads[i].id == id {
			return r.At(i), true
		}
	}
	return Receipt{}, false
}

// Add appends a copy of a receipt.
func (r *Receipts) Add(receipt Receipt) {
	r.heads = append(r.heads, receiptHead{receipt.ID, receipt.Fingerprint, len(r.outcomes)})
	r.outcomes = append(r.outcomes, receipt.Outcome...)
}

// Clip gives up the spare room, so that Add cannot change what a copy sees.
func (r *Receipts) Clip() { r.heads, r.outcomes = slices.Clip(r.heads), slices.Clip(r.outcomes) }

// Msgsize implements msgp.Sizer.
func (r *Receipts) Msgsize() int { return msgp.ArrayHeaderSize + r.Size() }

// MarshalMsg encodes the list as a []Receipt.
func (r *Receipts) MarshalMsg(b []byte) (_ []byte, err error) {
	b = msgp.AppendArrayHeader(b, uint32(r.Len()))
	for i := 0; i < r.Len() && err == nil; i++ {
		receipt := r.At(i)
		b, err = receipt.MarshalMsg(b)
	}
	return b, err
}

// UnmarshalMsg decodes a []Receipt.
func (r *Receipts) UnmarshalMsg(b []byte) ([]byte, error) {
	after, err := msgp.Skip(b)
	if err != nil {
		return b, err
	}
	const least = 22 // the bytes of a receipt without its outcome
	count, b, err := msgp.ReadArrayHeaderBytes(b)
	if *r = (Receipts{}); count == 0 || err != nil {
		return b, err
	}
	r.heads, r.outcomes = make([]receiptHead, 0, count), make([]byte, 0, max(len(b)-len(after)-least*int(count), 0))
	for range count {
		// Its outcome is decoded straight into the room where Add then finds it.
		receipt := Receipt{Outcome: r.outcomes[len(r.outcomes):]}
		if b, err = receipt.UnmarshalMsg(b); err != nil {
			return b, err
		}
		r.Add(receipt)
	}
	return b, nil
}
