package feedpage

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrOtherFeed refuses a cursor.
var ErrOtherFeed = errors.New("the cursor is from another feed, or from an earlier one of this name")

// NewCursor returns one that is before a feed's first change.
func NewCursor(feed *atlas.Feed, filter changefeed.Filter) *changefeed.Cursor {
	return &changefeed.Cursor{Feed: feed.ID, Salt: feed.Salt, Filter: filter}
}

// CursorText is the cursor as a consumer has it: its encoding and a checksum, in base64.
func CursorText(c *changefeed.Cursor) string {
	b, _ := c.MarshalMsg(nil) // it fails only for types that a cursor does not have
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)))
}

// ParseCursor checks one that a consumer has sent.
func ParseCursor(text string, feed *atlas.Feed) (*changefeed.Cursor, error) {
	c, err := DecodeCursor(text)
	if err == nil && (c.Feed != feed.ID || c.Salt != feed.Salt) {
		return nil, ErrOtherFeed
	}
	return c, err
}

// DecodeCursor takes one of any feed.
func DecodeCursor(text string) (*changefeed.Cursor, error) {
	errMangled := errors.New("that is not a cursor as a page has given it")
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) < crc32.Size {
		return nil, errMangled
	}
	b, sum := b[:len(b)-crc32.Size], b[len(b)-crc32.Size:]
	// Skipping checks that all the bytes are there, so that a false length allocates nothing.
	if _, err := msgp.Skip(b); err != nil || binary.BigEndian.Uint32(sum) != crc32.Checksum(b, castagnoli) {
		return nil, errMangled
	}
	c := new(changefeed.Cursor)
	if _, err := c.UnmarshalMsg(b); err != nil {
		return nil, errMangled
	}
	return c, nil
}

// InSnapshot reports whether the next page belongs to a snapshot.
func InSnapshot(c *changefeed.Cursor) bool {
	return c.Snapshot != nil && (!c.Snapshot.Surveyed || slices.ContainsFunc(c.Shelves, func(p changefeed.Progress) bool { return p.Copying }))
}
