package shelf

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Publisher is told of each operation that adds a record to a stream, which by then counts it. Some of the writes
// may be outside the stream's prefix. It must keep none of its arguments.
type Publisher func(*Stream, *Publication, []Written)

// OnPublish sets the state's publisher. Copies of the state have none.
func (s *State) OnPublish(p Publisher) { s.publishing.to = p }

// publishing gathers the writes that follow a Publication. None is left at the end of an entry.
type publishing struct {
	to     Publisher
	of     Publication
	left   int
	writes []Written
}

// Has reports whether a key's writes belong to the stream.
func (s *Stream) Has(key object.Key) bool { return strings.HasPrefix(string(key), s.Prefix) }

// Has reports whether a key's writes belong to any stream.
func (f *Feeding) Has(key object.Key) bool {
	return slices.ContainsFunc(f.Streams, func(s Stream) bool { return s.Has(key) })
}

// Report is nil for a shelf that has never heard of a feed.
func (f *Feeding) Report() *atlas.FeedReport {
	if f.Atlas == 0 {
		return nil
	}
	report := &atlas.FeedReport{Atlas: f.Atlas}
	for _, s := range f.Streams {
		if s.Length > 0 {
			report.Lengths = append(report.Lengths, atlas.FeedLength{Feed: s.Feed, Records: s.Length, Sum: s.Sum})
		}
	}
	return report
}

// NextSum is a stream's Sum after one more operation. It is never 0.
func NextSum(sum uint32, id object.OpID, at object.Millis) uint32 {
	const golden = 0x9e3779b97f4a7c15 // Fibonacci hashing
	mixed := uint64(sum)
	for _, word := range [...]uint64{binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:]), uint64(at)} {
		mixed = (mixed ^ mixed>>32 ^ word) * golden
	}
	return uint32(mixed>>32) | 1
}

// feed replaces the streams. Those that go on keep their counts.
func (s *State) feed(f *Feeding) {
	streams := slices.Clone(f.Streams)
	for _, old := range s.Feeding.Streams {
		if i := slices.IndexFunc(streams, func(s Stream) bool { return s.Feed == old.Feed }); i >= 0 {
			streams[i] = old
		}
	}
	s.Feeding = Feeding{f.Atlas, streams}
}

func (s *State) publish(source *Publication) {
	p := &s.publishing
	p.of, p.left, p.writes = *source, source.Writes, append(p.writes, source.Pinned...)
	s.endPublication()
}

// publishWrite takes a write that follows a Publication, before it changes its object.
func (s *State) publishWrite(o *object.Object, version object.Version, value []byte) {
	p := &s.publishing
	p.writes = append(p.writes, Written{o.Key, o.Visible(), object.Value{Version: version, JSON: value}})
	p.left--
	s.endPublication()
}

// endPublication adds the record to its streams, once it has all its writes.
func (s *State) endPublication() {
	p := &s.publishing
	if p.left > 0 {
		return
	}
	for i := range s.Feeding.Streams {
		stream := &s.Feeding.Streams[i]
		if !slices.ContainsFunc(p.writes, func(w Written) bool { return stream.Has(w.Key) }) {
			continue
		}
		stream.Length++
		stream.Sum = NextSum(stream.Sum, p.of.ID, p.of.At)
		if p.to != nil {
			p.to(stream, &p.of, p.writes)
		}
	}
	clear(p.writes)
	p.writes = p.writes[:0]
}
