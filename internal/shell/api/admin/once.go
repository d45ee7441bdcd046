package admin

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// noChange ends a cut that never exists. The atlas remembers its ID like any other command's.
var noChange = atlas.Command{EndCut: "~"}

// once is for an admin's command that acts outside the atlas. Of all attempts with one ID, at most one calls act.
//
// The atlas names the proxy whose attempt came first. At that proxy, an attempt either overlaps the first, or finds it in the atlas.
func (s *Handlers) once(x *Request, act func(timeout time.Duration) *problem.Problem) *problem.Problem {
	began, repeated := time.Now(), problem.TooOld.Because("another attempt with this ID has come first, and may have taken effect")
	id, given, p := x.Envelope.GivenID()
	if p != nil {
		return p
	} else if !given {
		return act(x.Timeout)
	}
	if _, overlaps := s.underWay.LoadOrStore(id.OpID, true); overlaps {
		return repeated
	}
	defer s.underWay.Delete(id.OpID)
	if x.repeatsSuccess(s.backend.Atlas()) {
		return repeated
	}
	result, p := s.command(x, noChange, x.Act.Verb, x.Act.Subject)
	if p != nil {
		return p
	}
	if first := x.firstAttempt(result.Atlas); first == nil || first.Proxy != s.self {
		return repeated
	}
	return act(x.Left(began))
}
