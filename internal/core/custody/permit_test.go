package custody

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Between two terms nobody watches the clocks, and the answer to an old request may have waited out a freeze.
func TestAPermitEndsWithItsTermOrAJumpOfAClock(t *testing.T) {
	r := lead(stocked(), 1)
	e := r.env
	p := NewPermit(here, e, locate.NewRouter(e), r.raft, 0)
	answer := func(asked time.Duration) *wire.Permit {
		return &wire.Permit{Request: wire.PermitRequest{Stamp: asked}, For: PermitTime}
	}
	early := answer(e.Now)
	if p.Hear(here, early); !p.Valid() {
		t.Fatal("it has no permit to begin with")
	}
	e.Now += time.Second
	r.raft.steadySince = e.Now
	if p.Valid() {
		t.Error("the permit lasts")
	}
	if p.Hear(here, early); p.Valid() {
		t.Error("the answer to an earlier request counts")
	}
	if p.Hear(here, answer(e.Now)); !p.Valid() {
		t.Error("it gets no new permit")
	}
}

// A leader asks for the dates of its draft, and the next may lack some of them. Answers may also come out of order.
func TestAPermitKeepsTheDatesThatWereSavedLast(t *testing.T) {
	r := lead(stocked(), 1)
	p := NewPermit(here, r.env, locate.NewRouter(r.env), r.raft, 0)
	hear := func(first, last object.Millis) {
		dates := &object.Dates{Later: []object.Span{{First: first, Last: last}}}
		p.Hear(here, &wire.Permit{Request: wire.PermitRequest{Ahead: dates}, Saved: true})
	}
	hear(100_000, 115_000)
	if hear(200_000, 220_000); !p.saved.Has(220_000) {
		t.Error("dates that never committed keep later ones from counting")
	}
	if hear(200_000, 215_000); !p.saved.Has(220_000) {
		t.Error("a late answer takes dates back")
	}
	if p.saved.Has(150_000) {
		t.Error("a date counts that nobody has saved")
	}
}
