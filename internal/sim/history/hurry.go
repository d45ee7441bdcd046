package history

import "math/bits"

// hurry holds the search's short cuts among unknown outcomes. They decide which
// orders it tries and when, and never whether an order passes.
//
// The search leaves out guesses that are like ones that failed, or that fail a
// rehearsal. And since a few dead ends in a row mostly follow from one bad guess
// some way back, it then restarts from further back with its guesses shuffled a
// little, as SAT solvers do.
type hurry struct {
	// rounds is how often the search may yet run out of choices while it leaves
	// guesses out. At 0 it takes no short cuts.
	rounds int
	// skipped says that a guess was left out, so running out of choices proves nothing.
	skipped bool
	// deadEnds counts since the last restart, and restarts since the last advance.
	deadEnds, restarts int
	salt               uint64 // 0 unless it is restarting
	// best has, for each guess of the order that got furthest, the versions at which it
	// was made. After going far back, the search makes those guesses again.
	best map[opNum]uint64
	// banned has guesses, each with the versions that it read, that a much later answer refuted.
	banned    map[uint64]bool
	rehearsed map[uint64]bool // whether a rehearsal could go on from a state
}

const (
	hurriedRounds = 8
	// A restart comes after so many dead ends and goes back so many choices. Every
	// second one waits twice as long and goes further, every fourth more so, and so on.
	restartAfter = 4
	restartDepth = 8
	// calmAfter is how many moves away from its last dead end the search stops shuffling.
	calmAfter = 500
)

func (h *hurry) hurried() bool { return h.rounds > 0 }

// stumble counts a dead end. If a restart is due, it returns how many choices to go back.
func (h *hurry) stumble() (depth int) {
	h.deadEnds++
	scale := bits.TrailingZeros(uint(h.restarts + 1))
	if !h.hurried() || h.deadEnds <= restartAfter<<scale {
		return 0
	}
	h.restarts++
	h.deadEnds = 0
	h.salt = mix(h.salt + 1)
	return restartDepth * (scale + 1)
}

func (h *hurry) advance(choices []choice) {
	h.best = map[opNum]uint64{}
	for i := range choices {
		h.best[choices[i].tried] = choices[i].triedAt
	}
	h.deadEnds = 0
	h.restarts = 0
}

// nextRound reports whether it is worth searching again, having run out of choices.
func (h *hurry) nextRound() bool {
	if !h.skipped {
		return false
	}
	h.rounds--
	h.skipped = false
	h.salt = mix(h.salt + 1)
	clear(h.rehearsed)
	clear(h.banned)
	return true
}

// rank puts first a guess that was part of the best order, and last a random
// quarter of all guesses while the search is shuffling.
func (h *hurry) rank(o opNum, versions uint64) int {
	switch {
	case h.salt != 0 && mix(h.salt+uint64(o)+versions)%4 == 0:
		return 1
	case h.best[o] == versions:
		return -1
	}
	return 0
}

// rehearsalDepth varies with the restarts, because a rehearsal can be wrong.
func (h *hurry) rehearsalDepth() int { return rehearsalGuesses - int(h.salt%(rehearsalGuesses+1)) }
