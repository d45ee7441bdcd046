package shelf

import (
	"errors"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/object"
)

// ErrUnknownChange is a change that this build cannot apply: an empty one, or one from a newer
// build. A replica must stop at it. If it went on, it would differ from the others without a sign.
var ErrUnknownChange = errors.New("unknown kind of change")

// decodeBuffer is where Replay decodes a change. Four replicas decode every entry, and
// most changes are writes and records, so those two are not allocated each time.
type decodeBuffer struct {
	change Change
	write  Write
	record Record
}

// Replay applies an encoded entry. After an error the state is of no use.
func (s *State) Replay(data []byte) error { return s.Follow(data, func(object.Key) {}) }

// Follow is Replay for a caller that wants to know which objects are written.
func (s *State) Follow(data []byte, wrote func(object.Key)) error {
	count, data, err := msgp.ReadArrayHeaderBytes(data)
	if err != nil {
		return err
	}
	for range count {
		data, err = s.decoded.decode(data)
		if err != nil {
			return err
		}
		if !s.apply(&s.decoded.change) {
			return ErrUnknownChange
		}
		if s.decoded.change.Write != nil {
			wrote(s.decoded.write.Key)
		}
	}
	return nil
}

func (r *decodeBuffer) decode(data []byte) (rest []byte, err error) {
	// The generated decoder skips a field that it does not know. If that is the change's only
	// field, nothing is set afterwards, which Follow notices. So there must be no second one.
	if fields, _, err := msgp.ReadMapHeaderBytes(data); err == nil && fields > 1 {
		return nil, ErrUnknownChange
	}
	// The decoder fills what it finds. A state keeps a record's outcome, but copies a write's value.
	r.write = Write{Value: r.write.Value[:0]}
	r.record = Record{}
	r.change = Change{Write: &r.write, Record: &r.record}
	rest, err = r.change.UnmarshalMsg(data)
	if r.write.Key == "" {
		r.change.Write = nil
	}
	if r.record.Key == "" {
		r.change.Record = nil
	}
	return rest, err
}
