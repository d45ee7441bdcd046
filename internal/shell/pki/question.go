package pki

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// askNextAfter is how long a keeper may be silent before the next is asked as well.
	askNextAfter = time.Second
	askTimeout   = 10 * time.Second
)

// Cluster is what a Keeper and a Renewer need of their proxy.
type Cluster interface {
	Atlas() *atlas.Atlas
	// Now is the cluster's time, in which one wrong clock is outvoted.
	Now() time.Time
	// Report returns once the atlas has taken the report in.
	Report(*atlas.KeyReport) error
	// Ask brings a question to another proxy's Keeper.Answer. Both ends prove their pinned keys.
	Ask(ctx context.Context, keeper object.ProxyID, question []byte) ([]byte, error)
}

// question is what a proxy asks of a keeper: a certificate for some hosts, or the key itself.
type question struct {
	Authority atlas.Version
	Hosts     []string
	WantsKey  bool
}

type answer struct {
	Certificate Certificate
	Key         Authority
	Error       string
}

var errKeyLost = errors.New("no proxy has the certificate authority's key any more: replace the authority with fletch authority rotate")

// askKeepers returns the first good answer from an authority's keepers other than self.
func askKeepers(ctx context.Context, cluster Cluster, a *atlas.Atlas, self object.ProxyID, q question) (answer, error) {
	type reply struct {
		answer
		err error
	}
	keepers := inOrderOfAsking(a, a.Authority(q.Authority), self)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, last := make(chan reply, len(keepers)), errKeyLost
	for asked, failed := 0, 0; failed < len(keepers); {
		if asked < len(keepers) {
			keeper := a.Proxy(keepers[asked])
			asked++
			go func() {
				got, err := askKeeper(ctx, cluster, keeper, q)
				replies <- reply{got, err}
			}()
		}
		select {
		case <-ctx.Done():
			return answer{}, ctx.Err()
		case <-time.After(askNextAfter):
		case r := <-replies:
			if r.err == nil {
				return r.answer, nil
			}
			last = r.err
			failed++
		}
	}
	return answer{}, last
}

// inOrderOfAsking puts the keepers that are up first, and otherwise spreads the work.
func inOrderOfAsking(a *atlas.Atlas, ca *atlas.Authority, self object.ProxyID) []object.ProxyID {
	keepers := slices.DeleteFunc(ca.Keeping(a.Roster(), atlas.Leaving), func(id object.ProxyID) bool { return id == self })
	rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	slices.SortStableFunc(keepers, func(x, y object.ProxyID) int { return cmp.Compare(a.Proxy(x).State, a.Proxy(y).State) })
	return keepers
}

func askKeeper(ctx context.Context, cluster Cluster, keeper *atlas.Proxy, q question) (got answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	text, err := json.Marshal(q)
	if err == nil {
		text, err = cluster.Ask(ctx, keeper.ID, text)
	}
	if err == nil {
		err = json.Unmarshal(text, &got)
	}
	if err == nil && got.Error != "" {
		err = errors.New(got.Error)
	}
	if err != nil {
		return answer{}, fmt.Errorf("asking the keeper %s: %w", keeper.Name, err)
	}
	return got, nil
}
