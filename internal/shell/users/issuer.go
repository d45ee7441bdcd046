package users

import (
	"crypto"
	"crypto/sha256"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// issuer is one version of an issuer's record, with its keys parsed.
type issuer struct {
	atlas.Issuer
	keys []key

	mu           sync.Mutex
	askedAt      time.Time // for its keys, last
	waitingSince time.Time // for a key that it lacks
	waited       chan struct{}
}

func (i *issuer) is(record atlas.Issuer) bool { return reflect.DeepEqual(i.Issuer, record) }

// candidates are the keys that may have signed a token. An ID is only a hint: several keys may share one, and a key or a token may have none.
func (i *issuer) candidates(h header) (keys []*key) {
	for n := range i.keys {
		k := &i.keys[n]
		named := k.id == string(h.KeyID) || k.id == "" || h.KeyID == ""
		if named && slices.Contains(k.algorithms, h.Algorithm) {
			keys = append(keys, k)
		}
	}
	return keys
}

func (i *issuer) mayAsk(now time.Time) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.KeysURL == "" || now.Sub(i.askedAt) < askEvery {
		return false
	}
	i.askedAt = now
	return true
}

// wait returns a channel that is closed once await has returned. However many tokens wait, await
// runs once, and not again until keyPause later.
func (i *issuer) wait(now time.Time, await func()) <-chan struct{} {
	i.mu.Lock()
	defer i.mu.Unlock()
	if now.Sub(i.waitingSince) > keyWait+keyPause {
		done := make(chan struct{})
		i.waitingSince = now
		i.waited = done
		go func() {
			defer close(done)
			await()
		}()
	}
	return i.waited
}

func (i *issuer) identify(c *claims, k *key) *Identity {
	subject := object.Subject(i.Namespace, c.subject)
	hash := sha256.Sum256([]byte(subject))
	return &Identity{
		User: object.User{Subject: subject, Claims: slices.Concat(c.others, []object.Claim{{Name: "iss", Value: i.ID}})},
		Token: atlas.Token{
			Name: "user " + subject, Hash: hash[:], Scopes: atlas.ScopeUser, Expires: c.expires,
			Rate: i.Rate, Connections: i.Connections,
		},
		issuer: i, key: k,
	}
}

// vouchesFor reports whether the issuer is still as it was for an identity, but for its other keys and its limits.
func (i *issuer) vouchesFor(identity *Identity) bool {
	if identity.issuer == i {
		return true
	}
	used := identity.key.public.(interface{ Equal(crypto.PublicKey) bool })
	return i.Namespace == identity.issuer.Namespace && slices.Equal(i.Audiences, identity.issuer.Audiences) &&
		slices.ContainsFunc(i.keys, func(k key) bool { return used.Equal(k.public) })
}
