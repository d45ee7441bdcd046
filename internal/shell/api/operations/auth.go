package operations

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/users"
)

// ClientScopes are the scopes of clients. A token needs one of them to use this API.
const ClientScopes = atlas.ScopeRead | atlas.ScopeWrite | atlas.ScopeCall | atlas.ScopeAdmin | atlas.ScopeMonitor | atlas.ScopeDeploy

// ScopeNames are in the order of the scopes' bits.
var ScopeNames = []string{"read", "write", "call", "admin", "join", "monitor", "user", "deploy"}

func NamesOf(scopes atlas.Scopes) []string {
	names := []string{}
	for bit, name := range ScopeNames {
		if scopes&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Authenticator judges tokens by the newest atlas.
type Authenticator struct {
	backend Backend
	clock   *Clock
	rules   *RuleIndex
	users   *users.Verifier
	tokens  atomic.Pointer[tokenIndex]
}

func NewAuthenticator(backend Backend, c *Clock, rules *RuleIndex, verifier *users.Verifier) *Authenticator {
	return &Authenticator{backend: backend, clock: c, rules: rules, users: verifier}
}

// tokenIndex finds the tokens of one atlas by their hashes. The time that a
// look-up takes can betray a hash at most, which is of no use without its secret.
type tokenIndex struct {
	atlas  *atlas.Atlas
	byHash map[string]*atlas.Token
	passes map[string]bool // of the tokens that operate or monitor
}

func (s *Authenticator) FindToken(hash users.Hash) *atlas.Token {
	return s.tokenIndex().byHash[string(hash[:])]
}

var passBytes = len(client.Pass(nil))

// HasPass reports whether some bytes have an operator's client.Pass in them.
func (s *Authenticator) HasPass(hello []byte) bool {
	at := bytes.Index(hello, []byte(client.PassPrefix))
	return at >= 0 && at+passBytes <= len(hello) && s.tokenIndex().passes[string(hello[at:at+passBytes])]
}

// StillValid returns a test of whether a request's token would be accepted at a later time, to read some keys.
func (s *Authenticator) StillValid(x *Request, keys []object.Key) func(now object.Millis) bool {
	if identity := x.Identity; identity != nil {
		checked := x.Rules.edition
		return func(now object.Millis) bool {
			if rules := s.rules.Current(); rules.edition != checked { // for a stadium that costs more than a write
				if rules.mayRead(&identity.User, keys...) != nil {
					return false
				}
				checked = rules.edition
			}
			return s.users.Holds(identity, now)
		}
	}
	hash, expires := x.Token.Hash, x.Token.Expires
	return func(now object.Millis) bool {
		return (expires == 0 || now < expires) && s.tokenIndex().byHash[string(hash)] != nil
	}
}

func (s *Authenticator) tokenIndex() *tokenIndex {
	current, index := s.backend.Atlas(), s.tokens.Load()
	if index == nil || index.atlas != current {
		index = &tokenIndex{current, make(map[string]*atlas.Token, len(current.Tokens)), map[string]bool{}}
		for i := range current.Tokens {
			index.byHash[string(current.Tokens[i].Hash)] = &current.Tokens[i]
			if current.Tokens[i].Scopes&(atlas.ScopeAdmin|atlas.ScopeMonitor) != 0 {
				index.passes[client.Pass(current.Tokens[i].Hash)] = true
			}
		}
		s.tokens.Store(index)
	}
	return index
}

// Authenticate gives a request the token that has some secret. For a user's it returns the cluster's time, by which that was judged.
func (s *Authenticator) Authenticate(x *Request, secret []byte) (now object.Millis, p *problem.Problem) {
	hash := sha256.Sum256(secret)
	x.Connection.Socket.Rest() // the clock may wait for the core
	switch token := s.FindToken(hash); {
	case token == nil && isJWT(secret):
		now = s.clock.Now()
		identity, err := s.users.Verify(secret, hash, now, x.Connection.Socket.SpendOnToken, x.awaitKey)
		if errors.Is(err, errNoKeyYet) {
			return 0, problem.Unavailable.Because("%v", err)
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, problem.Overloaded.Because(admit.GateFull)
		} else if err != nil {
			return 0, problem.Unauthorized.Because("%v", err)
		}
		x.Token = &identity.Token
		x.Identity = identity
		x.Rules = s.rules.Current()
	case token == nil && s.mayBeNew(hash):
		return 0, problem.Unavailable.Because("the token is unknown to this proxy, which cannot ask the atlas's voters whether it is new")
	case token == nil || token.Scopes&ClientScopes == 0:
		return 0, problem.Unauthorized.Because("the token is unknown or has been revoked")
	case token.Expires != 0 && token.Expires <= s.clock.Now():
		return 0, problem.Unauthorized.Because("the token has expired")
	default:
		x.Token = token
	}
	return now, nil
}

// Known is the token that has some secret, if that takes no check of a signature. It may have expired, so this only says whose turn a request takes.
func (s *Authenticator) Known(secret []byte) admit.Credential {
	hash := sha256.Sum256(secret)
	if !isJWT(secret) {
		return admit.Credential{Token: s.FindToken(hash)}
	}
	if identity := s.users.Known(hash); identity != nil {
		return admit.Credential{Token: &identity.Token, Identity: identity}
	}
	return admit.Credential{}
}

func isJWT(secret []byte) bool { return bytes.Count(secret, []byte(".")) == 2 }

// Expires reports whether it takes the time to judge a token.
func (s *Authenticator) Expires(secret []byte) bool {
	if token := s.FindToken(sha256.Sum256(secret)); token != nil {
		return token.Expires != 0
	}
	return isJWT(secret)
}

// mayBeNew is for a token that was not found. It looks again, since the atlas may have become complete meanwhile.
func (s *Authenticator) mayBeNew(hash users.Hash) bool {
	return !s.backend.Complete() || s.FindToken(hash) != nil
}

// errNoKeyYet is no reason for a client to give up its token.
var errNoKeyYet = errors.New("the token's key is not known yet, and is being fetched")

// awaitKey keeps half of the timeout for the work.
func (x *Request) awaitKey(fetched <-chan struct{}) error {
	x.Connection.Socket.Rest()
	began := time.Now()
	select {
	case <-fetched:
		x.Timeout = x.Left(began)
		return nil
	case <-time.After(x.Timeout / 2):
		return errNoKeyYet
	}
}

func (x *Request) Credential() admit.Credential {
	return admit.Credential{Token: x.Token, Identity: x.Identity}
}

func (x *Request) Caller() object.Caller { return x.Credential().Number() }

// Needs demands one of some scopes. An admin, who could make any token, has all.
func (x *Request) Needs(anyOf atlas.Scopes) *problem.Problem {
	if x.Token.Scopes&(anyOf|atlas.ScopeAdmin) == 0 {
		return problem.Forbidden.Because("this takes a service token with the scope %s", strings.Join(NamesOf(anyOf), " or "))
	}
	return nil
}

// Manages reports whether a token that may deploy may do so for a module.
func (x *Request) Manages(module string) bool {
	return x.Token.Scopes&atlas.ScopeAdmin != 0 || slices.Contains(x.Token.Procedures, module+".*")
}

// Covers reports whether the token may touch every key that starts with s.
func (x *Request) Covers(s string) bool {
	return object.Covered(x.Token.Prefixes, s)
}

// MayTouch checks keys against a service token's prefixes, or against what a user may read. She
// can reach no route that writes, except by a call.
func (x *Request) MayTouch(keys ...object.Key) *problem.Problem {
	if x.Identity != nil {
		return x.Rules.mayRead(&x.Identity.User, keys...)
	}
	for _, key := range keys {
		if !x.Covers(string(key)) {
			return problem.Forbidden.Because("%q is outside the token's prefixes %q", key, x.Token.Prefixes)
		}
	}
	return nil
}

// Revoked reports whether the atlas has ceased to vouch for a token. One that has merely expired is
// not revoked, since its client will show a new one on the same connection.
func (s *Authenticator) Revoked(c admit.Credential) bool {
	if c.Identity != nil {
		return !s.users.Vouches(c.Identity)
	}
	return s.tokenIndex().byHash[string(c.Token.Hash)] == nil
}

// Overlaps reports whether the token may touch any key with a prefix.
func (x *Request) Overlaps(prefix string) bool {
	return x.Covers(prefix) || slices.ContainsFunc(x.Token.Prefixes, func(own string) bool { return strings.HasPrefix(own, prefix) })
}
