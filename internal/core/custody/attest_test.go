package custody

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A leader may have been elected with an older atlas than the one that made those entries.
func TestALeaderAttestsOnlyAnAtlasWithAllThatItHasLogged(t *testing.T) {
	for name, logged := range map[string]shelf.Change{"a revocation": {Revoked: atlas.FirstReplicated + 1}, "a loss": shelf.FenceLost(far)} {
		t.Run(name, func(t *testing.T) {
			r := lead(stocked(logged), 1)
			r.permit.shelf = here
			stamp := r.env.Now
			r.raft.heardAll = stamp
			if r.Tenure.Attests(stamp) {
				t.Error("an atlas without it is attested")
			}
			next := r.env.View.Edit()
			next.Shelf(far).State = atlas.Lost
			r.env.Adopt(atlas.NewView(next))
			if !r.Tenure.Attests(stamp) || r.Tenure.Attests(stamp+1) {
				t.Error("the next atlas should be attested, for the stamps that all have echoed")
			}
		})
	}
}

// A revocation has not waited for a shelf that is created after it.
func TestALeaderBeginsWithTheLastRevocation(t *testing.T) {
	r := lead(stocked(), 1)
	next := r.env.View.Edit()
	next.Revoked = next.Version
	r.env.Adopt(atlas.NewView(next))
	if l := New(r.env, locate.NewRouter(r.env), r.raft, r.permit, stocked()); l.Draft.Revoked != next.Version {
		t.Errorf("its draft has the revocation of version %d", l.Draft.Revoked)
	}
}
