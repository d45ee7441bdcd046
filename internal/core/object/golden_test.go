package object

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
)

// These are worked out anew by whichever build has the object or the retry.
func TestGoldenDigests(t *testing.T) {
	golden.Check(t, "digests", func(s *golden.Sheet) {
		for _, key := range []Key{"cart/1", "event/7/block/0@osaka", "~stub7"} {
			s.Line("bucket of %s: %v of %d", key, key.Bucket(), BucketCount(key.Region()))
		}
		var op Operation
		s.Encodings(&op, &Outcome{})
		op.Found = 0 // it has been given a number, and not so many keys
		s.Line("fingerprint: %x", op.Fingerprint())
		s.Line("user's own ID: %v", op.User.OwnID(op.ID))
		s.Line("subject: %s", Subject("a:b", "é/1"))
	})
}
