package server

import (
	"cmp"
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/shell/erasure"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func (c *Config) eraseWithin() time.Duration { return cmp.Or(c.EraseWithin, erasure.DefaultWithin) }

func (s *server) newErasure() *erasure.Service {
	return erasure.New(erasure.Config{
		Self: s.self, Proxy: s, Logs: s.folder.store, Feeds: s.feeds.Store, Within: s.config.eraseWithin(),
		Stamp: filepath.Join(s.config.Dir, scrubbedFile), Born: filepath.Join(s.config.Dir, pki.KeyFile), Now: s.feeds.Now, Log: s.config.Log,
		Ledger: filepath.Join(s.config.Dir, erasuresFile),
	})
}

func (s *server) startErasure() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.erasure.Run(ctx) })
	s.stopErasure = func() { cancel(); running.Wait() }
}

func (b backend) Remnants() ([]node.Remnants, bool) {
	all, status := ask(b.loop, unlimited, func(done func([]node.Remnants)) { done(b.core.Remnants()) })
	return all, status == object.Succeeded
}

func (b backend) Scrub() (map[replica.GroupID]uint64, bool) {
	indexes, status := ask(b.loop, unlimited, func(done func(map[replica.GroupID]uint64)) { done(b.core.Scrub()) })
	return indexes, status == object.Succeeded
}
