package server

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func (b backend) ProveFeedEnd(shelf object.ShelfID, timeout time.Duration) atlas.Version {
	proof, _ := askWithin(b.loop, maxRequests, timeout, func(done func(atlas.Version)) { b.core.ProveFeedEnd(shelf, done) })
	return proof
}
