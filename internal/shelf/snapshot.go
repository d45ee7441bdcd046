package shelf

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/object"
)

// Freeze captures the state without encoding it. The result may be called on any
// goroutine, and gives equal bytes for equal states.
func (s *State) Freeze() func() []byte {
	frozen, expired := s.withoutObjects(), s.Archive.Expired
	objects := make([]object.Object, 0, len(s.Objects))
	for _, o := range s.Objects {
		objects = append(objects, *o)
	}
	var generations []generationImage
	for _, second := range slices.Sorted(maps.Keys(s.Archive.generations)) {
		generations = append(generations, generationImage{second, s.Archive.generations[second].records})
	}
	return func() []byte {
		im := frozen.image(objects)
		im.Expired, im.Generations = expired, generations
		data, _ := im.MarshalMsg(nil)
		return data
	}
}

func (s *State) image(objects []object.Object) *image {
	im := &image{
		Objects: make([]*object.Object, len(objects)),
		Notes:   Arrows(s.Notes), Partners: s.Partners, Founded: s.Founded, Passed: s.Passed, Sealed: s.Sealed, Findings: s.Findings,
	}
	for i := range objects {
		im.Objects[i] = &objects[i]
	}
	slices.SortFunc(im.Objects, func(a, b *object.Object) int { return cmp.Compare(a.Key, b.Key) })
	for _, id := range s.BucketIDs() {
		im.Buckets = append(im.Buckets, s.Buckets[id].pack(id))
	}
	for _, lane := range s.LaneIDs() {
		t := s.Lanes[lane]
		im.Lanes = append(im.Lanes, laneImage{lane, t.Given, t.Outbox, t.Taken, t.Fence, t.Unsettled})
	}
	return im
}

// Thaw decodes a snapshot. Empty data is an empty shelf.
func Thaw(id object.ShelfID, data []byte) (*State, error) {
	s := New(id)
	if len(data) == 0 {
		return s, nil
	}
	var im image
	if _, err := im.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("shelf %d: %w", id, err)
	}
	for _, o := range im.Objects {
		s.add(o)
	}
	for i := range im.Buckets {
		s.Buckets[im.Buckets[i].ID] = im.Buckets[i].unpack()
	}
	for _, l := range im.Lanes {
		s.Lanes[l.Lane] = &Traffic{l.Given, l.Outbox, l.Taken, l.Fence, l.Unsettled}
		for _, p := range l.Outbox {
			s.bytes += p.weight()
		}
	}
	for _, g := range im.Generations {
		s.Archive.generation(g.Second).records = g.Records
		s.Archive.bytes += len(g.Records)
	}
	s.Passed = im.Passed
	s.Notes, s.Partners, s.Founded, s.Sealed, s.Archive.Expired = places(im.Notes), im.Partners, im.Founded, im.Sealed, im.Expired
	s.Findings = im.Findings
	return s, nil
}
