package admin

import (
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// CheckInTouch keeps a proxy that may have missed a rotation from telling clients what to trust.
// A cluster that has never been in three regions is not ready either, and has missed nothing.
func CheckInTouch(backend Backend) *problem.Problem {
	if stats := backend.Stats(); !stats.Ready && backend.Atlas().Version >= atlas.FirstReplicated {
		return problem.Unavailable.Because("this proxy may be behind, so ask another: %s", stats.Reason)
	}
	return nil
}

func (s *Handlers) ShowAuthorities(x *Request) *problem.Problem {
	if p := CheckInTouch(s.backend); p != nil {
		return p
	}
	return x.AnswerWith(describeAuthorities(s.backend.Atlas()))
}

func (s *Handlers) BeginRotation(x *Request) *problem.Problem {
	return s.changeAuthority(x, atlas.AuthorityChange{Begin: s.clock.Now()}, "begin rotation", "")
}

func (s *Handlers) FinishRotation(x *Request) *problem.Problem {
	id, p := authorityID(x)
	if p != nil {
		return p
	}
	return s.changeAuthority(x, atlas.AuthorityChange{Finish: id}, "finish rotation", x.Name())
}

func (s *Handlers) CancelRotation(x *Request) *problem.Problem {
	id, p := authorityID(x)
	if p != nil {
		return p
	}
	return s.changeAuthority(x, atlas.AuthorityChange{Cancel: id}, "cancel rotation", x.Name())
}

func authorityID(x *Request) (atlas.Version, *problem.Problem) {
	id, err := strconv.ParseUint(x.Name(), 10, 64)
	if err != nil || id == 0 {
		return 0, problem.Invalid.Because("a rotation is named by the id of its next authority, which GET /v1/authority shows")
	}
	return atlas.Version(id), nil
}

func (s *Handlers) NameKeepers(x *Request) *problem.Problem {
	var spec struct {
		Proxies atlas.KeeperNames `json:"proxies"`
	}
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	if spec.Proxies == nil {
		return problem.Invalid.Because(`name the keepers, like {"proxies": ["osaka-1", "tokyo-1"]}; an empty list lets the cluster choose`)
	}
	return s.changeAuthority(x, atlas.AuthorityChange{NameKeepers: &spec.Proxies}, "name keepers", strings.Join(spec.Proxies, ","))
}

func (s *Handlers) changeAuthority(x *Request, change atlas.AuthorityChange, verb, subject string) *problem.Problem {
	result, p := s.command(x, atlas.Command{Authority: &change}, verb, subject)
	if p != nil {
		return p
	}
	return x.AnswerWith(describeAuthorities(result.Atlas))
}

func describeAuthorities(a *atlas.Atlas) client.Authorities {
	described := client.Authorities{Current: describeAuthority(a, &a.Authorities[0]), KeeperNames: a.KeeperNames}
	if next := a.NextAuthority(); next != nil {
		described.Next = new(describeAuthority(a, next))
	}
	return described
}

func describeAuthority(a *atlas.Atlas, ca *atlas.Authority) client.Authority {
	described := client.Authority{ID: uint64(ca.Began), Keepers: []client.Keeper{}, KeyLost: ca.KeyLost(a.Roster())}
	if len(ca.Certificate) > 0 {
		described.Certificate = string(pki.PEM(ca.Certificate))
		described.Fingerprint = pki.Fingerprint(ca.Certificate)
	}
	if ca.BeganAt != 0 {
		described.Began = time.UnixMilli(int64(ca.BeganAt)).UTC()
	}
	for _, k := range ca.Keepers {
		proxy := a.Proxy(k.Proxy)
		described.Keepers = append(described.Keepers, client.Keeper{
			Name: proxy.Name, Region: a.Regions[proxy.Region].Name, Key: k.State.String(), State: proxy.State.String(),
		})
	}
	return described
}
