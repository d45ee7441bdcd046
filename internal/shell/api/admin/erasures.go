package admin

import (
	"cmp"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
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
	if spec.ThroughVersion == 0 {
		last, p := s.lastOfAbsent(x, key)
		if p != nil {
			return p
		}
		spec.ThroughVersion = uint64(last)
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

// lastOfAbsent returns a version that covers all the values which a deleted key has had, and none that it still has.
// The command of 4fe11fcb knows none once feeds have dropped the delete.
func (s *Handlers) lastOfAbsent(x *Request, key object.Key) (object.Version, *problem.Problem) {
	last, known := s.backend.LastVersion(key, x.Timeout/2)
	switch now := s.backend.Read(key, node.Reader{}, x.Timeout/2).Outcome; {
	case !known || now.Status != object.Succeeded:
		return 0, problem.Unavailable.Because("the key's holder could not be reached in time")
	case len(now.Got[0].JSON) > 0 && now.Got[0].Version <= last:
		return 0, problem.Invalid.Because("the key has a value: delete it first, or name a through_version")
	}
	return last, nil
}
