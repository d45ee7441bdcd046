package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// clientScopes are the scopes of clients. A token needs one of them to use this API.
const clientScopes = atlas.ScopeRead | atlas.ScopeWrite | atlas.ScopeCall | atlas.ScopeAdmin | atlas.ScopeMonitor

// scopeNames are in the order of the scopes' bits.
var scopeNames = []string{"read", "write", "call", "admin", "join", "monitor"}

func namesOf(scopes atlas.Scopes) []string {
	names := []string{}
	for bit, name := range scopeNames {
		if scopes&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// tokenIndex finds the tokens of one atlas by their hashes. The time that a
// look-up takes can betray a hash at most, which is of no use without its secret.
type tokenIndex struct {
	atlas  *atlas.Atlas
	byHash map[string]*atlas.Token
}

func (s *Server) findToken(secret []byte) *atlas.Token {
	hash := sha256.Sum256(secret)
	return s.tokenIndex().byHash[string(hash[:])]
}

// stillValid returns a test of whether a request's token would be accepted at a later time.
func (s *Server) stillValid(x *exchange) func(now object.Millis) bool {
	hash, expires := x.token.Hash, x.token.Expires
	return func(now object.Millis) bool {
		return (expires == 0 || now < expires) && s.tokenIndex().byHash[string(hash)] != nil
	}
}

func (s *Server) tokenIndex() *tokenIndex {
	current, index := s.backend.Atlas(), s.tokens.Load()
	if index == nil || index.atlas != current {
		index = &tokenIndex{current, make(map[string]*atlas.Token, len(current.Tokens))}
		for i := range current.Tokens {
			index.byHash[string(current.Tokens[i].Hash)] = &current.Tokens[i]
		}
		s.tokens.Store(index)
	}
	return index
}

func (s *Server) authenticate(x *exchange) *problem {
	scheme, secret, _ := bytes.Cut(x.header("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) || len(secret) == 0 {
		return unauthorized.because("send a token, as Authorization: Bearer TOKEN")
	}
	token := s.findToken(secret)
	if token == nil || token.Scopes&clientScopes == 0 {
		return unauthorized.because("the token is unknown or has been revoked")
	}
	if token.Expires != 0 && token.Expires <= s.clock.now() {
		return unauthorized.because("the token has expired")
	}
	x.token = token
	x.conn.socket.caller = caller{token: token.Name}
	if x.conn.token == "" {
		x.conn.token = token.Name
		s.conns.move(x.conn, awake)
	}
	return nil
}

// caller is the same for a token at every proxy.
func (x *exchange) caller() object.Caller {
	return object.Caller(binary.BigEndian.Uint32(x.token.Hash))
}

// needs demands one of some scopes. An admin, who could make any token, has all.
func (x *exchange) needs(anyOf atlas.Scopes) *problem {
	if x.token.Scopes&(anyOf|atlas.ScopeAdmin) == 0 {
		return forbidden.because("this takes a token with the scope %s", strings.Join(namesOf(anyOf), " or "))
	}
	return nil
}

// covers reports whether the token may touch every key that starts with s.
func (x *exchange) covers(s string) bool {
	prefixes := x.token.Prefixes
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(s, p) })
}

func (x *exchange) mayTouch(keys ...object.Key) *problem {
	for _, key := range keys {
		if !x.covers(string(key)) {
			return forbidden.because("%q is outside the token's prefixes %q", key, x.token.Prefixes)
		}
	}
	return nil
}
