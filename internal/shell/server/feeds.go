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

func (b backend) AwaitWitness(shelf object.ShelfID, timeout time.Duration) bool {
	witnessed, _ := askWithin(b.loop, maxRequests, timeout, func(done func(bool)) { b.core.AwaitWitness(shelf, done) })
	return witnessed
}

func (b backend) LastVersion(key object.Key, timeout time.Duration) (_ object.Version, known bool) {
	type answer struct {
		version object.Version
		known   bool
	}
	last, _ := askWithin(b.loop, maxRequests, timeout, func(done func(answer)) {
		b.core.LastVersion(key, timeout, func(version object.Version, known bool) { done(answer{version, known}) })
	})
	return last.version, last.known
}
