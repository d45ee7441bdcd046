package users

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// algorithms are all that are accepted. None of them has a secret that a verifier would know.
var algorithms = slices.Concat([]string{"ES256", "ES384", "ES512", "EdDSA"}, rsaAlgorithms)

var rsaAlgorithms = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}

// curves are those that a JWK can have, by name.
var curves = map[string]struct {
	algorithm string
	bytes     int // of a coordinate
	cost      time.Duration
}{
	"P-256": {"ES256", 32, 100 * time.Microsecond},
	"P-384": {"ES384", 48, time.Millisecond},
	"P-521": {"ES512", 66, 3 * time.Millisecond},
}

// oneName gives an algorithm the name that it has here. RFC 9864 has renamed EdDSA.
func oneName(algorithm string) string {
	if algorithm == "Ed25519" {
		return "EdDSA"
	}
	return algorithm
}

// keysAlgorithm is the algorithm that a key's "alg" stands for. A name of the issuer's own, such as SHA256withRSA, restricts nothing.
func keysAlgorithm(name string) string {
	for _, known := range slices.Concat(algorithms, []string{"Ed25519", "HS256", "HS384", "HS512", "none"}) {
		if strings.EqualFold(name, known) {
			return oneName(known)
		}
	}
	return ""
}

// key is one of an issuer's public keys. It, and never a token, decides the algorithm.
type key struct {
	id         string
	public     crypto.PublicKey
	algorithms []string
	cost       time.Duration // of checking a signature, erring high
}

// keyID is a "kid". Some issuers write it as a number.
type keyID string

func (id *keyID) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, (*string)(id))
	}
	return json.Unmarshal(text, (*json.Number)(id))
}

// octets is a JWK's number, in either alphabet of base64, with or without padding.
type octets []byte

var toURLAlphabet = strings.NewReplacer("+", "-", "/", "_", "=", "")

func (o *octets) UnmarshalText(text []byte) (err error) {
	*o, err = base64.RawURLEncoding.DecodeString(toURLAlphabet.Replace(string(text)))
	return err
}

func (o octets) MarshalText() ([]byte, error) { return base64.RawURLEncoding.AppendEncode(nil, o), nil }

// sized adds or removes leading zeros, which libraries of large numbers drop or add.
func (o octets) sized(size int) octets {
	number := new(big.Int).SetBytes(o)
	if len(o) == 0 || number.BitLen() > 8*size {
		return o
	}
	return number.FillBytes(make([]byte, size))
}

// jwk has the members of a JSON Web Key that decide which signatures it accepts. The others, such
// as certificates and their thumbprints, are never read, so no flaw in them can cost an issuer a key.
type jwk struct {
	ID        keyID  `json:"kid,omitempty"`
	Type      string `json:"kty"`
	Use       string `json:"use,omitempty"`
	Algorithm string `json:"alg,omitempty"`
	Curve     string `json:"crv,omitempty"`
	N         octets `json:"n,omitempty"`
	E         octets `json:"e,omitempty"`
	X         octets `json:"x,omitempty"`
	Y         octets `json:"y,omitempty"`
	Private   octets `json:"d,omitempty"`
}

var errNotForSignatures = errors.New("it is not for signatures")

// readKey reads a JWK, and also writes it as the atlas keeps it. After an error, k still has the ID if that could be read.
func readKey(text []byte) (k key, stored []byte, err error) {
	var published jwk
	if err = json.Unmarshal(text, &published); err != nil {
		return key{id: string(published.ID)}, nil, fmt.Errorf("it is malformed: %w", err)
	}
	if published.encrypts() {
		return k, nil, errNotForSignatures
	}
	published.Algorithm = keysAlgorithm(published.Algorithm)
	published.Type = strings.TrimSuffix(published.Type, "-HSM") // Azure's way to say where the private half is
	if k, err = published.key(); err != nil {
		return k, nil, err
	}
	stored, err = jose.JSONWebKey{Key: k.public, KeyID: k.id, Algorithm: published.Algorithm}.MarshalJSON()
	if len(stored) > maxKeyBytes {
		err = fmt.Errorf("it has over %d bytes", maxKeyBytes)
	}
	return k, stored, err
}

func (j jwk) encrypts() bool {
	return strings.EqualFold(j.Use, "enc") || j.Algorithm == "RSA1_5" || strings.HasPrefix(j.Algorithm, "RSA-OAEP") || strings.HasPrefix(j.Algorithm, "ECDH-")
}

func (j jwk) key() (k key, err error) {
	k.id = string(j.ID)
	if k.public, err = j.public(); err != nil {
		return k, err
	}
	switch public := k.public.(type) {
	case ed25519.PublicKey:
		k.algorithms, k.cost = []string{"EdDSA"}, 100*time.Microsecond
	case *ecdsa.PublicKey:
		k.algorithms, k.cost = []string{curves[j.Curve].algorithm}, curves[j.Curve].cost
	case *rsa.PublicKey:
		bits := public.N.BitLen()
		if bits < 2048 || bits > 4096 {
			return k, fmt.Errorf("it has %d bits, and RSA must have 2048 to 4096", bits)
		}
		k.algorithms, k.cost = rsaAlgorithms, time.Duration(bits-1792)*time.Microsecond/4
	}
	if j.Algorithm == "" {
		return k, nil
	}
	if !slices.Contains(k.algorithms, j.Algorithm) {
		return k, fmt.Errorf(`its "alg" is %.40q, and not one of %s`, j.Algorithm, strings.Join(k.algorithms, ", "))
	}
	k.algorithms = []string{j.Algorithm}
	return k, nil
}

// public has the library check the key's numbers.
func (j jwk) public() (crypto.PublicKey, error) {
	switch {
	case j.Use != "" && !strings.EqualFold(j.Use, "sig"):
		return nil, fmt.Errorf(`its "use" is %.40q, and not "sig"`, j.Use)
	case len(j.Private) > 0:
		return nil, errors.New("its private half is published with it")
	case j.Type == "EC" && curves[j.Curve].bytes > 0:
		j.X, j.Y = j.X.sized(curves[j.Curve].bytes), j.Y.sized(curves[j.Curve].bytes)
	case j.Type != "RSA" && (j.Type != "OKP" || j.Curve != "Ed25519"):
		return nil, fmt.Errorf("its kind is %.40q, and not RSA, Ed25519, or EC on P-256, P-384 or P-521", strings.TrimSpace(j.Type+" "+j.Curve))
	}
	text, err := json.Marshal(j)
	if err != nil {
		return nil, err
	}
	var checked jose.JSONWebKey
	if err := checked.UnmarshalJSON(text); err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "go-jose/go-jose: "))
	}
	return checked.Key, nil
}
