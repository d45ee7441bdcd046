package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestARequestIsRefusedWithItsReason(t *testing.T) {
	view := newFixture().View
	for _, test := range []struct {
		readiness readiness
		key       object.Key
		status    object.Status
		detail    string
	}{
		{readiness{view: view, caughtUp: true, stopping: true}, "k", object.Unavailable, Stopping},
		{readiness{view: view}, "k", object.Unavailable, "this proxy has just started, and is catching up"},
		{readiness{view: view, caughtUp: true, cutOff: true}, "k", object.Unavailable, "cannot reach"},
		{readiness{view: view, caughtUp: true}, "k@b", object.Unavailable, "still starting"},
		{readiness{view: view, caughtUp: true}, "k@nowhere", object.Invalid, "no region"},
	} {
		if got := test.readiness.vet(test.key); got == nil || got.Status != test.status || !strings.Contains(got.Detail, test.detail) {
			t.Errorf("got %v, want %v with %q", got, test.status, test.detail)
		}
	}
	if got := (readiness{view: view, caughtUp: true}).vet("k"); got != nil {
		t.Errorf("a ready proxy refuses with %v", got)
	}
}

func TestAFutureIDIsInvalidOnlyIfTheClientIsSurelyAtFault(t *testing.T) {
	const noon, hour = object.Millis(1_800_000_000_000), object.Millis(3_600_000)
	yes, no := func(object.Millis) bool { return true }, func(object.Millis) bool { return false }
	if got := vetDate(object.NewOpID(noon+object.MaxLead, 1, 2), noon, yes); got != nil {
		t.Errorf("an ID within the allowed lead gets %v", got)
	}
	future := object.NewOpID(noon+hour, 1, 2)
	got := []object.Status{vetDate(future, noon, yes).Status, vetDate(future, noon, no).Status}
	if want := []object.Status{object.Invalid, object.Unavailable}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
