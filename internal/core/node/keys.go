package node

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// An issuer's keys are fetched every fetchKeysEvery, which is how a withdrawn key is
	// noticed, and as often as fetchKeysWantedEvery while proxies see keys that they lack.
	fetchKeysEvery       = time.Minute
	fetchKeysWantedEvery = 2 * time.Second
)

// AskForKeys reports a token that an issuer may have signed with a key that the atlas lacks.
// There is no answer: if there is such a key, it arrives in a new atlas.
func (n *Node) AskForKeys(issuer string) {
	n.env.Send(n.router.Holder(0), &wire.KeysWanted{Issuer: issuer})
}

// keyFetches decides when the issuers' keys are fetched. Only the atlas's leader fetches,
// so neither the number of proxies nor that of forged tokens adds to an issuer's load.
type keyFetches struct {
	latest map[string]keyFetch // by the name of a registered issuer
}

type keyFetch struct {
	at     time.Duration // of the last
	wanted bool          // since then
}

func (k *keyFetches) want(issuer string) {
	if fetch, known := k.latest[issuer]; known {
		k.latest[issuer] = keyFetch{at: fetch.at, wanted: true}
	}
}

// due returns the issuers to fetch from now.
func (k *keyFetches) due(current *atlas.Atlas, now time.Duration) (issuers []atlas.Issuer) {
	if k.latest == nil {
		k.latest = map[string]keyFetch{}
	}
	maps.DeleteFunc(k.latest, func(name string, _ keyFetch) bool { return current.Issuer(name) == nil })
	for _, issuer := range current.Issuers {
		last, known := k.latest[issuer.Name]
		age := now - last.at
		if issuer.KeysURL != "" && (!known || age >= fetchKeysEvery || last.wanted && age >= fetchKeysWantedEvery) {
			k.latest[issuer.Name] = keyFetch{at: now}
			issuers = append(issuers, issuer)
		}
	}
	return issuers
}
