package followup

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAShelfKnowsWhichKeysDeparturesItHasHadNoRoomFor(t *testing.T) {
	var d departures
	call := func(key object.Key) *object.FollowUp {
		return &object.FollowUp{Call: new(object.Call), Keys: []object.Key{key}}
	}
	d.add("block", call("cart"), time.Second)
	for range departedBytes/call("other").Size() + 1 {
		d.add("block", call("other"), time.Second)
	}
	if !d.mayLack("cart") || d.mayLack("idle") {
		t.Errorf("it may lack the cart's call: %v, and an idle key's: %v", d.mayLack("cart"), d.mayLack("idle"))
	}
	d.tick(slices.Values([]wire.Carried(nil)), 2*departedFor)
	if d.mayLack("cart") {
		t.Error("its doubt does not end")
	}
}
