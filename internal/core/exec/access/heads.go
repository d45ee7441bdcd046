package access

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// heads remembers which users have been counted for which objects, and starts afresh after rateMemory.
// So one user amounts to an eighth of what makes an object busy. It stays behind when an object
// leaves, since one that keeps travelling would otherwise count her at every return.
type heads struct {
	since   time.Duration
	counted map[head]struct{}
}

// head is a user and a hash of a key. A sale has a hundred thousand, which the collector should not have to search.
type head uint64

// add reports whether a use counts. A service token's, whose user is 0, always does.
func (h *heads) add(key object.Key, user object.Caller, now time.Duration) bool {
	if user == 0 {
		return true
	}
	if h.counted == nil || now-h.since >= rateMemory {
		*h = heads{now, make(map[head]struct{}, len(h.counted))}
	}
	before := len(h.counted)
	h.counted[head(xxhash.Sum64String(string(key)))<<32|head(user)] = struct{}{}
	return len(h.counted) > before
}
