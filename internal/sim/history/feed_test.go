package history

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAFeedMustHaveEachChangeOnce(t *testing.T) {
	var records []Record
	var honest []Change
	// write puts a value, or deletes the key. The feed begins at 15.
	write := func(at time.Duration, key object.Key, previous, version object.Version, value string) {
		op := &object.Operation{ID: object.NewOpID(object.Millis(at), 0, 0), Keys: []object.Key{key}, Writes: 1, Txn: &object.Txn{Put: []object.Put{{Value: []byte(value)}}}}
		change := Change{Key: key, Value: object.Value{Version: version, JSON: []byte(value)}, Previous: previous, Operation: op.ID.String(), Arrived: at + 5}
		r := Begin(op, at)
		r.Answer(object.Outcome{Versions: []object.Version{change.left()}}, at+1)
		if records = append(records, r); at > 15 {
			honest = append(honest, change)
		}
	}
	write(10, "a", 0, 1, "1")
	write(20, "a", 1, 2, "2")
	write(30, "a", 2, 3, "3")
	write(40, "b", 0, 1, "4")
	write(50, "b", 1, 2, "")
	write(60, "b", 0, 3, "5")
	write(70, "b", 3, 4, "")
	watched := BeginRead("a", 5)
	watched.Answer(object.Outcome{Got: []object.Value{{Version: 3, JSON: []byte("3")}}}, 35)
	records = append(records, watched)

	passes := func(changes []Change) bool {
		feed, all := &Feed{Began: 15, Changes: changes}, slices.Clone(records)
		for i := range changes {
			all = append(all, feed.Read(&changes[i]))
		}
		h := Pack(all, Options{})
		return len(h.CheckFeed(feed))+len(h.Check().Violations) == 0
	}
	reversed := slices.Clone(honest)
	slices.Reverse(reversed)
	if !passes(slices.Clone(honest)) || !passes(reversed) {
		t.Error("an honest feed fails")
	}
	for i, c := range honest {
		doctored := map[string][]Change{
			"lacks":   slices.Delete(slices.Clone(honest), i, i+1),
			"repeats": append(slices.Clone(honest), c),
		}
		for name, edit := range map[string]func(*Change){
			"has another value for":       func(c *Change) { c.Value.JSON = []byte("9") },
			"has another key for":         func(c *Change) { c.Key = "c" },
			"has another predecessor for": func(c *Change) { c.Previous++ },
			"has another ID for":          func(c *Change) { c.Operation = "other" },
		} {
			// An answer has no version for a delete, so nothing ties the two together.
			if name != "has another ID for" || c.left() != 0 {
				doctored[name] = slices.Clone(honest)
				edit(&doctored[name][i])
			}
		}
		for name, changes := range doctored {
			if passes(changes) {
				t.Errorf("a feed passes that %s version %d of %s", name, c.Value.Version, c.Key)
			}
		}
	}
}
