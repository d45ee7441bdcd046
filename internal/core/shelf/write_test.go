package shelf_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/sim/property"
)

// replicate applies a shortened write as a follower does, and returns the entry's size.
func replicate(t testing.TB, old, next []byte) int {
	s, write := withBuckets(), &shelf.Write{Key: key, Value: next, Version: 2}
	apply(s, shelf.Change{Allocate: key}, shelf.Change{Write: &shelf.Write{Key: key, Value: old, Version: 1}})
	write.Shorten(old)
	data, _ := shelf.Entry{{Write: write}}.MarshalMsg(nil)
	if err := s.Replay(data); err != nil {
		t.Fatal(err)
	}
	// The next entry is decoded in the same buffer.
	later, _ := shelf.Entry{{Allocate: "b@osaka"}, {Write: &shelf.Write{Key: "b@osaka", Value: []byte("?"), Version: 1}}}.MarshalMsg(nil)
	if err := s.Replay(later); err != nil || !bytes.Equal(s.Objects.Get(key).Value, next) {
		t.Fatalf("%q became %q instead of %q (%v)", old, s.Objects.Get(key).Value, next, err)
	}
	return len(data)
}

func TestAShortenedWriteGivesTheWholeValue(t *testing.T) {
	// Long runs of few letters make the common head and tail overlap.
	property.Check(t, func(r *property.Rand) {
		piece := func() []byte { return bytes.Repeat([]byte{property.Pick[byte](r, 'a', 'b')}, r.Between(0, 100)) }
		head, tail := piece(), piece()
		replicate(t, slices.Concat(head, piece(), tail), slices.Concat(head, piece(), tail))
	})
}

func TestASmallChangeToALargeValueMakesASmallEntry(t *testing.T) {
	half := bytes.Repeat([]byte("x"), 100_000)
	if size := replicate(t, slices.Concat(half, []byte("9"), half), slices.Concat(half, []byte("10"), half)); size > 50 {
		t.Errorf("the entry has %d bytes", size)
	}
}
