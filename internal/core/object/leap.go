package object

// Unleapt is a count of moves without the leaps of recoveries, which are multiples of 2³².
// It tells whether a copy that a recovery has planned is older than one that it has not seen.
func (m Moves) Unleapt() Moves { return m & (1<<32 - 1) }
