package object

import (
	"slices"
	"strings"
)

// Named is the keys that the operation's caller gave.
func (op *Operation) Named() []Key { return op.Keys[:len(op.Keys)-int(op.Found)] }

// FoundKeys is the keys that follow those.
func (op *Operation) FoundKeys() []Key { return op.Keys[len(op.Keys)-int(op.Found):] }

// WithFound returns the same request with other found keys. It leaves out those that are named.
func (op *Operation) WithFound(found []Key) *Operation {
	if slices.Equal(op.FoundKeys(), found) {
		return op
	}
	named, wider := op.Named(), *op
	wider.Keys = append(make([]Key, 0, len(named)+len(found)), named...)
	for _, key := range found {
		if !slices.Contains(named, key) {
			wider.Keys = append(wider.Keys, key)
		}
	}
	wider.Found = uint8(len(wider.Keys) - len(named))
	return &wider
}

// Covered reports whether a service token with some prefixes may touch every key that starts with s. With none it may touch all.
func Covered(prefixes []string, s string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(s, p) })
}
