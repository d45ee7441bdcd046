package server

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

const (
	// lookAgainAfter notices that a certificate has come due.
	lookAgainAfter = time.Minute
	// After a failure the pause doubles from the first of these to the second.
	shortestPause = 100 * time.Millisecond
	longestPause  = 5 * time.Second
	// complainAfter keeps the failures that are usual while an atlas spreads out of the log.
	complainAfter = 10 * time.Second
	reportTimeout = 5 * time.Second
)

// trust is a proxy's part in the certificate authority: its trust file, its certificates,
// and the keys if it is a keeper. Each has a goroutine, so that none waits for another.
type trust struct {
	cluster  pkiCluster
	dir      string
	log      *slog.Logger
	identity *pki.Identity
	keeper   *pki.Keeper
	renewer  *pki.Renewer
	removed  bool // the proxy is no longer in the cluster

	seen    atlas.Version // the last change of the authorities; only the core's goroutine uses it
	wakes   []chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newTrust(s *server, identity *pki.Identity) (*trust, error) {
	hosts, err := s.config.certifiedHosts()
	if err != nil {
		return nil, err
	}
	t := &trust{cluster: pkiCluster{s}, dir: s.config.Dir, log: s.config.Log, identity: identity, seen: s.folder.atlas.Changed.Authorities}
	if t.keeper, err = pki.NewKeeper(identity.ID(), t.dir, t.cluster, t.log); err != nil {
		return nil, explainDisk(t.dir, err)
	}
	t.renewer = pki.NewRenewer(identity, t.keeper, hosts)
	return t, nil
}

func (t *trust) start() {
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(context.Background())
	t.spawn(ctx, "write "+pki.TrustFileName, func(context.Context) error { return pki.PublishTrust(t.dir, t.cluster.Atlas()) })
	t.spawn(ctx, "get a certificate", t.renewer.Renew)
	t.spawn(ctx, "do a keeper's work", t.keeper.Tend)
}

func (t *trust) spawn(ctx context.Context, what string, work func(context.Context) error) {
	wake := make(chan struct{}, 1)
	t.wakes = append(t.wakes, wake)
	t.running.Go(func() { t.repeat(ctx, wake, what, work) })
}

// repeat does some work at once, when it is woken, soon after a failure, and now and then.
func (t *trust) repeat(ctx context.Context, wake <-chan struct{}, what string, work func(context.Context) error) {
	var failing time.Duration // the pauses since the last success or complaint
	for backoff := shortestPause; ; {
		pause := lookAgainAfter
		if err := work(ctx); err == nil {
			backoff = shortestPause
			failing = 0
		} else {
			pause = backoff
			backoff = min(2*backoff, longestPause)
			failing += pause
			if failing > complainAfter {
				t.log.Warn("cannot "+what, "error", err)
				failing = -lookAgainAfter
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-wake:
			backoff = shortestPause
		case <-time.After(pause):
		}
	}
}

// setAtlas never blocks.
func (t *trust) setAtlas(a *atlas.Atlas) {
	t.identity.SetAtlas(a)
	if a.Changed.Authorities == t.seen {
		return
	}
	t.seen = a.Changed.Authorities
	for _, wake := range t.wakes {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// stop leaves no key on the disk of a proxy that knows that it has been removed.
func (t *trust) stop() {
	t.cancel()
	t.running.Wait()
	if !t.removed {
		return
	}
	if err := pki.EraseKeys(t.dir); err != nil {
		t.log.Error("cannot erase the certificate authority's key", "error", err)
	}
}

// pkiCluster implements pki.Cluster.
type pkiCluster struct{ *server }

func (c pkiCluster) Now() time.Time { return time.UnixMilli(int64(c.Stats().Wall)) }

func (c pkiCluster) Report(r *atlas.KeyReport) error {
	if result := c.Command(atlas.Command{Authority: &atlas.AuthorityChange{Report: r}}, reportTimeout); result.Status != object.Succeeded {
		return errors.New(result.Detail)
	}
	return nil
}

func (c pkiCluster) Ask(ctx context.Context, keeper object.ProxyID, question []byte) ([]byte, error) {
	return c.links.Ask(ctx, keeper, question)
}
