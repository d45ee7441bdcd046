package erasure

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Question asks a proxy for its Answer.
const Question = "erased"

// Answer is the ID of the last erasure that this proxy has done.
func (s *Service) Answer() []byte { return strconv.AppendUint(nil, s.done.Load(), 10) }

// Erased asks all proxies for their Answer. It leaves out those that give none.
func (s *Service) Erased(ctx context.Context) map[object.ProxyID]atlas.Version {
	answers, _ := s.askOthers(ctx, []byte(Question))
	answers[s.Self] = s.Answer()
	erased := map[object.ProxyID]atlas.Version{}
	for proxy, answer := range answers {
		if id, err := strconv.ParseUint(string(answer), 10, 64); err == nil {
			erased[proxy] = atlas.Version(id)
		}
	}
	return erased
}

// endErasures takes those that every proxy has done out of the atlas. That is the job of the first proxy that is up.
func (s *Service) endErasures(ctx context.Context, a *atlas.Atlas) {
	first := slices.IndexFunc(a.Proxies, func(p atlas.Proxy) bool { return p.State == atlas.Up })
	if len(a.Erasures) == 0 || s.done.Load() < uint64(a.Erasures[0].ID) || first < 0 || a.Proxies[first].ID != s.Self {
		return
	}
	defer s.rest(time.Now(), shortestRest)
	erased, everywhere := s.Erased(ctx), a.LastErasure()
	for _, p := range a.Proxies {
		if p.State != atlas.Removed {
			everywhere = min(everywhere, erased[p.ID])
		}
	}
	if everywhere >= a.Erasures[0].ID {
		s.Proxy.Command(atlas.Command{EndErasures: everywhere}, answerPatience)
	}
}
