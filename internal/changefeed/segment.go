package changefeed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Files is a folder. Any goroutine may use it, but no two change one file at once.
type Files interface {
	// List returns each file's size.
	List() (map[string]int64, error)
	// Append creates the file if there is none.
	Append(name string, data []byte) error
	// ReadAt fills the buffer, or fails.
	ReadAt(name string, into []byte, offset int64) error
	// Rename replaces any file of the new name.
	Rename(from, to string) error
	// Remove succeeds if there is no such file.
	Remove(name string) error
	// Sync makes the contents of some files durable, and the names of all.
	Sync(names []string) error
}

// The errors of Files.ReadAt that will not pass.
var (
	ErrNoFile  = errors.New("no such file")
	ErrDamaged = errors.New("a feed's file is damaged")
)

// segment is a file of consecutive records. It is a row of blocks, each a header and some records, compressed.
// A sealed segment never grows, is synced, and says in its name what it has. So a start reads only the others.
type segment struct {
	stream StreamID
	Span
	newest object.Millis // the latest date of a record
	sealed bool

	size     int64
	blocks   []block       // of a sealed segment, only while it is being read
	used     bool          // it has been read since its blocks were last considered
	opened   object.Millis // when it got its first block
	grewIn   round         // when it got its last block, or 0 if that was before this run
	unsynced bool
	damaged  bool
	torn     bool          // a write has failed, so its file may go on beyond its size
	erased   atlas.Version // the last erasure that it is known to have had
	edition  int           // is odd while its file is being replaced
}

type block struct {
	header
	offset int64
}

// header begins a block. Its checksum is of all that follows it in the block.
type header struct {
	Checksum, Bytes uint32
	Span
	Newest object.Millis
}

const (
	headerBytes = 32
	openName    = "%d-%d-%d.open"
	sealedName  = "%d-%d-%d-%d-%d.sealed"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s *segment) name() string {
	if s.sealed {
		return fmt.Sprintf(sealedName, s.stream.Feed, s.stream.Shelf, s.First, s.End, s.newest)
	}
	return fmt.Sprintf(openName, s.stream.Feed, s.stream.Shelf, s.First)
}

// segmentNamed returns nil for a file that is no segment.
func segmentNamed(name string, size int64) *segment {
	s := &segment{size: size, sealed: true}
	if _, err := fmt.Sscanf(name, sealedName, &s.stream.Feed, &s.stream.Shelf, &s.First, &s.End, &s.newest); err != nil {
		s.sealed = false
		s.End = s.First
	}
	if s.name() != name {
		return nil
	}
	return s
}

// run is consecutive records, as they are encoded.
type run struct {
	Span
	newest  object.Millis
	records []byte
}

// encodeBlock uses the memory of buf if that is large enough.
func encodeBlock(buf []byte, r *run) ([]byte, header) {
	if most := headerBytes + s2.MaxEncodedLen(len(r.records)); cap(buf) < most {
		buf = make([]byte, most)
	}
	packed := s2.Encode(buf[headerBytes:cap(buf)], r.records)
	buf = buf[:headerBytes+len(packed)]
	h := header{Bytes: uint32(len(packed)), Span: r.Span, Newest: r.newest}
	_, _ = binary.Encode(buf, binary.BigEndian, h) // it fits
	h.Checksum = crc32.Checksum(buf[4:], castagnoli)
	binary.BigEndian.PutUint32(buf, h.Checksum)
	return buf, h
}

// checkBlock reads the header of the block that some data begins with, unless that is torn or damaged.
func checkBlock(data []byte) (h header, whole bool) {
	if _, err := binary.Decode(data, binary.BigEndian, &h); err != nil || int(h.Bytes) > len(data)-headerBytes {
		return h, false
	}
	return h, h.Checksum == crc32.Checksum(data[4:headerBytes+h.Bytes], castagnoli)
}

// scan lists a file's blocks, up to the first that is torn or damaged.
func scan(files Files, name string, size int64, first uint64) (blocks []block, err error) {
	data := make([]byte, size)
	if err := files.ReadAt(name, data, 0); err != nil {
		return nil, err
	}
	for offset := int64(0); ; {
		h, whole := checkBlock(data[offset:])
		if !whole || h.First != first {
			return blocks, nil
		}
		blocks = append(blocks, block{h, offset})
		offset += headerBytes + int64(h.Bytes)
		first = h.End
	}
}

// blockReader has the memory for one block at a time.
type blockReader struct{ packed, records []byte }

func (r *blockReader) read(files Files, name string, b block) (_ run, err error) {
	r.packed = append(r.packed[:0], make([]byte, headerBytes+b.Bytes)...)
	if err := files.ReadAt(name, r.packed, b.offset); err != nil {
		return run{}, err
	}
	if h, whole := checkBlock(r.packed); !whole || h != b.header {
		return run{}, ErrDamaged
	}
	if r.records, err = s2.Decode(r.records[:cap(r.records)], r.packed[headerBytes:]); err != nil {
		return run{}, ErrDamaged
	}
	return run{b.Span, b.Newest, r.records}, nil
}
