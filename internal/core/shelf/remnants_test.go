package shelf

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAnErasureWaitsForAllThatMayHaveTheValue(t *testing.T) {
	const at object.Millis = 1e12
	receipt := func(date object.Millis, outcome object.Outcome) Change {
		encoded, _ := outcome.MarshalMsg(nil)
		return Change{Record: &Record{"other", object.Receipt{ID: object.NewOpID(date, 1, 2), Outcome: encoded}}}
	}
	told, deleted := object.Outcome{Result: []byte(`"12 Rose Lane"`)}, Change{Write: &Write{Key: "k", Version: 6}}
	for name, c := range map[string]struct {
		changes []Change
		mayHave bool
	}{
		"a replica that is behind":  {nil, true},
		"a stub":                    {[]Change{deleted}, false},
		"a later value":             {[]Change{{Write: &Write{Key: "k", Version: 7, Value: []byte("1")}}}, false},
		"a parcel":                  {[]Change{{Give: &Give{Lane: Lane{Peer: 2}, Objects: []Transfer{{Key: "k"}}}}}, true},
		"another object's receipt":  {[]Change{deleted, receipt(at+object.MaxLead, told)}, true},
		"an archived receipt":       {[]Change{deleted, receipt(at, told), {Spill: &Spill{Key: "other", Count: 1}}}, true},
		"a receipt without a value": {[]Change{deleted, receipt(at, object.Outcome{})}, false},
		"a later receipt":           {[]Change{deleted, receipt(at+object.MaxLead+1, told)}, false},
	} {
		s := New(1)
		s.add(&object.Object{Key: "k", Version: 5, Value: told.Result})
		s.add(&object.Object{Key: "other"})
		for i := range c.changes {
			s.Apply(&c.changes[i])
		}
		if got := s.Remnants().MayHave([]atlas.Erasure{{At: at, Key: "k", Through: 6}}); got != c.mayHave {
			t.Errorf("with %s it says %v", name, got)
		}
	}
}
