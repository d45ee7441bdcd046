package object

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

//msgp:tuple User Claim

// User is a person who has shown a JWT. She may do only what the rules of a module allow.
type User struct {
	// Subject names her among the users of all issuers. It is fit to be one segment of a key.
	Subject string
	// Claims are her token's other strings, numbers and booleans, as text.
	Claims []Claim
}

// Claim is one thing that an issuer says of a user.
type Claim struct {
	Name, Value string
}

// Subject is the User.Subject of a token's "sub". No segment contains "::", so the users of
// two namespaces never share one.
func Subject(namespace, sub string) string {
	if namespace == "" {
		return Segment(sub)
	}
	return Segment(namespace) + "::" + Segment(sub)
}

// Segment turns any text into one segment of a key, and no two texts into the same. Each byte
// outside A-Z a-z 0-9 _ . - becomes a colon and two hexadecimal digits.
func Segment(text string) string {
	const digits = "0123456789ABCDEF"
	if plain(text) && !strings.ContainsAny(text, ":/") {
		return text
	}
	var escaped []byte
	for i, c := range []byte(text) {
		if c == ':' || c == '/' || !plain(text[i:i+1]) {
			escaped = append(escaped, ':', digits[c>>4], digits[c&15])
		} else {
			escaped = append(escaped, c)
		}
	}
	return string(escaped)
}

// Claim finds a claim. It is empty if the token has none of that name.
func (u *User) Claim(name string) string {
	if name == "sub" {
		return u.Subject
	}
	for _, claim := range u.Claims {
		if claim.Name == name {
			return claim.Value
		}
	}
	return ""
}

// OwnID is the ID under which a user's operation runs, given the one that she sent. It has the
// same date. Nobody can choose an ID that becomes another's, so a user who learns another's ID
// can neither get its receipt nor use it up.
func (u *User) OwnID(sent OpID) OpID {
	var scratch [128]byte
	sum := sha256.Sum256(append(append(scratch[:0], sent[:]...), u.Subject...))
	return NewOpID(sent.Time(), binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:]))
}
