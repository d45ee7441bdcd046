package undo

import (
	"maps"
	"testing"

	"github.com/halden-market/fletch/client"
)

// Bug 1844. The first reading has had only the last of three operations, each of which shares a key with the next.
func TestALateChangeBringsTheRestOfItsOperationAlong(t *testing.T) {
	change := func(operation, key string, version uint64) client.FeedChange {
		return client.FeedChange{Operation: operation, Key: key, Version: version, Previous: version - 1, Procedure: "bad.move"}
	}
	r, c := Revert{Module: "bad"}, &Key{Key: "c"}
	c.note(new(change("third", "c", 2)), true)
	byName := map[string]*Key{"c": c}
	r.noteLate(byName, []client.FeedChange{
		change("first", "a", 1), change("first", "b", 1),
		change("second", "b", 2), change("second", "c", 1),
		change("later", "c", 3), change("later", "d", 1),
	})
	got := map[string][2]uint64{}
	for name, k := range byName {
		got[name] = [2]uint64{k.First, k.Last}
	}
	if want := (map[string][2]uint64{"a": {1, 1}, "b": {1, 2}, "c": {1, 2}}); !maps.Equal(got, want) {
		t.Errorf("the versions to undo are %v, and not %v", got, want)
	}
}
