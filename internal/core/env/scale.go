package env

// Scale lets the simulator lower the thresholds of load, so that a few hundred operations take
// the paths that need thousands a second in production. There it is nil.
//
// A rate, or the size of a batch or a queue, is written as a constant with production's value, and
// read through Of. It may decide speed and refusals, but never an answer: the core must keep its
// promises whichever of them are lowered, to as little as 2. Times, and limits that clients are
// promised, are not scaled.
type Scale func(threshold int) int

// Of is the value to use for a threshold.
func (s Scale) Of(threshold int) int {
	if s == nil {
		return threshold
	}
	return s(threshold)
}
