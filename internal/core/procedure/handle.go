package procedure

import (
	"bytes"
	"errors"
	"fmt"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

// handle is an object as a procedure sees it: .key, .version and .value. The
// value is parsed when it is first asked for.
type handle struct {
	machine  *machine
	name     object.Key
	stored   object.Value
	writable bool

	key      starlark.Value // nil until asked for
	value    starlark.Value // nil until asked for or assigned
	assigned bool
	pristine []byte // what value encodes to, as long as it is not changed
}

var _ starlark.HasSetField = (*handle)(nil)

func (h *handle) String() string        { return "<object " + string(h.name) + ">" }
func (h *handle) Type() string          { return "object" }
func (h *handle) Freeze()               {} // never reachable from a global
func (h *handle) Truth() starlark.Bool  { return true }
func (h *handle) Hash() (uint32, error) { return 0, errors.New("unhashable type: object") }
func (h *handle) AttrNames() []string   { return []string{"key", "value", "version"} }

func (h *handle) Attr(name string) (starlark.Value, error) {
	switch name {
	case "value":
		if h.value == nil {
			if err := h.machine.meter.read(h.load); err != nil {
				return nil, fmt.Errorf("the value of %s: %w", h.name, err)
			}
		}
		return h.value, nil
	case "key":
		if h.key == nil {
			h.key = starlark.String(h.name)
		}
		return h.key, nil
	case "version":
		return starlark.MakeUint64(uint64(h.stored.Version)), nil
	}
	return nil, nil
}

func (h *handle) SetField(name string, value starlark.Value) error {
	if name != "value" {
		return fmt.Errorf("cannot assign to .%s of an object, only to .value", name)
	}
	if !h.writable {
		return fmt.Errorf("cannot change %s: the call only reads it", h.name)
	}
	h.value = value
	h.assigned = true
	return nil
}

func (h *handle) load() error {
	value, canonical, err := h.machine.decoder.decodeStored(h.stored.JSON)
	if err != nil {
		return err
	}
	h.value = value
	h.pristine = h.stored.JSON
	if !h.writable {
		value.Freeze()
	} else if !canonical {
		// Encoding fails if it takes the value past the size limit. It will again
		// at the end, unless the procedure has shrunk the value.
		encoded, _ := h.machine.encoder.encode(value)
		h.pristine = bytes.Clone(encoded)
	}
	return h.machine.meter.exhausted
}

// change returns the object's new value, empty for a deletion, if it has one.
func (h *handle) change() (value []byte, changed bool, err error) {
	switch h.value {
	case nil:
		return nil, false, nil
	case starlark.None:
		return nil, h.assigned && len(h.stored.JSON) > 0, nil
	}
	encoded, err := h.machine.encoder.encode(h.value)
	if err != nil || !h.assigned && bytes.Equal(encoded, h.pristine) {
		return nil, false, err
	}
	return bytes.Clone(encoded), true, nil
}
