package changefeed

import (
	"maps"
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// image is what one shelf has for the snapshots of one feed at one cut. Every replica's has
// the same copies in the same order, so a consumer may turn to another at any of them.
type image struct {
	part   *backup.Fed
	stream shelf.Stream
	once   sync.Once
	copies []objectCopy
}

type imageID struct {
	StreamID
	cut atlas.Version
}

type objectCopy struct {
	key    object.Key
	value  object.Value
	parcel *shelf.Parcel // nil if it is on the shelf
}

// image returns nil if this proxy has no part of the cut.
func (k *Keeper) image(id imageID) *image {
	part := k.part(id.cut, id.Shelf)
	if part == nil || part.Fed == nil {
		return nil
	}
	streams := part.Fed.Feeding.Streams
	i := slices.IndexFunc(streams, func(s shelf.Stream) bool { return s.Feed == id.Feed })
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.images[id] == nil && i >= 0 {
		k.images[id] = &image{part: part.Fed, stream: streams[i]}
	}
	return k.images[id]
}

// dropImages lets go of the parts that the core has: those of cuts that have ended, and those for which it had no memory.
func (k *Keeper) dropImages(a *atlas.Atlas) {
	k.mu.Lock()
	ids := slices.Collect(maps.Keys(k.images))
	k.mu.Unlock()
	for _, id := range ids {
		if a.Feed(id.Feed) == nil || k.part(id.cut, id.Shelf) == nil { // which waits for the core
			k.mu.Lock()
			delete(k.images, id)
			k.mu.Unlock()
		}
	}
}

func (img *image) survey() Batch {
	part := img.part
	s := &Survey{Heard: part.Heard, Unsettled: len(part.Passed) > 0, Empty: part.Objects.Len()+len(part.Buckets)+len(part.Outbox) == 0}
	for _, lane := range slices.SortedFunc(maps.Keys(part.Lanes), shelf.Lane.Compare) {
		l := part.Lanes[lane]
		s.Lanes = append(s.Lanes, LaneCount{lane.Peer, lane.Express, l.Given, l.Taken, len(l.Outbox)})
	}
	return Batch{Status: AtLeadersEnd, To: Position{img.stream.Length, img.stream.Sum}, Survey: s}
}

func (img *image) list() {
	add := func(o *object.Object, parcel *shelf.Parcel) {
		if o.Exists() && img.stream.Has(o.Key) {
			img.copies = append(img.copies, objectCopy{o.Key, o.Visible(), parcel})
		}
	}
	for o := range img.part.Objects.All {
		add(o, nil)
	}
	for _, lane := range slices.SortedFunc(maps.Keys(img.part.Lanes), shelf.Lane.Compare) {
		for _, parcel := range img.part.Lanes[lane].Outbox {
			for _, o := range parcel.Objects {
				add(o, parcel)
			}
		}
	}
}

func (img *image) read(w *Want, filter *Filter) Batch {
	img.once.Do(img.list)
	b := Batch{Status: More, To: w.From}
	r := Record{Changes: make([]Change, 1)}
	change := &r.Changes[0]
	for ; b.To.Next < uint64(len(img.copies)); b.To.Next++ {
		if len(b.Records) > w.Bytes {
			return b
		}
		c := &img.copies[b.To.Next]
		*change = Change{Key: append(change.Key[:0], c.key...), Version: c.value.Version, Value: c.value.JSON}
		if filter.picks(change.Key) && (c.parcel == nil || slices.ContainsFunc(w.Untaken, c.isAmong)) {
			b.makeRoom(w)
			b.Records = r.appendTo(b.Records)
		}
	}
	b.Status = AtLeadersEnd
	return b
}

func (c *objectCopy) isAmong(p Parcels) bool {
	return c.parcel.Taker == p.Taker && c.parcel.Express == p.Express && c.parcel.Number > p.After
}
