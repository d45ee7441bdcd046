package users

import (
	"sync"

	"github.com/halden-market/fletch/internal/core/object"
)

// cache remembers verified tokens by their hashes. When it is full it forgets some at random,
// which unlike forgetting the oldest still works when a few too many users take turns.
//
// Invariant: free and the weights of the entries add up to its size in bytes.
type cache struct {
	mu      sync.Mutex
	free    int
	entries map[Hash]*Identity
}

// weight is about the memory that an entry takes.
func weight(identity *Identity) int {
	const fixed, perClaim = 336, 48
	bytes := fixed + 2*len(identity.User.Subject)
	for _, claim := range identity.User.Claims {
		bytes += perClaim + len(claim.Name) + len(claim.Value)
	}
	return bytes
}

func (c *cache) get(hash Hash) *Identity {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[hash]
}

func (c *cache) put(hash Hash, identity *Identity, now object.Millis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(hash)
	c.free -= weight(identity)
	// Looking at a few entries for each new one keeps the expired from piling up.
	const sample = 4
	seen := 0
	for other, entry := range c.entries {
		if c.free < 0 || entry.Token.Expires <= now {
			c.remove(other)
		}
		seen++
		if c.free >= 0 && seen >= sample {
			break
		}
	}
	c.entries[hash] = identity
}

func (c *cache) remove(hash Hash) {
	if entry := c.entries[hash]; entry != nil {
		c.free += weight(entry)
		delete(c.entries, hash)
	}
}

func (c *cache) size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.entries)
}
