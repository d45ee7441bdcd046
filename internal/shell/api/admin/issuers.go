package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/users"
)

// A user's limits, unless her issuer is registered with others. A browser opens six connections to a host.
const (
	defaultUserRate        = 20
	defaultUserConnections = 16
	MaxLimit               = 1_000_000
	maxIssuerBody          = 64 << 10
)

func (s *Handlers) ListIssuers(x *Request) *problem.Problem {
	issuers := []client.Issuer{}
	for _, issuer := range s.backend.Atlas().Issuers {
		issuers = append(issuers, describeIssuer(&issuer))
	}
	return x.AnswerWith(map[string]any{"issuers": issuers})
}

func describeIssuer(i *atlas.Issuer) client.Issuer {
	return client.Issuer{Name: i.Name, KeyIDs: users.KeyIDs(i.Keys), IssuerSpec: client.IssuerSpec{
		Issuer: i.ID, Audiences: i.Audiences, JWKSURL: i.KeysURL, Namespace: i.Namespace, Rate: i.Rate, Connections: i.Connections,
	}}
}

func (s *Handlers) PutIssuer(x *Request) *problem.Problem {
	var spec client.IssuerSpec
	if p := s.readJSON(x, maxIssuerBody, &spec); p != nil {
		return p
	}
	issuer := &atlas.Issuer{
		Name: x.Name(), ID: spec.Issuer, Audiences: spec.Audiences, Namespace: spec.Namespace, KeysURL: spec.JWKSURL,
		Rate: cmp.Or(spec.Rate, defaultUserRate), Connections: cmp.Or(spec.Connections, defaultUserConnections),
	}
	if p := checkIssuer(issuer.Name, &spec); p != nil {
		return p
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	a := s.backend.Atlas()
	issuer.Changed = a.Version
	var leftOut []string
	if x.repeatsSuccess(a) && spec.JWKS == nil { // its answer must not depend on the issuer being up
		if known := a.Issuer(issuer.Name); known != nil {
			issuer.Keys = known.Keys
			issuer.KeysURL = cmp.Or(issuer.KeysURL, known.KeysURL)
		}
	} else {
		keys, err := s.findKeys(ctx, issuer, spec.JWKS)
		if err = cmp.Or(err, keys.Check()); err != nil {
			return problem.Invalid.Because("cannot get the issuer's keys: %v", err)
		}
		issuer.Keys, leftOut = keys.Stored, keys.LeftOut
	}
	x.Timeout = x.Left(began)
	result, p := s.command(x, atlas.Command{PutIssuer: issuer}, "register issuer", issuer.Name)
	if p != nil {
		return p
	}
	registered := *issuer
	registered.Keys = nil // another attempt may have come first, with other keys
	if stored := result.Atlas.Issuer(issuer.Name); stored != nil {
		registered.Keys = stored.Keys
	}
	answer := describeIssuer(&registered)
	answer.LeftOut = leftOut
	return x.AnswerWith(answer)
}

func checkIssuer(name string, spec *client.IssuerSpec) *problem.Problem {
	switch {
	case !operations.IsName(name) || spec.Namespace != "" && !operations.IsName(spec.Namespace):
		return problem.Invalid.Because("an issuer's name, and its namespace, have up to 64 of A-Z a-z 0-9 _ -")
	case spec.Issuer == "":
		return problem.Invalid.Because(`issuer is what its tokens have as "iss"`)
	case len(spec.Audiences) == 0 || slices.Contains(spec.Audiences, ""):
		return problem.Invalid.Because(`audiences are what its tokens may have as "aud"; without one, tokens for any other service would do`)
	case spec.JWKSURL != "" && spec.JWKS != nil:
		return problem.Invalid.Because("give jwks_url or jwks, not both")
	}
	return checkLimits(spec.Rate, spec.Connections)
}

func checkLimits(rate, connections int) *problem.Problem {
	if min(rate, connections) < 0 || max(rate, connections) > MaxLimit {
		return problem.Invalid.Because("rate and connections are from 1 to %d", MaxLimit)
	}
	return nil
}

// findKeys reads the keys that came with an issuer, or else fetches them.
func (s *Handlers) findKeys(ctx context.Context, issuer *atlas.Issuer, given []byte) (keys users.KeySet, err error) {
	if given != nil {
		return users.ReadKeys(given)
	}
	if issuer.KeysURL == "" {
		if issuer.KeysURL, err = users.Discover(ctx, issuer.ID); err != nil {
			return keys, err
		}
	}
	var known []byte
	if old := s.backend.Atlas().Issuer(issuer.Name); old != nil && old.KeysURL == issuer.KeysURL {
		known = old.Keys
	}
	return users.FetchKeys(ctx, issuer.KeysURL, known)
}

func (s *Handlers) RemoveIssuer(x *Request) *problem.Problem {
	name := x.Name()
	return s.change(x, atlas.Command{RemoveIssuer: name}, "remove issuer", name, "there is now no issuer named %s")
}
