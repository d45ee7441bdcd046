package fence

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
)

// revocationGrace is how long a revocation gets to reach every proxy, before requests that were let in without it are
// turned back. Those of all tokens are, so without the wait each revocation would cost the requests under way a retry.
const revocationGrace = 500 * time.Millisecond

// Revocations keeps env.Revoked, and notices when this proxy has missed a revocation. See atlas.Atlas.Revokes.
type Revocations struct {
	env *env.Env
	// next becomes env.Revoked at nextAt. Later ones wait their turn, so that a stream of them holds up none.
	next   atlas.Version
	nextAt time.Duration
	heard  atlas.Version // the last that another proxy has told of
}

// NewRevocations starts from those in the atlas.
func NewRevocations(e *env.Env) *Revocations {
	e.Revoked = e.View.Revoked
	return &Revocations{env: e}
}

// Tick puts a revocation in force once its grace has passed.
func (r *Revocations) Tick() {
	if r.env.Now >= r.nextAt {
		r.env.Revoked = max(r.env.Revoked, r.next)
	}
	if r.next <= r.env.Revoked && r.env.View.Revoked > r.env.Revoked {
		r.next = r.env.View.Revoked
		r.nextAt = r.env.Now + revocationGrace
	}
}

// Hear takes another proxy's word of a revocation, and reports whether the atlas here has it.
func (r *Revocations) Hear(revoked atlas.Version) bool {
	r.heard = max(r.heard, revoked)
	return revoked <= r.env.View.Version
}

// known is the last revocation that everybody should have.
func (r *Revocations) known() atlas.Version { return max(r.env.Revoked, r.heard) }

// Missed reports whether the atlas here lacks one of those.
func (r *Revocations) Missed() bool { return r.heard > r.env.View.Version }
