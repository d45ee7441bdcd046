package admin

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// maxJoinTTL is short because whoever has a join token can become a proxy.
const maxJoinTTL = 7 * 24 * time.Hour

func (s *Handlers) ListTokens(x *Request) *problem.Problem {
	tokens := []client.Token{}
	for _, token := range s.backend.Atlas().Tokens {
		tokens = append(tokens, DescribeToken(token))
	}
	return x.AnswerWith(map[string]any{"tokens": tokens})
}

func DescribeToken(token atlas.Token) client.Token {
	described := client.Token{
		Name: token.Name, Scopes: operations.NamesOf(token.Scopes), Rate: token.Rate, Connections: token.Connections,
	}
	if len(token.Prefixes) > 0 {
		described.Prefixes = token.Prefixes
	}
	if len(token.Procedures) > 0 {
		described.Procedures = token.Procedures
	}
	if token.Expires != 0 {
		described.Expires = time.UnixMilli(int64(token.Expires)).UTC()
	}
	return described
}

func (s *Handlers) CreateToken(x *Request) *problem.Problem {
	var spec client.TokenSpec
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	if hasNullList(x.spec) {
		return problem.Invalid.Because("prefixes and procedures are lists: leave one out for a token that it does not limit")
	}
	scopes, p := checkSpec(spec)
	if p != nil {
		return p
	}
	if p := s.checkVersion("the scope deploy", scopes.Since()); p != nil {
		return p
	}
	ttl, p := parseTTL(spec.TTL)
	if p != nil {
		return p
	}
	secret, token := pki.NewToken(spec.Name, scopes, spec.Prefixes, s.expiry(ttl))
	token.Procedures = spec.Procedures
	token.Rate, token.Connections = spec.Rate, spec.Connections
	return s.addToken(x, secret, token)
}

// hasNullList finds what many languages make of an empty list, which must not be taken for no limit.
func hasNullList(spec []byte) bool {
	var fields map[string]jsontext.Value
	return json.Unmarshal(spec, &fields) == nil && (fields["prefixes"].Kind() == 'n' || fields["procedures"].Kind() == 'n')
}

func checkSpec(spec client.TokenSpec) (atlas.Scopes, *problem.Problem) {
	var scopes atlas.Scopes
	for _, name := range spec.Scopes {
		bit := slices.Index(operations.ScopeNames, name)
		if bit < 0 || operations.ClientScopes&(1<<bit) == 0 {
			return 0, problem.Invalid.Because("the scopes are read, write, call, monitor, deploy and admin, not %.40q", name)
		}
		scopes |= 1 << bit
	}
	switch {
	case !operations.IsName(spec.Name):
		return 0, problem.Invalid.Because("a token's name has up to 64 of A-Z a-z 0-9 _ -")
	case scopes == 0:
		return 0, problem.Invalid.Because("a token needs a scope: read, write, call, monitor, deploy or admin")
	case scopes&atlas.ScopeAdmin != 0 && len(spec.Prefixes)+len(spec.Procedures) > 0:
		return 0, problem.Invalid.Because("procedures and prefixes cannot bind an admin, who can make other tokens")
	case scopes&atlas.ScopeDeploy != 0 && (len(spec.Prefixes) == 0 || !slices.ContainsFunc(spec.Procedures, isWholeModule)):
		return 0, problem.Invalid.Because("the scope deploy needs prefixes, and its module among the procedures, like merch.*")
	case len(spec.Procedures) > 0 && scopes&(atlas.ScopeCall|atlas.ScopeDeploy) == 0:
		return 0, problem.Invalid.Because("procedures limit the scope call, which this token lacks")
	case spec.Procedures != nil && len(spec.Procedures) == 0, slices.ContainsFunc(spec.Procedures, isNoProcedure):
		return 0, problem.Invalid.Because("procedures are named like shop.hold or shop.*, unlike %q", spec.Procedures)
	case spec.Prefixes != nil && len(spec.Prefixes) == 0:
		return 0, problem.Invalid.Because("prefixes is empty: leave it out for a token that may touch every key")
	case slices.ContainsFunc(spec.Prefixes, func(p string) bool { return p == "" || !operations.IsPrefix(p) }):
		return 0, problem.Invalid.Because("each of the prefixes %q must be the beginning of a key", spec.Prefixes)
	}
	return scopes, checkLimits(spec.Rate, spec.Connections)
}

func isWholeModule(name string) bool { return strings.HasSuffix(name, ".*") }

func isNoProcedure(name string) bool {
	module, function, _ := strings.Cut(name, ".")
	return !operations.IsName(module) || function != "*" && !operations.IsName(function)
}

func (s *Handlers) CreateJoinToken(x *Request) *problem.Problem {
	var spec struct {
		TTL string `json:"ttl"`
	}
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	ttl, p := parseTTL(cmp.Or(spec.TTL, "1h"))
	if p != nil {
		return p
	}
	if ttl > maxJoinTTL {
		return problem.Invalid.Because("a join token lasts at most %v", maxJoinTTL)
	}
	secret, token := pki.NewJoinToken("join-"+strings.ToLower(rand.Text()[:10]), pki.Newest(s.backend.Atlas()), s.expiry(ttl))
	return s.addToken(x, secret, token)
}

func (s *Handlers) readSpec(x *Request, spec any) *problem.Problem {
	return s.readJSON(x, admit.SmallBody, spec)
}

func (s *Handlers) readJSON(x *Request, limit int, spec any) *problem.Problem {
	body, p := x.Envelope.Body(limit)
	if p != nil || len(body) == 0 {
		return p
	}
	x.spec = body
	if err := json.Unmarshal(body, spec, json.RejectUnknownMembers(true)); err != nil {
		return problem.Invalid.Because("malformed request: %v", err)
	}
	return nil
}

// parseTTL returns 0 for none.
func parseTTL(text string) (time.Duration, *problem.Problem) {
	if text == "" {
		return 0, nil
	}
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 {
		return 0, problem.Invalid.Because("ttl is a duration like 90m or 720h, not %.40q", text)
	}
	return ttl, nil
}

// expiry is 0, for never, if ttl is.
func (s *Handlers) expiry(ttl time.Duration) object.Millis {
	if ttl == 0 {
		return 0
	}
	return s.clock.Now() + object.Millis(ttl.Milliseconds())
}

// addToken stores a token's hash, and tells its secret this once.
func (s *Handlers) addToken(x *Request, secret string, token atlas.Token) *problem.Problem {
	result, p := s.command(x, atlas.Command{AddToken: &token}, "create token", token.Name)
	if p != nil {
		return p
	}
	if !slices.ContainsFunc(result.Atlas.Tokens, func(t atlas.Token) bool { return slices.Equal(t.Hash, token.Hash) }) {
		return problem.TooOld.Because("another attempt has made the token and was told its secret, or it has ended already")
	}
	described := DescribeToken(token)
	described.Secret = secret
	return x.AnswerWith(described)
}

func (s *Handlers) RevokeToken(x *Request) *problem.Problem {
	name := x.Name()
	return s.change(x, atlas.Command{RevokeToken: name}, "revoke", name, "there is now no token named %s"+silentProxies(s.backend.Atlas()))
}

// silentProxies ends the confirmation of a revocation. A proxy that is cut off serves nothing, but still tells an operator why.
func silentProxies(a *atlas.Atlas) string {
	var names []string
	for i := range a.Proxies {
		if p := &a.Proxies[i]; p.State == atlas.Down || p.State == atlas.Absent {
			names = append(names, strings.ReplaceAll(p.Name, "%", "%%"))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return ". These proxies are silent, and while cut off may still show it their status and metrics: " + strings.Join(names, ", ")
}
