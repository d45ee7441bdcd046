package object

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// OpID is an operation's UUIDv7. IDs sort by the time in them.
type OpID [16]byte

// MaxLead is how far ahead of the cluster's clocks an ID may be dated and still run.
const MaxLead = Millis(time.Minute / time.Millisecond)

// NewOpID makes an ID dated at, from 128 random bits of which it uses 74.
func NewOpID(at Millis, high, low uint64) OpID {
	var id OpID
	binary.BigEndian.PutUint64(id[:8], uint64(at)<<16|0x7000|high&0xfff)
	binary.BigEndian.PutUint64(id[8:], low>>2|1<<63)
	return id
}

// ParseOpID checks an ID that came from a client.
func ParseOpID(s string) (OpID, error) {
	id, err := uuid.Parse(s)
	if err != nil || id.Version() != 7 {
		return OpID{}, fmt.Errorf("operation ID %q is not a UUIDv7", s)
	}
	return OpID(id), nil
}

// OfRun is the ID under which a follow-up's run leaves its receipt. It has a UUID version that
// no client's has, since a client may learn a follow-up's own ID, and use that for a write.
func (id OpID) OfRun() OpID {
	id[6] = id[6]&0x0f | 0x90
	return id
}

// Time is the date in the ID.
func (id OpID) Time() Millis { return Millis(binary.BigEndian.Uint64(id[:8]) >> 16) }

// Compare orders IDs, oldest first.
func (id OpID) Compare(other OpID) int { return bytes.Compare(id[:], other[:]) }

func (id OpID) String() string { return uuid.UUID(id).String() }
