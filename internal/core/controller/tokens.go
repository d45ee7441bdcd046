package controller

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// expiredKept is how many expired tokens stay, so that their callers are told why they are refused.
const expiredKept = 64

// dropExpiredTokens goes by Atlas.Past, so a clock that jumps ahead drops none. Their going is worth no version of its own.
func dropExpiredTokens(a *atlas.Atlas) {
	var expired []*atlas.Token
	for i := range a.Tokens {
		if t := &a.Tokens[i]; t.Expires != 0 && t.Expires <= a.Past {
			expired = append(expired, t)
		}
	}
	if len(expired) <= expiredKept {
		return
	}
	slices.SortStableFunc(expired, func(a, b *atlas.Token) int { return cmp.Compare(b.Expires, a.Expires) })
	going := map[string]bool{}
	for _, t := range expired[expiredKept:] {
		going[t.Name] = true
	}
	a.Tokens = slices.DeleteFunc(a.Tokens, func(t atlas.Token) bool { return going[t.Name] })
}
