package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"regexp"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Prefixes let people and secret scanners tell what a token is.
const (
	clientPrefix = "fletch_"
	joinPrefix   = "fletchjoin_"
)

var secretPattern = regexp.MustCompile("(" + clientPrefix + "|" + joinPrefix + "[0-9a-f]+_)[A-Z2-7]{26}")

// HasSecret reports whether a text has anything in it that looks like a token's secret.
func HasSecret(text string) bool { return secretPattern.MatchString(text) }

// The reasons for which Authenticate refuses a token.
var (
	ErrUnknownToken = errors.New("the token is unknown or has been revoked")
	ErrExpiredToken = errors.New("the token has expired")
)

// NewToken makes a client's token: the secret to hand out, and the record for
// the atlas. It never has atlas.ScopeJoin. An expiry of 0 means never.
func NewToken(name string, scopes atlas.Scopes, prefixes []string, expires object.Millis) (string, atlas.Token) {
	secret := clientPrefix + rand.Text()
	return secret, atlas.Token{
		Name: name, Hash: Hash(secret), Scopes: scopes &^ atlas.ScopeJoin, Prefixes: prefixes, Expires: expires,
	}
}

// NewJoinToken makes a token with which proxies can join until it expires. The secret includes
// the fingerprint of an authority, so that a joiner never shows it to an impostor.
func NewJoinToken(name string, ca atlas.Authority, expires object.Millis) (string, atlas.Token) {
	secret := joinPrefix + Fingerprint(ca.Certificate) + "_" + rand.Text()
	return secret, atlas.Token{Name: name, Hash: Hash(secret), Scopes: atlas.ScopeJoin, Expires: expires, Pins: ca.Began}
}

// Newest is the authority that a new join token should pin, to outlast a rotation that is under way.
func Newest(a *atlas.Atlas) atlas.Authority {
	authorities := published(a)
	return authorities[len(authorities)-1]
}

// Hash is what the atlas keeps of a secret. Secrets have 128 random bits, so a
// slow hash would add nothing.
func Hash(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

// Authenticate finds the token of a secret. The caller checks its scopes.
func Authenticate(a *atlas.Atlas, secret string, now object.Millis) (*atlas.Token, error) {
	sum := sha256.Sum256([]byte(secret))
	for i := range a.Tokens {
		token := &a.Tokens[i]
		if subtle.ConstantTimeCompare(token.Hash, sum[:]) != 1 {
			continue
		}
		if token.Expires != 0 && now >= token.Expires {
			return nil, ErrExpiredToken
		}
		return token, nil
	}
	return nil, ErrUnknownToken
}

// pinOf reads the authority's fingerprint from a join token.
func pinOf(secret string) (string, bool) {
	rest, isJoin := strings.CutPrefix(secret, joinPrefix)
	pin, _, _ := strings.Cut(rest, "_")
	return pin, isJoin && len(pin) == hex.EncodedLen(sha256.Size)
}
