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
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	key, err := object.ParseKey(spec.Key)
	if err != nil || spec.ID != 0 {
		return problem.Invalid.Because("an erasure has a valid key, and through_version")
	}
	through, p := s.erasable(x, key, object.Version(spec.ThroughVersion))
	if p != nil {
		return p
	}
	spec.ThroughVersion = uint64(through)
	subject := spec.Key
	if s.hasSecret(subject) { // a key may have any shape, and must still be erased
		subject = "a key with a token's secret"
	}
	result, p := s.command(x, atlas.Command{Erase: &atlas.Erasure{Key: key, Through: through}}, "erase", subject)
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

// erasable lowers a version to the last that a key has reached, so that no later write is erased. 0 stands for that one.
// It refuses if the key still has such a value, since that erasure would never end, and would hold up all others.
func (s *Handlers) erasable(x *Request, key object.Key, through object.Version) (object.Version, *problem.Problem) {
	if !s.backend.Atlas().MayHaveHad(key) {
		return 0, problem.Invalid.Because("the cluster has no region %q", key.Region())
	}
	last, known := s.backend.LastVersion(key, x.Timeout/2)
	through = min(cmp.Or(through, last), last)
	switch now := s.backend.Read(key, node.Reader{}, x.Timeout/2).Outcome; {
	case !known || now.Status != object.Succeeded:
		return 0, problem.Unavailable.Because("the key's holder could not be reached in time")
	case len(now.Got[0].JSON) > 0 && now.Got[0].Version <= through:
		return 0, problem.Invalid.Because("the key has a value of version %d: delete it first, or name a lower through_version", now.Got[0].Version)
	}
	return through, nil
}
