// Package object defines what Fletch stores and what clients ask of it: keys,
// objects, operations, outcomes and receipts. It depends on nothing else in
// Fletch, and its values are immutable once shared. Only the shelf that holds an
// Object changes it.
package object

import (
	"fmt"
	"strings"
)

//go:generate go run -C ../../../tools ./encoders $PWD encoding_gen.go

// Limits of the public API.
const (
	MaxKeyBytes   = 256
	MaxValueBytes = 256 << 10
	MaxKeys       = 16
)

// Key names an object. It may end in "@region", which says where it is born.
type Key string

// ParseKey checks a key that came from a client.
func ParseKey(s string) (Key, error) {
	if len(s) > MaxKeyBytes {
		return "", fmt.Errorf("a key has at most %d bytes, this one has %d", MaxKeyBytes, len(s))
	}
	name, region, born := strings.Cut(s, "@")
	if !plain(name) || born && !plain(region) {
		return "", fmt.Errorf("bad key %q: use A-Z a-z 0-9 _ . : / - and an optional @region at the end. "+
			"Write any other byte as a colon and two hexadecimal digits, such as :40 for the @ of an e-mail address", s)
	}
	return Key(s), nil
}

func plain(s string) bool {
	for _, c := range []byte(s) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9':
		case c == '_', c == '.', c == ':', c == '/', c == '-':
		default:
			return false
		}
	}
	return s != ""
}

// Region is the region in which the key is born, or "" if it names none.
func (k Key) Region() string {
	_, region, _ := strings.Cut(string(k), "@")
	return region
}
