package recovery

import (
	"bytes"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAnInventoryThatIsDecodedInStepsIsTheSame(t *testing.T) {
	large := &object.Object{Key: key, Value: make([]byte, decodeBytes), Version: 3}
	sent := encode(&inventory{
		Remains: remains{
			Objects: []*object.Object{large, {Key: "small"}, large}, Forwards: arrow(1, 2),
			Buckets: []shelf.PackedBucket{{ID: key.Bucket(), Directory: arrow(2, 3)}, {Moves: 4}},
		},
		Ahead: object.Dates{Through: 5}, Term: 6, Index: 7, Since: wire.Round{Number: 8}, Newest: 9,
		Buckets: []object.BucketID{key.Bucket()}, CreatedBuckets: []string{"west"},
		Held: append(arrow(3, 4), arrow(4, 5)...), Directory: arrow(5, 6), Forwards: arrow(6, 7),
	})
	d := newDecoder(sent.data)
	for range 2 {
		if d.run() != nil {
			t.Fatal("it does not pause after each large object")
		}
	}
	if got := d.run(); got == nil || !bytes.Equal(encode(got).data, sent.data) {
		t.Error("it differs from what was sent")
	}
}
