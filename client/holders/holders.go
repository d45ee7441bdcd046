// Package holders guesses which proxy holds a key, from what answers have said of it and of
// keys like it. Any proxy serves any key, so a wrong guess costs one hop and nothing else.
//
// Most reads are of keys that the client has not used lately, so remembering keys would not do.
// But objects that are used together end up together, and are usually named alike. So a key
// is also guessed by its folders, such as event/7/ for event/7/block/3@osaka, as long as their
// keys have agreed.
package holders

import (
	"strings"
	"sync"
)

const (
	// generation is half of the most keys and folders that are remembered.
	generation = 1 << 15
	// agreements is how many keys in a row must agree before a folder that was wrong is believed again.
	agreements = 3
)

// Cache is safe for concurrent use, and its zero value is ready. When it is full, it forgets
// what has not been used since it last was.
type Cache struct {
	mu           sync.Mutex
	young, older map[name]guess
}

// name is a key or a folder. The same folder in another region is another.
type name struct {
	path, region string
	folder       bool
}

type guess struct {
	holder string
	doubt  int // the agreements that a folder still needs
}

// Guess returns the likely holder of a key, or "" for none.
func (c *Cache) Guess(key string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.guess(nameOf(key))
}

// Learn takes the holder that an answer about a key has named, or "" if it named none.
func (c *Cache) Learn(key, holder string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := nameOf(key)
	if known, found := c.get(n); found && known.holder == holder {
		return // an exception says nothing new of its folders
	}
	for folder, ok := n.parent(); ok; folder, ok = folder.parent() {
		switch known, found := c.get(folder); {
		case !found:
			c.set(folder, guess{holder: holder})
		case known.holder != holder:
			c.set(folder, guess{holder, agreements})
		case known.doubt > 0:
			c.set(folder, guess{holder, known.doubt - 1})
		}
	}
	if c.guess(n) != holder {
		c.set(n, guess{holder: holder})
	}
}

func nameOf(key string) name {
	path, region, _ := strings.Cut(key, "@")
	return name{path: path, region: region}
}

func (n name) parent() (folder name, ok bool) {
	end := strings.LastIndexByte(n.path, '/')
	return name{n.path[:max(end, 0)], n.region, true}, end >= 0
}

// guess goes by the key itself, or else by the innermost folder that is not in doubt.
func (c *Cache) guess(n name) string {
	for ok := true; ok; n, ok = n.parent() {
		if known, found := c.get(n); found && known.doubt == 0 {
			return known.holder
		}
	}
	return ""
}

func (c *Cache) get(n name) (known guess, found bool) {
	if known, found = c.young[n]; found {
		return known, true
	}
	if known, found = c.older[n]; found {
		c.set(n, known)
	}
	return known, found
}

func (c *Cache) set(n name, g guess) {
	if c.young == nil || len(c.young) >= generation {
		c.older = c.young
		c.young = map[name]guess{}
	}
	c.young[n] = g
}
