package changefeed

import (
	"bytes"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestAnErasureCutsOffATornEnd(t *testing.T) {
	const secret = `"12 Rose Lane"`
	b := newBench(t)
	b.fill(0, 10)
	_ = b.maintain(0)
	b.add(theStream, 10, &Record{At: 1e12, Changes: []Change{{Key: []byte("customer"), Version: 1, Value: []byte(secret)}}}, b.limit)
	_ = b.maintain(0)
	holders := func() (names []string) {
		for name, data := range b.files.data {
			if bytes.Contains(data, []byte(secret)) {
				names = append(names, name)
			}
		}
		return names
	}
	torn := holders()[0]
	b.files.data[torn] = b.files.data[torn][:len(b.files.data[torn])-1]
	b.restart()

	b.atlas.Erasures = []atlas.Erasure{{ID: 9, Key: "customer", Through: 2}}
	for b.Erased() < 9 {
		if err := b.maintain(0); err != nil {
			t.Fatal(err)
		}
	}
	if end, _ := b.readFrom(0); end != 10 || len(holders()) > 0 {
		t.Errorf("there are %d records, and the value is in %v", end, holders())
	}
}

func TestAMaskHidesOnlyTheErasedVersions(t *testing.T) {
	var records []byte
	for _, c := range []Change{{Key: []byte("other"), Version: 1}, {Key: []byte("k"), Version: 2}, {Key: []byte("k"), Version: 4}} {
		c.Value = []byte{'0' + byte(c.Version)}
		records = (&Record{Changes: []Change{c}}).appendTo(records)
	}
	before := bytes.Clone(records)
	var values []byte
	_ = Each(NewMask([]atlas.Erasure{{Key: "k", Through: 3}, {Key: "k"}}).Apply(records), func(r *Record, _ []byte) bool {
		values = append(append(values, r.Changes[0].Value...), ';')
		return true
	})
	if string(values) != "1;;4;" || !bytes.Equal(records, before) {
		t.Errorf("the values are %s, or the records have been changed in place", values)
	}
}

func TestAnErasedValueIsNoLaterChangesPreviousOne(t *testing.T) {
	for _, value := range []string{`"12 Rose Way"`, ""} {
		next := Change{Key: []byte("k"), Version: 4, Previous: 3, Value: []byte(value), Replaced: []byte(`"12 Rose Lane"`)}
		masked := NewMask([]atlas.Erasure{{Key: "k", Through: 3}}).Apply((&Record{Changes: []Change{next}}).appendTo(nil))
		_ = Each(masked, func(r *Record, _ []byte) bool {
			if c := r.Changes[0]; bytes.Contains(masked, []byte("Lane")) || !c.PreviousErased || c.Erased || string(c.Value) != value {
				t.Errorf("the change is %+v", c)
			}
			return true
		})
	}
}
