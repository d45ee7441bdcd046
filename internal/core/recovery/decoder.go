package recovery

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// decodeBytes is about how much of an inventory is decoded at a time.
const decodeBytes = 1 << 20

// decoder does what inventory.UnmarshalMsg does, but can pause between the items of the long lists.
type decoder struct {
	into *inventory
	rest []byte
	// What is still to come: fields of the inventory, fields of its remains, and items of a list.
	fields, remainsFields, items uint32
	item                         func() msgp.Unmarshaler // adds an empty one to that list
}

func newDecoder(data []byte) *decoder {
	d := &decoder{into: &inventory{}, rest: data}
	d.fields = d.header(msgp.ReadMapHeaderBytes)
	return d
}

// run decodes some more, and returns the inventory once it is complete.
func (d *decoder) run() *inventory {
	for stop := len(d.rest) - decodeBytes; len(d.rest) > stop; {
		switch {
		case d.items > 0:
			d.items--
			d.advance(d.item().UnmarshalMsg(d.rest))
		case d.remainsFields > 0:
			d.remainsFields--
			d.remainsField(&d.into.Remains)
		case d.fields > 0:
			d.fields--
			d.field(d.into)
		default:
			return d.into
		}
	}
	return nil
}

func (d *decoder) field(e *inventory) {
	switch name := d.name(); name {
	case "Remains":
		d.remainsFields = d.header(msgp.ReadMapHeaderBytes)
	case "Held":
		d.beginList(func() msgp.Unmarshaler { return extend(&e.Held, object.Arrow{}) })
	case "Directory":
		d.beginList(func() msgp.Unmarshaler { return extend(&e.Directory, object.Arrow{}) })
	case "Forwards":
		d.beginList(func() msgp.Unmarshaler { return extend(&e.Forwards, object.Arrow{}) })
	default:
		d.shortField(name, e)
	}
}

func (d *decoder) remainsField(r *remains) {
	switch name := d.name(); name {
	case "Objects":
		d.beginList(func() msgp.Unmarshaler { return *extend(&r.Objects, &object.Object{}) })
	case "Buckets":
		d.beginList(func() msgp.Unmarshaler { return extend(&r.Buckets, shelf.PackedBucket{}) })
	case "Forwards":
		d.beginList(func() msgp.Unmarshaler { return extend(&r.Forwards, object.Arrow{}) })
	default:
		d.shortField(name, r)
	}
}

func (d *decoder) beginList(item func() msgp.Unmarshaler) {
	d.items = d.header(msgp.ReadArrayHeaderBytes)
	d.item = item
}

// shortField hands one field to the generated code, which leaves the others as they are.
func (d *decoder) shortField(name string, into msgp.Unmarshaler) {
	value := d.rest
	d.advance(msgp.Skip(value))
	alone := msgp.AppendString(msgp.AppendMapHeader(nil, 1), name)
	_, err := into.UnmarshalMsg(append(alone, value[:len(value)-len(d.rest)]...))
	d.advance(d.rest, err)
}

func (d *decoder) name() string {
	name, rest, err := msgp.ReadStringBytes(d.rest)
	d.advance(rest, err)
	return name
}

func (d *decoder) header(read func([]byte) (uint32, []byte, error)) uint32 {
	count, rest, err := read(d.rest)
	d.advance(rest, err)
	return count
}

func (d *decoder) advance(rest []byte, err error) {
	if err != nil {
		panic("recovery: damaged inventory: " + err.Error())
	}
	d.rest = rest
}

func extend[T any](list *[]T, item T) *T {
	*list = append(*list, item)
	return &(*list)[len(*list)-1]
}
