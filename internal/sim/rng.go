package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// rng is a seeded source of choices.
type rng struct{ *rand.Rand }

// The parts of a simulation draw from separate streams, so that a change in the
// core's traffic leaves a seed's plan as it was.
const (
	clusterStream = iota
	planStream
	clientStream
	faultStream
	alarmStream
	memoryStream
	squeezeStream
	processorStream
	watcherStream
	watchPlanStream
	userStream
	userPlanStream
	followUpStream
	followUpPlanStream
	saleStream
	backupStream
	backupPlanStream
	farVoterStream
	upgradeStream
	upgradePlanStream
	lowPlanStream
	thresholdStream
	clockPlanStream
	callerPlanStream
	freezePlanStream
	needPlanStream
	feedStream
	linkPlanStream
	guestPlanStream
	guestStream
)

func newRng(seed, stream uint64) rng {
	return rng{rand.New(rand.NewPCG(seed*0x9e3779b97f4a7c15, stream))}
}

func (d rng) chance(p float64) bool { return p > 0 && d.Float64() < p }

func (d rng) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

// scale draws every order of magnitude in a range equally often.
func (d rng) scale(least, most time.Duration) time.Duration {
	span := math.Ilogb(float64(most / least))
	low := least << d.IntN(span+1)
	return d.between(low, min(2*low, most))
}

func (d rng) count(least, most int) int { return least + d.IntN(most-least+1) }

func pick[T any](d rng, from ...T) T { return from[d.IntN(len(from))] }
