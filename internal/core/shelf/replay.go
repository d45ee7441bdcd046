package shelf

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/object"
)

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
	for ; count > 0 && err == nil; count-- {
		if data, err = s.decoded.decode(data); err == nil {
			s.Apply(&s.decoded.change)
			if s.decoded.change.Write != nil {
				wrote(s.decoded.write.Key)
			}
		}
	}
	return err
}

func (r *decodeBuffer) decode(data []byte) (rest []byte, err error) {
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
