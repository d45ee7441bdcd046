package recovery

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// The key's bucket is lost too, and was never rebuilt. Each copy of it has reclaimed stubs up to some move count.
func TestAStateThatALostBucketHasReclaimedIsNotRevived(t *testing.T) {
	unlisted := func(reclaimed object.Moves) shelf.PackedBucket {
		return shelf.PackedBucket{ID: key.Bucket(), HighWater: shelf.HighWater{Moves: reclaimed}, Directory: []object.Arrow{{Key: key + "-other"}}}
	}
	listed := func(reclaimed object.Moves) shelf.PackedBucket {
		b := unlisted(reclaimed)
		b.Directory = append(arrow(lost, 5), b.Directory...)
		return b
	}
	for name, test := range map[string]struct {
		unreported unreported
		moves      object.Moves
		copies     []shelf.PackedBucket
		revived    bool
	}{
		"deleted on a lost successor":            {leapt, 5, []shelf.PackedBucket{unlisted(leapt + 1)}, false},
		"whose survivor lacks the delete":        {leapt, leapt, []shelf.PackedBucket{unlisted(leapt + 1)}, false},
		"deleted with no successor lost":         {0, 5, []shelf.PackedBucket{unlisted(5)}, false},
		"listed only by an older copy":           {leapt, 5, []shelf.PackedBucket{listed(leapt), unlisted(leapt)}, false},
		"other names were reclaimed":             {leapt, 5, []shelf.PackedBucket{listed(leapt + 1)}, true},
		"created after the copy":                 {0, 5, []shelf.PackedBucket{unlisted(4)}, true},
		"created after the copy, with its mark":  {leapt, leapt + 2, []shelf.PackedBucket{unlisted(leapt + 1)}, true},
		"created between one copy and the other": {0, 5, []shelf.PackedBucket{unlisted(4), listed(9)}, true},
	} {
		known := newEvidence()
		known.unreported = test.unreported
		known.addRemains(&remains{Objects: []*object.Object{{Key: key, Value: []byte("1"), Version: 3, Moves: test.moves}}, Buckets: test.copies})
		var part *shelf.Revival
		known.decide(plan{successor: 9, epoch: 2, mentioned: map[object.Key]bool{}}, nil, []object.BucketID{key.Bucket()},
			func(parts []*shelf.Revival) { part = parts[0] })
		known.work.run()
		if o := part.Objects[0]; o.Key != key || o.Exists() != test.revived || (part.Report.Revived.Count == 1) != test.revived {
			t.Errorf("%s: it is revived as %+v, and the report is %+v", name, o, part.Report)
		}
	}
}
