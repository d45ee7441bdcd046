package raftlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenDisk(t *testing.T) {
	golden.Check(t, "disk", func(s *golden.Sheet) {
		var a atlas.Atlas
		w := replica.Write{Group: 1, Snapshot: &replica.Snapshot{}, Entries: make([]replica.Entry, 1), Vote: &replica.Vote{}}
		for _, part := range []any{&a, w.Snapshot, &w.Entries[0], w.Vote} {
			s.Fill(part)
		}
		a.Format = format.At(s.Version)
		w.Entries[0].Index = w.Snapshot.Index + 1
		large := replica.Write{Group: 2, Snapshot: &replica.Snapshot{Index: 1, Term: 1, Data: bytes.Repeat([]byte{'s'}, 1<<20)}}

		fs := vfs.NewMem()
		d := start(t, Config{FS: fs})
		defer d.close(t)
		check(t, d.SaveAtlas(&a))
		check(t, d.write(w))
		check(t, d.write(large))
		if s.Version >= 2 {
			marks := make(wire.KnownMarks, 1)
			s.Fill(&marks[0])
			check(t, d.write(replica.Write{Marks: marks}))
			if s.Version >= wire.RecentMarksSince {
				check(t, d.write(replica.Write{Marks: marks, Recent: true}))
			}
		}
		file, err := readFile(fs, CounterPath("/data"))
		check(t, err)
		if s.Version >= frontSince {
			s.Line("the front log has %d bytes from %d on, and begins with %x", len(file)-frontStart, frontStart, bytes.TrimRight(file[frontStart:][:sectorSize], "\x00"))
		}
		check(t, d.exclusively(d.emptyFront))
		// A higher one would upgrade the files at once, and so close the way back.
		s.Line("Pebble's format: %v", d.db.FormatMajorVersion())
		files, err := fs.List("/data/snapshots")
		check(t, err)
		s.Line("snapshot files: %v", files)
		records, err := d.db.NewIter(nil)
		check(t, err)
		for ok := records.First(); ok; ok = records.Next() {
			value := records.Value()
			if bytes.Equal(records.Key(), formatKey) {
				if s.Version < format.Oldest { // this build lifts the record, and must still read the one of that release
					value = encodeFormat(a.Format)
				}
				value, _, _ = bytes.Cut(value, []byte(draftMark)) // the draft is a digest of these lines
			}
			s.Line("record %q: %x", records.Key(), value)
		}
		check(t, records.Close())
	})
}
