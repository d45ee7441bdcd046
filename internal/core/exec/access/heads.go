package access

import (
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// heads remembers which users have been counted for which objects, and starts afresh after rateMemory.
// So one user amounts to an eighth of what makes an object busy. It stays behind when an object
// leaves, since one that keeps travelling would otherwise count her at every return.
//
// A sale has a hundred thousand such pairs. They are in a Bloom filter, which fits into a processor's
// cache as a table would not. It never counts a user twice, and overlooks about one in two hundred.
type heads struct {
	since   time.Duration
	words   []uint64 // a power of two of them; a pair sets two bits of one
	counted int
}

const leastWords, pairsPerWord = 256, 2

// add reports whether a use counts. A service token's, whose user is 0, always does.
func (h *heads) add(key object.Key, user object.Caller, now time.Duration) bool {
	if user == 0 {
		return true
	}
	if h.words == nil || now-h.since >= rateMemory {
		*h = heads{since: now, words: make([]uint64, max(leastWords, 1<<bits.Len(uint(h.counted/pairsPerWord))))}
	}
	if h.counted > pairsPerWord*len(h.words) {
		h.words = slices.Repeat(h.words, 8) // whichever copy a pair now falls into has its bits
	}
	high, low := bits.Mul64(xxhash.Sum64String(string(key))^uint64(user), 0x9e3779b97f4a7c15)
	hash := high ^ low
	word, mark := &h.words[hash&uint64(len(h.words)-1)], uint64(1)<<(hash>>58)|1<<(hash>>52%64)
	if *word&mark == mark {
		return false
	}
	*word |= mark
	h.counted++
	return true
}
