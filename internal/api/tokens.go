package api

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
)

// maxJoinTTL is short because whoever has a join token can become a proxy.
const maxJoinTTL = 7 * 24 * time.Hour

func (s *Server) listTokens(x *exchange) *problem {
	tokens := []client.Token{}
	for _, token := range s.backend.Atlas().Tokens {
		tokens = append(tokens, describeToken(token))
	}
	return x.answerWith(map[string]any{"tokens": tokens})
}

func describeToken(token atlas.Token) client.Token {
	described := client.Token{Name: token.Name, Scopes: namesOf(token.Scopes), Prefixes: token.Prefixes}
	if token.Expires != 0 {
		described.Expires = time.UnixMilli(int64(token.Expires)).UTC()
	}
	return described
}

func (s *Server) createToken(x *exchange) *problem {
	var spec client.TokenSpec
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	scopes, p := checkSpec(spec)
	if p != nil {
		return p
	}
	ttl, p := parseTTL(spec.TTL)
	if p != nil {
		return p
	}
	token, p := s.mint(x, atlas.Token{Name: spec.Name, Scopes: scopes, Prefixes: spec.Prefixes}, ttl)
	if p != nil {
		return p
	}
	return x.answerWith(token)
}

func checkSpec(spec client.TokenSpec) (atlas.Scopes, *problem) {
	var scopes atlas.Scopes
	for _, name := range spec.Scopes {
		bit := slices.Index(scopeNames, name)
		if bit < 0 || clientScopes&(1<<bit) == 0 {
			return 0, invalid.because("the scopes are read, write, call and admin, not %.40q", name)
		}
		scopes |= 1 << bit
	}
	switch {
	case !isModuleName(spec.Name):
		return 0, invalid.because("a token's name has up to 64 of A-Z a-z 0-9 _ -")
	case scopes == 0:
		return 0, invalid.because("a token needs a scope: read, write, call or admin")
	case scopes&atlas.ScopeAdmin != 0 && len(spec.Prefixes) > 0:
		return 0, invalid.because("prefixes cannot bind an admin, who can make other tokens")
	case slices.ContainsFunc(spec.Prefixes, func(p string) bool { return p == "" || !isPrefix(p) }):
		return 0, invalid.because("each of the prefixes %q must be the beginning of a key", spec.Prefixes)
	}
	return scopes, nil
}

func (s *Server) createJoinToken(x *exchange) *problem {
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
		return invalid.because("a join token lasts at most %v", maxJoinTTL)
	}
	token, p := s.mint(x, atlas.Token{Name: "join-" + strings.ToLower(rand.Text()[:10]), Scopes: atlas.ScopeJoin}, ttl)
	if p != nil {
		return p
	}
	if s.config.JoinToken != nil {
		token.Secret = s.config.JoinToken(token.Secret)
	}
	return x.answerWith(token)
}

func (s *Server) readSpec(x *exchange, spec any) *problem {
	body, p := s.body(x, smallBody)
	if p != nil || len(body) == 0 {
		return p
	}
	if err := json.Unmarshal(body, spec, json.RejectUnknownMembers(true)); err != nil {
		return invalid.because("malformed request: %v", err)
	}
	return nil
}

// parseTTL returns 0 for none.
func parseTTL(text string) (time.Duration, *problem) {
	if text == "" {
		return 0, nil
	}
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 {
		return 0, invalid.because("ttl is a duration like 90m or 720h, not %.40q", text)
	}
	return ttl, nil
}

// mint gives a token a secret of 128 random bits, and stores its hash.
func (s *Server) mint(x *exchange, token atlas.Token, ttl time.Duration) (client.Token, *problem) {
	secret := "fletch_" + rand.Text()
	hash := sha256.Sum256([]byte(secret))
	token.Hash = hash[:]
	if ttl > 0 {
		token.Expires = s.clock.now() + object.Millis(ttl.Milliseconds())
	}
	if _, p := s.command(x, atlas.Command{AddToken: &token}, "create token", token.Name); p != nil {
		return client.Token{}, p
	}
	x.Response.Header.Set("Cache-Control", "no-store")
	described := describeToken(token)
	described.Secret = secret
	return described, nil
}

func (s *Server) revokeToken(x *exchange) *problem {
	name, tokens := x.name(), s.backend.Atlas().Tokens
	if s.findToken([]byte(name)) != nil {
		return invalid.because("that is a token's secret; give its name")
	}
	spare := func(t atlas.Token) bool { return t.Name != name && t.Scopes&atlas.ScopeAdmin != 0 && t.Expires == 0 }
	if !slices.ContainsFunc(tokens, spare) && slices.ContainsFunc(tokens, func(t atlas.Token) bool { return t.Name == name && t.Scopes&atlas.ScopeAdmin != 0 }) {
		return invalid.because("that would leave no lasting admin token: create another first")
	}
	return s.change(x, atlas.Command{RevokeToken: name}, "revoke", name, "there is now no token named %s")
}
