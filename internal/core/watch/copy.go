package watch

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// MaxKeys is the most keys of one watch.
const MaxKeys = 512

// StaleAfter is the age at which a copy is stale. Watchers are promised 2 s, and the
// rest is for a slow clock and for telling them.
const StaleAfter = 1700 * time.Millisecond

// Copy is what a proxy knows of a watched key.
type Copy struct {
	Key object.Key
	// Version orders all states of the key, the absent ones too. Value is empty in those.
	Version object.Version
	Value   []byte
	// AsOf is a time on this proxy's clock by which no later state had been acknowledged to
	// any client, or seen by one. It is 0 if there is no state yet.
	AsOf time.Duration
	// Reckoned is how far AsOf is beyond the last proof that can give a first state. That part rests on clocks, which may have stood still.
	Reckoned time.Duration
}

// Exists reports whether the key has a value.
func (c *Copy) Exists() bool { return len(c.Value) > 0 }

// Visible is the state as clients see it.
func (c *Copy) Visible() object.Value {
	if !c.Exists() {
		return object.Value{}
	}
	return object.Value{Version: c.Version, JSON: c.Value}
}
