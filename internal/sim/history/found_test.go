package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// follow writes 1 to the key that its named object's value is.
func follow(_ object.Context, op *object.Operation, values []object.Value) object.Effects {
	target := object.Key(strings.Trim(string(values[0].JSON), `"`))
	effects := object.Effects{Outcome: object.Outcome{Found: []object.Key{target}}, Lacking: !slices.Contains(op.Keys, target)}
	if !effects.Lacking {
		effects.Puts = []object.Put{{Key: 1, Value: []byte("1")}}
	}
	return effects
}

func followed(from, to time.Duration, found object.Key, after ...object.Version) Record {
	op := object.Operation{Keys: []object.Key{"p"}, Writes: 1, Call: &object.Call{Module: "test", Function: "follow"}}
	return record(from, to, op, object.Outcome{Found: []object.Key{found}, Versions: after})
}

func TestTheKeysThatACallFindsAreCheckedToo(t *testing.T) {
	start := []Record{put(1, 2, "a", 1, "0"), put(3, 4, "b", 1, "0"), put(5, 6, "p", 1, `"b"`)}
	unknown := changed(ending(object.TimedOut, followed(10, 20, "")), func(r *Record) { r.Op = *r.Op.WithFound([]object.Key{"a", "b"}) })
	for name, c := range map[string]struct {
		records []Record
		ok      bool
	}{
		"its write is seen":              {[]Record{followed(10, 20, "b", 1, 2), read(30, 40, "b", 2, "1")}, true},
		"its write is missed":            {[]Record{followed(10, 20, "b", 1, 2), read(30, 40, "b", 1, "0")}, false},
		"it has found the wrong key":     {[]Record{followed(10, 20, "a", 1, 2)}, false},
		"it has followed an old pointer": {[]Record{put(7, 8, "p", 2, `"a"`), followed(10, 20, "b", 2, 2)}, false},
		"a retry has run on other keys": {[]Record{
			followed(10, 20, "b", 1, 2), put(21, 22, "p", 2, `"a"`), resent(followed(10, 20, "b"), followed(30, 40, "a", 2, 2)),
		}, false},
		"its outcome is unknown":             {[]Record{unknown, read(30, 40, "b", 2, "1")}, true},
		"unknown, and the wrong key changed": {[]Record{unknown, read(30, 40, "a", 2, "1")}, false},
	} {
		if report := Check(slices.Concat(start, c.records), Options{Call: follow}); report.OK() != c.ok {
			t.Errorf("%s: %v", name, report.Violations)
		}
	}
}
