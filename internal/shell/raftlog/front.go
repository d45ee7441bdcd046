package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// A record in Pebble's log takes two syncs in a row, since only the witness can tell a lost end from a torn one (count.go).
// So small records go to the front log instead, which takes one. It is the rest of the witness's file.
//
// The front log has a fixed size, and each of its sectors always has a valid checksum. A power cut leaves a sector
// old or new, so a torn record has sectors of earlier ones. Whatever is cut short, zeroed or changed is damage.
//
// Its records are numbered on from Pebble's last, and lie end to end from its start. When it is full, or a record
// is not fit for it, one record in Pebble takes in all that it has, and it begins anew. So does a start.
// journal/front-log.md has what this gains.

// frontSince is the cluster version from which a store has a front log. An earlier build would not replay it.
const frontSince format.Version = 4

// frontKey is in a store that has one. It is set only once all the sectors have been synced.
var frontKey = []byte("front")

const (
	frontStart = rawio.Block // in the file
	// frontSize is small, since one sync has to wait while Pebble takes it all in.
	frontSize = 256 << 10
	// largestInFront bounds a record, since its bytes are written twice.
	largestInFront = 32 << 10

	sectorSize = 512
	// A sector has a checksum (4 bytes), its record's number (8) and length (4), and then its share of the record.
	sectorHeader  = 4 + 8 + 4
	sectorPayload = sectorSize - sectorHeader
)

// frontLog is the writing end. Store.writing guards it.
type frontLog struct {
	witness *witness
	used    int           // bytes, in whole blocks
	records *pebble.Batch // all that it has and Pebble lacks
	buffer  []byte
}

func newFrontLog(w *witness, db *pebble.DB) *frontLog {
	return &frontLog{witness: w, records: db.NewBatch(), buffer: rawio.AlignedBuffer(largestInFront)}
}

// roomFor is how much of the front log a record takes.
func roomFor(length int) int {
	return rawio.WholeBlocks((length + sectorPayload - 1) / sectorPayload * sectorSize)
}

// fits reports whether there is a front log, with room for a record.
func (f *frontLog) fits(record *pebble.Batch) bool {
	return f != nil && roomFor(record.Len()) <= min(largestInFront, frontSize-f.used)
}

// append returns once a record is on the disk.
func (f *frontLog) append(number uint64, record *pebble.Batch) error {
	sectors := f.buffer[:roomFor(record.Len())]
	fillSectors(sectors, number, record.Repr())
	if err := f.witness.writeDurably(sectors, int64(frontStart+f.used)); err != nil {
		return err
	}
	f.used += len(sectors)
	return f.records.Apply(record, nil)
}

// moveTo adds the records to a batch, and begins anew. That batch must be in Pebble before the next append.
func (f *frontLog) moveTo(batch *pebble.Batch) error {
	if f == nil {
		return nil
	}
	defer f.records.Reset()
	f.used = 0
	return batch.Apply(f.records, nil)
}

// blank writes all sectors anew, without any record. Pebble must have those.
func (f *frontLog) blank() error {
	sectors := rawio.AlignedBuffer(frontSize)[:frontSize]
	fillSectors(sectors, 0, nil)
	return f.witness.writeDurably(sectors, frontStart)
}

func fillSectors(sectors []byte, number uint64, record []byte) {
	clear(sectors)
	rest := record
	for sector := range slices.Chunk(sectors, sectorSize) {
		binary.BigEndian.PutUint64(sector[4:], number)
		binary.BigEndian.PutUint32(sector[12:], uint32(len(record)))
		rest = rest[copy(sector[sectorHeader:], rest):]
		binary.BigEndian.PutUint32(sector, crc32.Checksum(sector[4:], castagnoli))
	}
}

// frontImage is a front log as a start found it, with a zero sector for each that is damaged or missing.
type frontImage [frontSize / sectorSize]sector

type sector struct {
	intact  bool
	number  uint64
	length  int
	payload []byte
}

// readFront takes the whole of the witness's file.
func readFront(file []byte) *frontImage {
	image := new(frontImage)
	for i := range image {
		text := file[min(frontStart+i*sectorSize, len(file)):]
		if len(text) >= sectorSize && crc32.Checksum(text[4:sectorSize], castagnoli) == binary.BigEndian.Uint32(text) {
			image[i] = sector{true, binary.BigEndian.Uint64(text[4:]), int(binary.BigEndian.Uint32(text[12:])), text[sectorHeader:sectorSize]}
		}
	}
	return image
}

// highest is the number of the last record that was begun here, or 0.
func (image *frontImage) highest() (number uint64) {
	for i := range image {
		number = max(number, image[i].number)
	}
	return number
}

// after lists the whole records that follow one in Pebble.
func (image *frontImage) after(last uint64) (records [][]byte) {
	for rest := image[:]; len(rest) > 0 && rest[0].number == last+1; last++ {
		length := rest[0].length
		count := roomFor(length) / sectorSize
		if count == 0 || count > len(rest) || slices.ContainsFunc(rest[:count], func(s sector) bool { return s.number != last+1 }) {
			break
		}
		var record []byte
		for _, s := range rest[:count] {
			record = append(record, s.payload...)
		}
		records, rest = append(records, record[:length]), rest[count:]
	}
	return records
}

// check fails if any record may be missing that followed Pebble's last. Each was synced before the next began, in whichever log.
func (image *frontImage) check(last, witnessed uint64) error {
	whole := last + uint64(len(image.after(last)))
	switch at := slices.IndexFunc(image[:], func(s sector) bool { return !s.intact }); {
	case at >= 0:
		return fmt.Errorf("%w: the file %q is damaged or cut short at byte %d", ErrCorrupt, witnessName, frontStart+at*sectorSize)
	case image.highest() > whole+1:
		return fmt.Errorf("%w: the file %q has write %d, and lacks write %d", ErrCorrupt, witnessName, image.highest(), whole+1)
	case last > max(image.highest(), witnessed)+1:
		return fmt.Errorf("%w: the file %q is older than the log, and may lack later writes", ErrCorrupt, witnessName)
	}
	return nil
}

// resumeFront has Pebble take in what the front log had at a start. A torn record's number is not used again,
// since its sectors would pass for parts of the next.
func (s *Store) resumeFront(image *frontImage) error {
	last := s.witness.noted.Load()
	s.front = newFrontLog(s.witness, s.db)
	if image.highest() <= last {
		return nil
	}
	for _, text := range image.after(last) {
		record := s.db.NewBatch()
		if err := record.SetRepr(text); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err := s.front.records.Apply(record, nil); err != nil {
			return err
		}
	}
	s.witness.noted.Store(image.highest())
	return s.emptyFront()
}

// emptyFront has Pebble take in the front log's records, if there may be any. The caller holds s.writing, or is alone.
func (s *Store) emptyFront() error {
	if s.witness.noted.Load() == s.inPebble {
		return nil
	}
	return s.record(s.db.NewBatch())
}

// beginFront makes the front log, unless there is one, and has a batch say so.
func (s *Store) beginFront(batch *pebble.Batch) error {
	if s.front != nil {
		return nil
	}
	set(batch, frontKey, nil)
	s.front = newFrontLog(s.witness, s.db)
	return s.front.blank()
}

// scrubFront takes all records out of the front log's sectors. The caller holds s.writing.
func (s *Store) scrubFront() error {
	if err := s.emptyFront(); err != nil || s.front == nil {
		return err
	}
	return s.front.blank()
}
