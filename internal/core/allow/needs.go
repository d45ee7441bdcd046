package allow

import "github.com/halden-market/fletch/internal/core/object"

// Grant is what one rule allows one call. Its variables keep their values from key to key.
type Grant struct {
	// MustExist has the named keys that the user was free to choose. Were they absent, she could
	// have a procedure create a second cart for her in another region, or any number of objects.
	MustExist KeySet

	rule  *Call
	match match
}

// MayNeed reports whether the call may take a key that its procedure has found, and whether that must exist.
func (g *Grant) MayNeed(key object.Key, write bool) (mustExist, allowed bool) {
	mustExist, allowed = g.fitsAny(g.rule.NeedWrite, key)
	if allowed || write {
		return mustExist, allowed
	}
	return g.fitsAny(g.rule.NeedRead, key)
}

func (g *Grant) fitsAny(positions []Position, key object.Key) (mustExist, fit bool) {
	for i := range positions {
		p, bound := &positions[i], g.match.bound
		if g.match.fits(&p.Pattern, key) {
			return p.leavesChoice() && !p.MayBeAbsent, true
		}
		g.match.bound = bound // a pattern that does not fit binds nothing
	}
	return false, false
}
