package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
)

// legacyChunk is a record in Pebble's oldest format, which has no log number. Pebble still replays it.
func legacyChunk(record []byte) []byte {
	chunk := append(binary.LittleEndian.AppendUint16(make([]byte, 4), uint16(len(record))), 1)
	chunk = append(chunk, record...)
	sum := crc32.Checksum(chunk[6:], castagnoli)
	binary.LittleEndian.PutUint32(chunk, (sum>>15|sum<<17)+0xa282ead8)
	return chunk
}

// asciiChunk is a batch in such a record. It is plain ASCII, so that it can be the reason of a rejection.
func asciiChunk(fill func(*pebble.Batch) error) []byte {
	var batch pebble.Batch
	_ = fill(&batch)
	for sequence := uint64(1 << 40); ; sequence++ {
		binary.LittleEndian.PutUint64(batch.Repr(), sequence)
		if chunk := legacyChunk(batch.Repr()); slices.Max(chunk) < 0x80 {
			return chunk
		}
	}
}

func TestWhatAnEntryOnceHeldIsNeverReplayedAsAWrite(t *testing.T) {
	withAndWithoutFront(t, crashAfterLookalikes)
}

func crashAfterLookalikes(t *testing.T, version format.Version) {
	for name, text := range map[string][]byte{
		"harmless":          bytes.Repeat([]byte{'e'}, 26),
		"delete-all-groups": asciiChunk(func(b *pebble.Batch) error { return b.DeleteRange([]byte{groupPrefix}, []byte{groupPrefix + 1}, nil) }),
		"delete-the-atlas":  asciiChunk(func(b *pebble.Batch) error { return b.Delete(atlasKey, nil) }),
		"seven-bytes":       legacyChunk(nil), // which fit in an operation's ID
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewCrashableMem()
			d := start(t, Config{FS: fs})
			defer d.close(t)
			check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(version)}))
			index := uint64(0)
			for range 5 { // until Pebble would reuse the files of older logs
				index++
				w := entry(index, 0)
				w.Entries[0].Data = bytes.Repeat(text, 30_000/len(text))
				check(t, d.write(w))
				check(t, d.db.Flush())
			}
			const crashes = 150
			harms := map[string]int{}
			for size := range crashes {
				index++
				check(t, d.write(entry(index, size)))
				s, got, err := Open(Config{Dir: "/data", FS: powerOff(fs)})
				if err != nil {
					harms["the store is called corrupt"]++
					continue
				}
				check(t, s.Close())
				if got.Atlas == nil {
					harms["the store opens without its atlas"]++
				} else if len(got.Saved) == 0 || lastOf(got.Saved[0]) != index {
					harms["the store opens without its synced entries"]++
				}
			}
			for harm, count := range harms {
				t.Errorf("after %d of %d crashes, %s", count, crashes, harm)
			}
		})
	}
}

// emptyChunk is the header of an empty record of some log. With spoil, its checksum is off by one bit.
func emptyChunk(log uint64, spoil uint32) []byte {
	chunk := make([]byte, walHeader)
	chunk[6] = wholeChunk
	binary.LittleEndian.PutUint32(chunk[7:], uint32(log))
	sum := crc32.Checksum(chunk[6:], castagnoli)
	binary.LittleEndian.PutUint32(chunk, ((sum>>15|sum<<17)+0xa282ead8)^spoil)
	return chunk
}

// No file is reused here. The lookalike is in the very write that a power cut tears.
func TestATornWriteIsATornEndWhateverItHolds(t *testing.T) {
	for name, spoil := range map[string]uint32{"harmless": 1, "lookalike": 0} {
		t.Run(name, func(t *testing.T) {
			live, dir := t.TempDir(), t.TempDir()
			d := start(t, Config{Dir: live})
			d.close(t)
			d = start(t, Config{Dir: live})
			defer d.close(t)
			check(t, d.write(entry(1, 100)))
			check(t, os.CopyFS(dir, os.DirFS(live)))
			path, before, err := readNewestLog(vfs.Default, filepath.Join(dir, "log"))
			check(t, err)

			torn := entry(2, 10_000)
			copy(torn.Entries[0].Data, emptyChunk(before.number, spoil))
			check(t, d.write(torn))
			_, after, err := readNewestLog(vfs.Default, filepath.Join(live, "log"))
			check(t, err)
			check(t, os.WriteFile(path, after.data[:4096], 0o600)) // only its first page has reached the disk

			s, contents, err := Open(Config{Dir: dir})
			check(t, err)
			check(t, s.Close())
			if got := len(contents.Saved[0].Entries); got != 1 {
				t.Errorf("%d entries are left", got)
			}
		})
	}
}
