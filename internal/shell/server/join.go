package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

const (
	joinAttempt = 15 * time.Second
	// joinHedge is how long a seed may be silent before the next is asked as well.
	joinHedge = 2 * time.Second
	// joinPause is the time between rounds of seeds that have all failed.
	joinPause = 200 * time.Millisecond
)

func (c *Config) canJoin() bool { return len(c.Seeds) > 0 && c.JoinToken != "" }

// join gets an empty folder admitted.
func join(ctx context.Context, c *Config, f *folder) error {
	if !c.canJoin() {
		return fmt.Errorf("%s belongs to no cluster: join one with --join and --join-token, or create one with fletch init", c.Dir)
	}
	a, err := askToJoin(ctx, c, f.key, 0)
	if err != nil {
		return err
	}
	return f.adopt(a)
}

// askToJoin returns an atlas that has admitted a key. Outlived is as in atlas.JoinRequest.
func askToJoin(ctx context.Context, c *Config, key *pki.Key, outlived object.ProxyID) (*atlas.Atlas, error) {
	who, err := c.JoinRequest()
	if err != nil {
		return nil, err
	}
	who.PublicKey, who.Outlived = key.Public(), outlived
	// Admission removes any earlier proxy of this name, so be sure of the ports first.
	if err := probe(c.listenAddrs(who.Addr, who.URL)); err != nil {
		return nil, err
	}
	return askSeeds(ctx, c, func(ctx context.Context, seed string) (*atlas.Atlas, error) {
		return pki.Join(ctx, seed, c.JoinToken, key, who)
	})
}

func probe(addrs ...string) error {
	for _, addr := range addrs {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		_ = l.Close()
	}
	return nil
}

// askSeeds goes round the seeds until one admits or refuses the proxy. Admission
// can safely be repeated, so attempts may overlap. A seed that lacks the token's authority
// may be behind, so the others get two attempts' time to admit the proxy.
func askSeeds(ctx context.Context, c *Config, ask func(context.Context, string) (*atlas.Atlas, error)) (*atlas.Atlas, error) {
	type reply struct {
		seed  string
		atlas *atlas.Atlas
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply)
	hopeful := slices.Clone(c.Seeds) // those that have not shown another authority
	var mismatch error
	var mismatchAt time.Time // of the first
	first, complained := rand.IntN(len(c.Seeds)), time.Now()
	for turn := 1; ; turn++ {
		go func() {
			attempt, cancel := context.WithTimeout(ctx, joinAttempt)
			defer cancel()
			seed := c.Seeds[(first+turn)%len(c.Seeds)]
			a, err := ask(attempt, seed)
			select {
			case replies <- reply{seed, a, err}:
			case <-ctx.Done():
			}
		}()
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(joinHedge):
		case r := <-replies:
			if errors.Is(r.err, pki.ErrOtherAuthority) {
				mismatch, mismatchAt = r.err, cmp.Or(mismatchAt, time.Now())
				hopeful = slices.DeleteFunc(hopeful, func(seed string) bool { return seed == r.seed })
			} else if r.err == nil || errors.Is(r.err, pki.ErrRefused) {
				return r.atlas, r.err
			}
			if len(hopeful) == 0 || mismatch != nil && time.Since(mismatchAt) > 2*joinAttempt {
				return nil, mismatch
			}
			if time.Since(complained) > 5*time.Second {
				complained = time.Now()
				c.Log.Warn("still trying to join", "error", cmp.Or(mismatch, r.err), "seeds", hopeful)
			}
			time.Sleep(joinPause / time.Duration(len(c.Seeds)))
		}
	}
}
