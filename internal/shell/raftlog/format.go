package raftlog

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
)

// The keys that belong to no group. They sort before all that do.
var (
	atlasKey  = []byte("atlas")
	formatKey = []byte("format")
	marksKey  = []byte("marks")
	// recentMarksKey sorts after marksKey.
	recentMarksKey = []byte("marks, recent")
)

// formatRecord is the value of formatKey: the cluster version of the atlas beside it. It is plain
// text, so that a build can read it even if it could read nothing else.
const formatRecord = "layout " + format.Layout + ", cluster version %d, requires %d"

// draftMark follows the record, with a format.Draft, if the version is not released.
const draftMark = ", draft "

func encodeFormat(c format.Cluster) []byte {
	record := fmt.Appendf(nil, formatRecord, c.InUse, c.Required)
	if draft := format.DraftAt(c); draft != "" {
		record = append(record, draftMark+draft...)
	}
	return record
}

func decodeFormat(record []byte) (c format.Cluster, err error) {
	if _, err := fmt.Sscanf(string(record), formatRecord, &c.InUse, &c.Required); err != nil {
		return c, otherFormat(record)
	}
	return c, nil
}

func otherFormat(record []byte) error {
	return fmt.Errorf("%w: it is version %s, and this program writes %s", ErrFormat, record, encodeFormat(format.At(format.Newest)))
}

const groupPrefix = '~'

// part is one kind of a group's records. Loading relies on their order.
type part byte

const (
	votePart part = iota
	snapshotPart
	entryPart
	endPart
)

// key is groupPrefix, the group, the part, and an entry's index.
type key [1 + 4 + 1 + 8]byte

func keyOf(id replica.GroupID, p part, index uint64) key {
	k := key{0: groupPrefix, 5: byte(p)}
	binary.BigEndian.PutUint32(k[1:], uint32(id))
	binary.BigEndian.PutUint64(k[6:], index)
	return k
}

func (k key) group() replica.GroupID { return replica.GroupID(binary.BigEndian.Uint32(k[1:])) }

func (k key) part() part { return part(k[5]) }

func encode(buf []byte, value msgp.Marshaler) []byte {
	buf, err := value.MarshalMsg(buf)
	if err != nil {
		panic(fmt.Sprintf("disk: encoding %T: %v", value, err))
	}
	return buf
}

// set and erase cannot fail, because only a batch with an index can.
func set(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }

func erase(batch *pebble.Batch, from, until key) { _ = batch.DeleteRange(from[:], until[:], nil) }
