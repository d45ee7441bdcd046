package shelf_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// BenchmarkWholeState times what goes over a whole shelf. An election waits for Draft, and
// the core for Snapshot. A replica that kept only its log would need Restore before it could lead.
func BenchmarkWholeState(b *testing.B) {
	for _, count := range []int{5_000, 500_000} {
		s := withBuckets()
		for n := range count {
			name := object.Key(fmt.Sprintf("cart/%d@osaka", n))
			apply(s, shelf.Change{Allocate: name}, write(name, make([]byte, 220), 1), record(name, receipt(1000, 1)))
		}
		image := s.Snapshot().Bytes()
		s, _ = shelf.Restore(1, image)
		for _, step := range []struct {
			name string
			do   func()
		}{
			{"Draft", func() { s.Draft() }},
			{"Snapshot", func() { s.Snapshot() }},
			{"Encode", func() { _ = s.Snapshot()(io.Discard) }},
			{"Restore", func() { _, _ = shelf.Restore(1, image) }},
		} {
			b.Run(fmt.Sprint(step.name, "/", count), func(b *testing.B) {
				for b.Loop() {
					step.do()
				}
			})
		}
	}
}
