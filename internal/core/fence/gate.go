package fence

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/walltime"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A shelf's majority that was frozen with all its clocks takes its permit for valid after the thaw, though the shelf
// may have been recovered. But a request comes from outside the freeze, and says when it was sent. Nothing is revived
// before the permit's end, so the answer to a request that was sent earlier is no older than that request.
// Any other answer waits for a proof (see Prover) that its shelf has not been lost. So does one to a request without a date.
//
// The origin may have been frozen too, and have let a revoked token in. So an answer names the last
// revocation in its shelf's log, and is shown only to a caller whose token was judged by an atlas with that.

// proofPatience is how long a watch's state or a message waits for a proof, before it is tried anew.
const proofPatience = time.Second

// Gate decides which answers of shelves may reach clients.
type Gate struct {
	env         *env.Env
	clocks      *walltime.Clock
	prover      *Prover
	revocations *Revocations
	// lossIn is the first version that this proxy has had with all the losses that it knows of, or 0.
	lossIn atlas.Version
}

// NewGate is for a proxy that starts.
func NewGate(e *env.Env, clocks *walltime.Clock, p *Prover, r *Revocations) *Gate {
	g := &Gate{env: e, clocks: clocks, prover: p, revocations: r}
	if slices.ContainsFunc(e.View.Shelves, func(s atlas.Shelf) bool { return s.State == atlas.Lost }) {
		g.lossIn = e.View.Version
	}
	return g
}

// Request is what the gate knows of a client's request.
type Request struct {
	object.Attempt
	writes            bool
	arrived, deadline time.Duration
}

// Admit notes a request's arrival. One without a usable date gets its proof while it is under way.
func (g *Gate) Admit(given object.Attempt, writes bool, timeout time.Duration) Request {
	r := Request{given, writes, g.env.Now, g.env.Now + timeout}
	r.Judged = g.Judged(given)
	if r.Sent+object.DatingSlack < g.clocks.Wall() {
		r.Sent = 0 // if this proxy's time is ahead, a permit's end may be too
	}
	if r.Sent != 0 {
		r.Sent = max(r.Sent, g.clocks.Latest()) // either clock may be the one that has run
	} else {
		g.prover.want(r.arrived)
	}
	return r
}

// Judged is the version of the atlas that accepted an attempt's token.
func (g *Gate) Judged(given object.Attempt) uint64 {
	return cmp.Or(given.Judged, uint64(g.env.View.Version))
}

// OpensFor reports whether a request may have its answer at once. The origin's own failures and a
// shelf's refusals tell nothing of objects.
func (g *Gate) OpensFor(r Request, a *wire.Answer) bool {
	return uint64(a.Revoked) <= r.Judged && (a.Shelf == 0 || a.Outcome.Status == object.Overloaded || g.covers(r.Sent, a.Permitted))
}

// Hold takes any other answer, and gives done that or a failure in its place.
func (g *Gate) Hold(r Request, a *wire.Answer, done func(*wire.Answer)) {
	if uint64(a.Revoked) > r.Judged {
		done(r.failure(a, object.Rejudge))
		return
	}
	g.prover.Await(r.arrived, r.deadline, func(proved bool) {
		switch {
		case !proved:
			done(r.failure(a, Unproved))
		case g.env.View.IsLost(a.Shelf):
			done(r.failure(a, "the shelf that answered has been given up; send the request again"))
		default:
			done(a)
		}
	})
}

// TimeFor is the time that a client may learn from an answer, or 0. This proxy's own may lag after a freeze,
// and the client's later dates would then be too early. A shelf's is that of most of its voters.
func (g *Gate) TimeFor(a *wire.Answer) object.Millis {
	if a.Wall == 0 {
		return 0
	}
	return max(a.Wall, g.clocks.Wall())
}

// covers reports whether a request was surely sent before a permit's end. An end that is
// further off than a permit lasts was dated by clocks that are ahead, and so says nothing.
func (g *Gate) covers(sent, permitted object.Millis) bool {
	plausible := permitted <= max(sent, g.clocks.Latest())+object.Millis(custody.PermitTime.Milliseconds())+object.DatingSlack
	return sent != 0 && sent+object.DatingSlack < permitted && plausible
}

// failure stands in for an answer that is withheld. A write that the shelf has not refused may have run.
func (r Request) failure(withheld *wire.Answer, why string) *wire.Answer {
	if r.writes && withheld.Outcome.Status != object.Overloaded {
		return origin.Failure(object.TimedOut, why)
	}
	refusal := origin.Failure(object.Unavailable, why)
	refusal.RetryAtOnce = true
	return refusal
}

// PassState is the gate for a watch's read, which is dated by this proxy. A state that is withheld counts as a lost message.
func (g *Gate) PassState(m *wire.WatchAnswer, take func(*wire.WatchAnswer)) {
	switch {
	case !g.revocations.Hear(m.Revoked) || g.env.View.IsLost(m.Mark.Shelf):
	case g.covers(g.clocks.Latest(), m.Permitted):
		take(m)
	default:
		g.Survived(m.Mark.Shelf, g.env.Now, func(proved bool) {
			if proved {
				take(m)
			}
		})
	}
}

// Believes implements watch.Gate. With PassesOn, it judges another proxy's read as PassState does this one's.
func (g *Gate) Believes(shelf object.ShelfID, permitted object.Millis) bool {
	return !g.env.View.IsLost(shelf) && g.covers(g.clocks.Latest(), permitted)
}

// Survived tells whether a shelf is proved not to have been recovered by some time.
func (g *Gate) Survived(shelf object.ShelfID, at time.Duration, done func(proved bool)) {
	g.prover.Await(at, g.env.Now+proofPatience, func(proved bool) { done(proved && !g.env.View.IsLost(shelf)) })
}

// PassesOn reports whether the states that another proxy passes on may be shown. They must not come from one that has
// missed a loss, or whose gate has gone by a clock that lags, nor to one that has missed a revocation. A feed then reads for itself.
func (g *Gate) PassesOn(m *wire.Publish) bool {
	return g.revocations.Hear(m.Revoked) && (m.Atlas == 0 || m.Atlas >= g.lossIn && m.Wall+object.DatingSlack >= g.clocks.Latest())
}

// Seal completes a Publish for PassesOn.
func (g *Gate) Seal(m *wire.Publish) {
	m.Atlas = g.env.View.Version
	m.Wall = g.clocks.Latest()
	m.Revoked = g.revocations.known()
}

// Adopt takes the next atlas, before it is in the environment.
func (g *Gate) Adopt(next *atlas.Atlas) {
	for i := range next.Shelves {
		if id := next.Shelves[i].ID; next.IsLost(id) && !g.env.View.IsLost(id) {
			g.lossIn = next.Version
		}
	}
}
