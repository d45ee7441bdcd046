package custody

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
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
	if p.Hear(early); !p.Valid() {
		t.Fatal("it has no permit to begin with")
	}
	e.Now += time.Second
	r.raft.steadySince = e.Now
	if p.Valid() {
		t.Error("the permit lasts")
	}
	if p.Hear(early); p.Valid() {
		t.Error("the answer to an earlier request counts")
	}
	if p.Hear(answer(e.Now)); !p.Valid() {
		t.Error("it gets no new permit")
	}
}
