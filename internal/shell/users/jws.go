package users

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"
)

// Reading a token takes parseCost of processor time, and itemCost for each value in its JSON, erring high.
const (
	parseCost = 20 * time.Microsecond
	itemCost  = 2 * time.Microsecond
)

var errMalformed = errors.New("the token is not a JWT that is signed with RSA, ECDSA or Ed25519")

// header is all that is read of a token's header. Keys and certificates in it prove nothing.
type header struct {
	Algorithm string         `json:"alg"`
	KeyID     keyID          `json:"kid"`
	Critical  jsontext.Value `json:"crit"`
}

// signed is a token whose signature has yet to be checked.
type signed struct {
	header
	payload, signature []byte
	covered            string // the part of its text that was signed
}

// readToken pays for parsing the header and the payload first, since anybody can send a thousand values.
func readToken(token string, pay func(time.Duration) error) (*signed, error) {
	parts := strings.SplitN(token, ".", 4)
	if len(parts) != 3 {
		return nil, errMalformed
	}
	var decoded [3][]byte
	for i, part := range parts {
		var err error
		if decoded[i], err = base64.RawURLEncoding.DecodeString(strings.TrimRight(part, "=")); err != nil {
			return nil, errMalformed
		}
	}
	if err := pay(parseCost + itemCost*time.Duration(CountValues(decoded[0])+CountValues(decoded[1]))); err != nil {
		return nil, err
	}
	s := &signed{payload: decoded[1], signature: decoded[2], covered: token[:len(parts[0])+1+len(parts[1])]}
	if json.Unmarshal(decoded[0], &s.header) != nil {
		return nil, errMalformed
	}
	s.Algorithm = oneName(s.Algorithm)
	if !slices.Contains(algorithms, s.Algorithm) {
		return nil, errMalformed
	}
	if s.Critical != nil {
		return nil, errors.New(`the token's "crit" demands an extension, and none is supported`)
	}
	return s, nil
}

func CountValues(text []byte) (n int) {
	for _, mark := range []string{",", "[", "{"} {
		n += bytes.Count(text, []byte(mark))
	}
	return n
}

func (s *signed) by(k *key) bool {
	return jwt.GetSigningMethod(s.Algorithm).Verify(s.covered, s.signature, k.public) == nil
}
