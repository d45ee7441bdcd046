package history

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestABackupMustLieBetweenOperations(t *testing.T) {
	var records []Record
	// write puts the keys that have a version, and reads those with a negative one.
	write := func(at time.Duration, keys []object.Key, versions ...int) {
		op := &object.Operation{ID: object.NewOpID(object.Millis(at), 0, 0), Keys: keys, Txn: &object.Txn{}}
		var outcome object.Outcome
		for i, v := range versions {
			outcome.Versions = append(outcome.Versions, object.Version(max(v, -v)))
			if v > 0 {
				op.Writes++
				op.Txn.Put = append(op.Txn.Put, object.Put{Key: uint8(i), Value: []byte("0")})
			}
		}
		r := Begin(op, at)
		r.Answer(outcome, at+1)
		records = append(records, r)
	}
	write(10, []object.Key{"a", "b"}, 1, 1)
	write(20, []object.Key{"a", "b"}, 2, 2)
	write(30, []object.Key{"c", "a"}, 1, -2)
	write(40, []object.Key{"a"}, 3)
	write(50, []object.Key{"d"}, 1)
	h := Pack(records, Options{})
	for name, c := range map[string]struct {
		a, b, c, d object.Version
		torn       bool
		overlap    time.Duration
	}{
		"early":                          {a: 1, b: 1},
		"late":                           {a: 3, b: 2, c: 1, d: 1},
		"without an acknowledged write":  {torn: true},
		"half an operation":              {a: 2, b: 1, torn: true},
		"a reader without its writer":    {a: 1, b: 1, c: 1, torn: true},
		"a writer without a past reader": {a: 3, b: 2, torn: true},
		"at no one instant":              {a: 2, b: 2, c: 1, d: 1, overlap: 9},
	} {
		values := map[object.Key]object.Value{"a": {Version: c.a}, "b": {Version: c.b}, "c": {Version: c.c}, "d": {Version: c.d}}
		got := h.CheckCut(&Cut{Began: 15, Ended: 60, Values: values})
		if torn := len(got.Violations) > 0; torn != c.torn || !torn && got.Overlap != c.overlap {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
