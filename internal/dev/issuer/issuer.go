// Package issuer stands in for a login service, in tests, the lab and the examples. It signs
// whatever it is asked to, so it must never be registered with a cluster that matters.
package issuer

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// The "iss" and "aud" of its tokens, unless their claims say otherwise.
const (
	ID       = "https://login.invalid"
	Audience = "fletch"
)

// Key is a private key that signs tokens. As JSON it is a JWK, so it can be kept or sent.
type Key struct{ jose.JSONWebKey }

// NewKey makes a key for ES256, RS256 or EdDSA.
func NewKey(algorithm string) (*Key, error) {
	private, err := generate(algorithm)
	if err != nil {
		return nil, err
	}
	k := &Key{jose.JSONWebKey{Key: private, Algorithm: algorithm, Use: "sig"}}
	thumbprint, err := k.Thumbprint(crypto.SHA256)
	k.KeyID = base64.RawURLEncoding.EncodeToString(thumbprint)
	return k, err
}

func generate(algorithm string) (private any, err error) {
	switch jose.SignatureAlgorithm(algorithm) {
	case jose.ES256:
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case jose.RS256:
		return rsa.GenerateKey(rand.Reader, 2048)
	case jose.EdDSA:
		_, private, err = ed25519.GenerateKey(rand.Reader)
		return private, err
	}
	return nil, fmt.Errorf("the algorithms are ES256, RS256 and EdDSA, not %q", algorithm)
}

// Token signs a token for a user. The claims are added to the usual ones, or replace them.
// One that is nil is left out.
func (k *Key) Token(sub string, lasts time.Duration, claims map[string]any) (string, error) {
	now := time.Now()
	all := map[string]any{"iss": ID, "aud": Audience, "sub": sub, "iat": now.Unix(), "exp": now.Add(lasts).Unix()}
	maps.Copy(all, claims)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	payload, err := json.Marshal(all)
	if err != nil {
		return "", err
	}
	return k.Sign(payload)
}

// Sign signs any payload.
func (k *Key) Sign(payload []byte) (string, error) {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(k.Algorithm), Key: k.JSONWebKey}, new(jose.SignerOptions).WithType("JWT"))
	if err != nil {
		return "", err
	}
	signed, err := signer.Sign(payload)
	if err != nil {
		return "", err
	}
	return signed.CompactSerialize()
}

// Publish returns the JWK set of some keys' public halves.
func Publish(keys ...*Key) json.RawMessage {
	var set jose.JSONWebKeySet
	for _, k := range keys {
		set.Keys = append(set.Keys, k.Public())
	}
	encoded, _ := json.Marshal(set) // these keys are of kinds that it knows
	return encoded
}
