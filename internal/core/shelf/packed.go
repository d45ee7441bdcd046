package shelf

import (
	"slices"
	"unsafe"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/object"
)

// packed is the encoding of an object without follow-ups.
type packed string

// packedFields is how many fields of an object unpack knows of.
const packedFields = 9

func (p packed) reader() fieldReader { return unsafe.Slice(unsafe.StringData(string(p)), len(p)) }

// keyIn makes a key of some bytes that never change, without copying them.
func keyIn(bytes []byte) object.Key {
	return object.Key(unsafe.String(unsafe.SliceData(bytes), len(bytes)))
}

// key is a part of p, and not a copy.
func (p packed) key() object.Key {
	r := p.reader()
	read(&r, msgp.ReadArrayHeaderBytes)
	return keyIn(read(&r, msgp.ReadStringZC))
}

// unpack does what the generated decoder would, but copies nothing: the value and the outcomes are parts
// of p. That is safe because nobody changes an object's bytes in place.
func (p packed) unpack(key object.Key) object.Object {
	r := p.reader()
	if !r.begins(packedFields) {
		var grown object.Object
		r.skipTo(grown.UnmarshalMsg(r))
		return grown
	}
	read(&r, msgp.ReadStringZC)
	o := object.Object{
		Key:     key,
		Value:   r.bytes(),
		Version: object.Version(read(&r, msgp.ReadUint64Bytes)),
		Moves:   object.Moves(read(&r, msgp.ReadUint64Bytes)),
		Home:    object.ShelfID(read(&r, msgp.ReadUint32Bytes)),
	}
	if count := read(&r, msgp.ReadArrayHeaderBytes); count > 0 {
		o.Receipts = make([]object.Receipt, count, count+1) // most objects are unpacked to get another
		for i := range o.Receipts {
			o.Receipts[i] = r.receipt()
		}
	}
	for range read(&r, msgp.ReadArrayHeaderBytes) {
		var spill object.Spill
		r.skipTo(spill.UnmarshalMsg(r))
		o.Spills = append(o.Spills, spill)
	}
	r.skipTo(o.Dropped.UnmarshalMsg(r))
	return o
}

// fieldReader is the rest of an encoding that a replica has made, and that therefore decodes.
type fieldReader []byte

func read[T any](r *fieldReader, decode func([]byte) (T, []byte, error)) T {
	field, rest, err := decode(*r)
	r.skipTo(rest, err)
	return field
}

func (r *fieldReader) skipTo(rest []byte, err error) {
	if err != nil {
		panic("shelf: damaged memory: " + err.Error())
	}
	*r = rest
}

// begins enters a struct if it has so many fields. One that a later cluster version has added
// to must be left to its generated decoder.
func (r *fieldReader) begins(fields uint32) bool {
	inside := *r
	if read(&inside, msgp.ReadArrayHeaderBytes) != fields {
		return false
	}
	*r = inside
	return true
}

func (r *fieldReader) bytes() []byte {
	if field := read(r, msgp.ReadBytesZC); len(field) > 0 {
		return slices.Clip(field)
	}
	return nil
}

func (r *fieldReader) receipt() (receipt object.Receipt) {
	if !r.begins(3) {
		var grown object.Receipt
		r.skipTo(grown.UnmarshalMsg(*r))
		return grown
	}
	receipt.ID = object.OpID(r.bytes())
	receipt.Fingerprint = object.Fingerprint(read(r, msgp.ReadUint64Bytes))
	receipt.Outcome = r.bytes()
	return receipt
}
