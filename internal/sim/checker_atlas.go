package sim

import (
	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// atlasCopies checks that all copies of a version of the atlas are the same, whichever deltas
// they were put together from.
type atlasCopies struct {
	digests map[atlas.Version]uint64
	scratch []byte
}

func (c *atlasCopies) check(a *atlas.Atlas) {
	if a.Version < atlas.FirstReplicated {
		return
	}
	if c.digests == nil {
		c.digests = map[atlas.Version]uint64{}
	}
	c.scratch, _ = a.MarshalMsg(c.scratch[:0])
	digest := xxhash.Sum64(c.scratch)
	if first, seen := c.digests[a.Version]; seen && first != digest {
		violate("two proxies have different atlases of version %d", a.Version)
	}
	c.digests[a.Version] = digest
}
