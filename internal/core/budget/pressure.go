// Package budget says which writes still fit into a proxy's share of memory for data.
//
// It promises that as memory fills, the writes that would take the most are the
// first to be refused, and that a write which frees memory never is. Only writes
// are refused: reads, moves, failovers and the rebuilding of replicas go on regardless.
package budget

import "math"

// Pressure says how full a proxy's share for data is. A shelf is under the
// pressure of its fullest replica, since each must store whatever commits.
type Pressure uint8

// The pressures, by what they refuse.
const (
	None   Pressure = iota
	High            // from 70%: writes that add more than LargeGrowth
	Severe          // from 85%: new objects too, and writes that add more than smallGrowth
	Full            // from 100%: all but deletes and writes that free memory
)

const (
	// LargeGrowth is the most that a write may add under High.
	LargeGrowth = 4 << 10
	smallGrowth = 512
)

// Refusal is the detail of a write that was refused under pressure.
const Refusal = "a replica is short of memory; smaller writes may still fit, and deletes make room"

// Spare is how many more bytes may be used before there is any pressure.
func Spare(used, share int) int { return spareBelow(70, used, share) }

// SpareForSmall is how many more may be used before it is Severe.
func SpareForSmall(used, share int) int { return spareBelow(85, used, share) }

func spareBelow(percent, used, share int) int {
	if share == 0 {
		return math.MaxInt
	}
	return max(share*percent/100-used, 0)
}

// Measure is the pressure of used bytes on a share. A share of 0 has no limit.
func Measure(used, share int) Pressure {
	switch {
	case Spare(used, share) > 0:
		return None
	case SpareForSmall(used, share) > 0:
		return High
	case used < share:
		return Severe
	}
	return Full
}

// Growth is what a write would do to the memory of each replica.
type Growth struct {
	// Bytes is what its values and its receipt add, less the values that it replaces.
	Bytes            int
	Creates, Deletes bool
}

// Replace adds a write of one object. A length of 0 is an absent value.
func (g *Growth) Replace(oldLength, newLength int) {
	g.Bytes += newLength - oldLength
	g.Creates = g.Creates || oldLength == 0 && newLength > 0
	g.Deletes = g.Deletes || oldLength > 0 && newLength == 0
}

// Admits reports whether a write may run.
func (p Pressure) Admits(g Growth) bool {
	small := g.Bytes <= smallGrowth && !g.Creates
	switch p {
	case None:
		return true
	case High:
		return g.Bytes <= LargeGrowth
	case Severe:
		return small
	}
	// A write that frees less than its receipt takes does not help. A delete is let
	// in even so, since each object can be deleted only once.
	return small && (g.Deletes || g.Bytes < -smallGrowth)
}
