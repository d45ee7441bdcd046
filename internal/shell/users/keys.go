package users

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// These bound what one issuer adds to the atlas. No token has room for the ID of a larger key.
const maxKeys, maxKeyBytes = 32, 8 << 10

// algorithms are all that are accepted. None of them has a secret that a verifier would know.
var algorithms = []jose.SignatureAlgorithm{
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA, jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
}

// key is one of an issuer's public keys. It, and never a token, decides the algorithm.
type key struct {
	id         string
	public     crypto.PublicKey
	algorithms []jose.SignatureAlgorithm
	cost       time.Duration // of checking a signature, erring high
}

// CleanKeys checks a JWK set, and returns only what is needed of the keys that can be used, in
// a fixed order. A set without any is an error: that is far more likely to be an issuer's fault
// than its wish to shut out every user.
func CleanKeys(set []byte) ([]byte, error) {
	keys, _, err := chooseKeys(set, nil)
	return keys, err
}

// chooseKeys is CleanKeys for an issuer that may have known keys. It does not then refuse a set for having
// too many, since that would keep the withdrawn keys valid. It leaves out the last of the new ones.
func chooseKeys(set, known []byte) (keys []byte, leftOut int, err error) {
	usable, err := usableKeys(set)
	if err != nil {
		return nil, 0, err
	}
	if len(usable) > maxKeys && known == nil {
		return nil, 0, fmt.Errorf("an issuer has at most %d keys, and this one has %d", maxKeys, len(usable))
	}
	old, _ := usableKeys(known)
	var staying, added []string
	for _, k := range usable {
		if !slices.Contains(old, k) {
			added = append(added, k)
		} else if !slices.Contains(staying, k) {
			staying = append(staying, k)
		}
	}
	all := slices.Concat(staying, added)
	kept := all[:min(len(all), maxKeys)]
	slices.Sort(kept)
	return []byte(`{"keys":[` + strings.Join(slices.Compact(kept), ",") + `]}`), len(all) - len(kept), nil
}

func usableKeys(set []byte) ([]string, error) {
	var raw struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(set, &raw); err != nil || raw.Keys == nil {
		return nil, errors.New(`this is not a JWK set, which is like {"keys": [...]}`)
	}
	var kept []string
	for _, text := range raw.Keys {
		var jwk jose.JSONWebKey
		if jwk.UnmarshalJSON(text) != nil { // RFC 7517 says to ignore what is not understood
			continue
		}
		if k, usable := newKey(jwk); usable {
			encoded, err := jose.JSONWebKey{Key: k.public, KeyID: jwk.KeyID, Algorithm: jwk.Algorithm}.MarshalJSON()
			if err != nil {
				return nil, err
			}
			if len(encoded) <= maxKeyBytes {
				kept = append(kept, string(encoded))
			}
		}
	}
	if len(kept) == 0 {
		return nil, errors.New("the JWK set has no public key for signatures: RSA of 2048 to 4096 bits, ECDSA or Ed25519")
	}
	return kept, nil
}

// newKey turns down shared secrets, keys for encryption and weak keys. It also turns down a key
// whose private half has been published with it.
func newKey(jwk jose.JSONWebKey) (k key, usable bool) {
	k = key{id: jwk.KeyID, public: jwk.Key}
	switch public := jwk.Key.(type) {
	case ed25519.PublicKey:
		k.algorithms = []jose.SignatureAlgorithm{jose.EdDSA}
		k.cost = 100 * time.Microsecond
	case *ecdsa.PublicKey:
		curve := curves[public.Params().BitSize]
		k.algorithms = []jose.SignatureAlgorithm{curve.algorithm}
		k.cost = curve.cost
	case *rsa.PublicKey:
		if bits := public.N.BitLen(); 2048 <= bits && bits <= 4096 {
			k.algorithms = []jose.SignatureAlgorithm{jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512}
			k.cost = time.Duration(bits-1792) * time.Microsecond / 4
		}
	}
	if jwk.Algorithm != "" {
		k.algorithms = slices.DeleteFunc(k.algorithms, func(a jose.SignatureAlgorithm) bool { return string(a) != jwk.Algorithm })
	}
	return k, len(k.algorithms) > 0 && (jwk.Use == "" || jwk.Use == "sig")
}

// curves are those that a JWK can have, by their bits.
var curves = map[int]struct {
	algorithm jose.SignatureAlgorithm
	cost      time.Duration
}{
	256: {jose.ES256, 100 * time.Microsecond},
	384: {jose.ES384, time.Millisecond},
	521: {jose.ES512, 3 * time.Millisecond},
}

// parseKeys reads what CleanKeys has returned.
func parseKeys(clean []byte) (keys []key) {
	var set jose.JSONWebKeySet
	_ = json.Unmarshal(clean, &set) // what cannot be read verifies nothing
	for _, jwk := range set.Keys {
		if k, usable := newKey(jwk); usable {
			keys = append(keys, k)
		}
	}
	return keys
}

// KeyIDs lists the keys in what CleanKeys has returned.
func KeyIDs(clean []byte) []string {
	ids := []string{}
	for _, k := range parseKeys(clean) {
		ids = append(ids, k.id)
	}
	return ids
}
