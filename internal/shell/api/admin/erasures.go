package admin

import (
	"cmp"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (s *Handlers) Erase(x *Request) *problem.Problem {
	var spec client.Erasure
	if p := cmp.Or(s.readSpec(x, &spec), s.NeedsFeeds()); p != nil {
		return p
	}
	key, err := object.ParseKey(spec.Key)
	if err != nil || spec.ID != 0 {
		return problem.Invalid.Because("an erasure has a valid key, and through_version")
	}
	subject := spec.Key
	if s.hasSecret(subject) { // a key may have any shape, and must still be erased
		subject = "a key with a token's secret"
	}
	result, p := s.command(x, atlas.Command{Erase: &atlas.Erasure{Key: key, Through: object.Version(spec.ThroughVersion)}}, "erase", subject)
	if p != nil {
		return p
	}
	for _, e := range result.Atlas.Erasures { // one that has ended already keeps the ID 0, which all have done
		if e.Key == key {
			spec.ID = uint64(e.ID)
		}
	}
	return x.AnswerWith(spec)
}
