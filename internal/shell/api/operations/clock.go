package operations

import (
	"math/rand/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// Clock tells the cluster's time, so that a proxy whose own wall clock has jumped neither makes up IDs that others
// refuse nor honours expired tokens. It keeps no reading, which would outlast the core's correcting it.
type Clock struct{ backend Backend }

func NewClock(backend Backend) *Clock { return &Clock{backend: backend} }

func (c *Clock) Now() object.Millis { return c.backend.Wall() }

func (c *Clock) newID() object.OpID { return object.NewOpID(c.Now(), rand.Uint64(), rand.Uint64()) }
