package node

import (
	"fmt"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// revocationGrace is how long a revocation gets to reach every proxy, before requests that were let in without it are
// turned back. Those of all tokens are, so without the wait each revocation would cost the requests under way a retry.
const revocationGrace = 500 * time.Millisecond

// revocations keeps env.Revoked, and notices when this proxy has missed a revocation. See atlas.Atlas.Revokes.
type revocations struct {
	env *env.Env
	// next becomes env.Revoked at nextAt. Later ones wait their turn, so that a stream of them holds up none.
	next   atlas.Version
	nextAt time.Duration
	heard  atlas.Version // the last that another proxy has told of
}

func newRevocations(e *env.Env) *revocations {
	e.Revoked = e.View.Revoked
	return &revocations{env: e}
}

func (r *revocations) tick() {
	if r.env.Now >= r.nextAt {
		r.env.Revoked = max(r.env.Revoked, r.next)
	}
	if r.next <= r.env.Revoked && r.env.View.Revoked > r.env.Revoked {
		r.next = r.env.View.Revoked
		r.nextAt = r.env.Now + revocationGrace
	}
}

// hear takes another proxy's word of a revocation, and reports whether the atlas here has it.
func (r *revocations) hear(revoked atlas.Version) bool {
	r.heard = max(r.heard, revoked)
	return revoked <= r.env.View.Version
}

// known is the last revocation that everybody should have.
func (r *revocations) known() atlas.Version { return max(r.env.Revoked, r.heard) }

// missed reports whether the atlas here lacks one of those.
func (r *revocations) missed() bool { return r.heard > r.env.View.Version }

// unconfirmed ends a revocation that is in force at every proxy whose clock runs, but that some shelves have not logged.
func unconfirmed(unreached []object.ShelfID) CommandResult {
	return CommandResult{
		Status: object.TimedOut, Unreached: unreached,
		Detail: "the revocation is in force, but is not confirmed, since it has not reached " + nameShelves(unreached) +
			". Machines that were frozen could still serve the objects there. Do what `fletch status` says, and ask again",
	}
}

func nameShelves(ids []object.ShelfID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprint("shelf ", id)
	}
	return strings.Join(names, ", ")
}

// strandedIn lists the shelves that it is of no use to wait for. Those that are being recovered are among them.
func strandedIn(a *atlas.Atlas) (ids []object.ShelfID) {
	for i := range a.Shelves {
		if a.Shelves[i].Stranded {
			ids = append(ids, a.Shelves[i].ID)
		}
	}
	return ids
}
