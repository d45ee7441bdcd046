package shelf

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAnErasureWaitsForAllThatMayHaveTheValue(t *testing.T) {
	const at, later object.Millis = 1e12, 2e12
	receipt := func(date object.Millis, outcome object.Outcome) Change {
		encoded, _ := outcome.MarshalMsg(nil)
		return Change{Record: &Record{"other", object.Receipt{ID: object.NewOpID(date, 1, 2), Outcome: encoded}}}
	}
	told, deleted := object.Outcome{Result: []byte(`"12 Rose Lane"`)}, Change{Write: &Write{Key: "k", Version: 6}}
	spilled := Change{Spill: &Spill{Key: "other", Count: 1}}
	for name, c := range map[string]struct {
		changes []Change
		mayHave bool
	}{
		"a replica that is behind":    {nil, true},
		"a stub":                      {[]Change{deleted}, false},
		"a later value":               {[]Change{{Write: &Write{Key: "k", Version: 7, Value: []byte("1")}}}, false},
		"a parcel":                    {[]Change{{Give: &Give{Lane: Lane{Peer: 2}, Objects: []Transfer{{Key: "k"}}}}}, true},
		"a later value in a parcel":   {[]Change{{Write: &Write{Key: "k", Version: 7, Value: []byte("1")}}, {Give: &Give{Lane: Lane{Peer: 2}, Objects: []Transfer{{Key: "k"}}}}}, false},
		"another object's receipt":    {[]Change{deleted, receipt(at, told)}, true},
		"an archived receipt":         {[]Change{deleted, receipt(at, told), spilled}, true},
		"a receipt without a value":   {[]Change{deleted, receipt(at, object.Outcome{})}, false},
		"a receipt of the future":     {[]Change{deleted, receipt(later, told)}, true},
		"that one in the archive":     {[]Change{deleted, receipt(later, told), spilled}, true},
		"one like it without a value": {[]Change{deleted, receipt(later, object.Outcome{}), spilled}, false},
	} {
		s := New(1)
		s.add(&object.Object{Key: "k", Version: 5, Value: told.Result})
		s.add(&object.Object{Key: "other"})
		for i := range c.changes {
			s.Apply(&c.changes[i])
		}
		if f := Search([]*Remnants{s.Remnants()}, []atlas.Erasure{{Key: "k", Through: 6}}, at); len(f.Keys)+len(f.Seconds) > 0 != c.mayHave {
			t.Errorf("with %s it finds %v", name, f)
		}
	}
}
