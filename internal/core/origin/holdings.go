package origin

import (
	"math/bits"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// smallHolding is the bytes of about fifty receipts. Nobody is refused for holding so little.
	smallHolding = 8 << 10
	// Those who hold least are spared, up to one part in sparedPart of all that is held. The
	// others stop, so memory that is 70% full does not reach the 85% at which everybody suffers.
	sparedPart = 8
	// periodsOfLife is how many periods a receipt's life is divided into.
	periodsOfLife = 4
)

// holdings estimates how much memory each user's writes through this proxy still take in a
// replica. Limits for each account add up, so a crowd within its limits can fill any memory.
// When that is short, those who hold most are the first to be refused.
//
// Invariant: byClass[c] is the sum of the holdings that have c binary digits.
type holdings struct {
	// periods has the bytes that each user added in each, newest first. The oldest is
	// dropped once all its receipts have expired.
	periods [periodsOfLife + 1]map[object.Caller]int
	since   time.Duration // when the newest began
	byClass [bits.UintSize]int
}

func classOfHolding(bytes int) int { return bits.Len(uint(bytes)) }

func (h *holdings) of(user object.Caller) (bytes int) {
	for _, period := range h.periods {
		bytes += period[user]
	}
	return bytes
}

func (h *holdings) add(user object.Caller, bytes int) {
	if h.periods[0] == nil {
		h.periods[0] = map[object.Caller]int{}
	}
	h.reclassify(h.of(user), bytes)
	h.periods[0][user] += bytes
}

func (h *holdings) reclassify(held, change int) {
	h.byClass[classOfHolding(held)] -= held
	h.byClass[classOfHolding(held+change)] += held + change
}

// tick forgets what has expired. Life is that of a receipt.
func (h *holdings) tick(life, now time.Duration) {
	if now-h.since < life/periodsOfLife {
		return
	}
	for user, bytes := range h.periods[periodsOfLife] {
		h.reclassify(h.of(user), -bytes)
	}
	copy(h.periods[1:], h.periods[:])
	h.periods[0] = nil
	h.since = now
}

// amongLargest reports whether a user is one of those who hold most.
func (h *holdings) amongLargest(user object.Caller) bool {
	held := h.of(user)
	var upToHers, all int
	for class, bytes := range h.byClass {
		all += bytes
		if class <= classOfHolding(held) {
			upToHers = all
		}
	}
	return held > smallHolding && upToHers > all/sparedPart
}
