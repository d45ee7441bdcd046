package users

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	// These bound what one issuer adds to the atlas. No token has room for the ID of a larger key.
	maxKeys, maxKeyBytes = 32, 8 << 10
	// maxReasons bounds what is said of the keys that are left out.
	maxReasons = 8
)

// KeySet is what can be used of a JWK set.
type KeySet struct {
	// Stored is a JWK set with only what is needed of each key, in a fixed order. It may have no key.
	Stored []byte
	// LeftOut says why each of the first other keys cannot be used, leaving aside those for encryption.
	LeftOut []string

	kept, noRoom int
}

// Check returns an error unless the set has a key.
func (s KeySet) Check() error {
	if s.kept > 0 {
		return nil
	}
	return errors.New(strings.Join(append([]string{"the JWK set has no public key for signatures"}, s.LeftOut...), "; "))
}

// ReadKeys reads a JWK set.
func ReadKeys(set []byte) (KeySet, error) { return chooseKeys(set, nil) }

// chooseKeys is ReadKeys for an issuer that may have known keys. Whatever is wrong with its other keys, one that
// it no longer lists must end. So too many keys are no error then, and the last of the new ones are left out.
func chooseKeys(set, known []byte) (chosen KeySet, err error) {
	listed, err := listKeys(set)
	if err != nil {
		return chosen, err
	}
	usable, leftOut := sortOut(listed)
	if len(usable) > maxKeys && known == nil {
		return chosen, fmt.Errorf("an issuer has at most %d keys, and this one has %d", maxKeys, len(usable))
	}
	listedBefore, _ := listKeys(known)
	old, _ := sortOut(listedBefore)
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
	chosen = KeySet{Stored: []byte(`{"keys":[` + strings.Join(slices.Compact(kept), ",") + `]}`), LeftOut: leftOut, kept: len(kept), noRoom: len(all) - len(kept)}
	if chosen.noRoom > 0 {
		chosen.LeftOut = append(chosen.LeftOut, fmt.Sprintf("%d new keys: an issuer has at most %d", chosen.noRoom, maxKeys))
	}
	return chosen, nil
}

// listKeys also takes one key by itself, and the null that many languages make of an empty list. Both say which keys an issuer has withdrawn.
func listKeys(set []byte) (listed []json.RawMessage, err error) {
	var raw struct{ Keys, Kty json.RawMessage }
	if err = json.Unmarshal(set, &raw); err == nil && raw.Keys == nil && raw.Kty != nil {
		return []json.RawMessage{set}, nil
	}
	if err != nil || json.Unmarshal(raw.Keys, &listed) != nil {
		return nil, errors.New(`this is not a JWK set, which is like {"keys": [...]}`)
	}
	return listed, nil
}

// sortOut returns the usable keys as they are stored, and reasons for the others.
func sortOut(listed []json.RawMessage) (usable, leftOut []string) {
	for i, text := range listed {
		k, stored, err := readKey(text)
		switch {
		case err == nil:
			usable = append(usable, string(stored))
		case !errors.Is(err, errNotForSignatures) && len(leftOut) < maxReasons:
			leftOut = append(leftOut, fmt.Sprintf("key %d (%.80q): %v", i+1, k.id, err))
		}
	}
	return usable, leftOut
}

// parseKeys reads a KeySet's Stored. What cannot be read verifies nothing.
func parseKeys(stored []byte) (keys []key) {
	listed, _ := listKeys(stored)
	for _, text := range listed {
		if k, _, err := readKey(text); err == nil {
			keys = append(keys, k)
		}
	}
	return keys
}

// KeyIDs lists the keys in a KeySet's Stored.
func KeyIDs(stored []byte) []string {
	ids := []string{}
	for _, k := range parseKeys(stored) {
		ids = append(ids, k.id)
	}
	return ids
}
