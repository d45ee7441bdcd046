package fitness

import "time"

const (
	// The gap between rounds grows from nothing at easyStrain to longestGap at fullStrain.
	easyStrain, fullStrain = 0.5, 0.8
	longestGap             = 24 * time.Millisecond
	// The wait for a core begins to count once a proxy wants one for this share of its time, and counts in full from neverIdleFrom.
	seldomIdleFrom = 0.7
	// usefulCores is how many processors a proxy's operations can keep busy: one for the core, and one for the sockets and the log.
	usefulCores = 2
)

// pacer spaces out the rounds of a proxy that is short of processor time. More requests then share each packet, each sync
// and each wake-up, and find their code in the processor's cache. A proxy with time to spare spends it on answering sooner.
//
// Its signal is the strain: the share of its cores that the proxy uses, and the share of its time that it waits for one.
// But one that is often idle waits only because others woke at the same moment. And on a machine that is often idle, it waits for
// a processor to wake, or for the host. No gap would cure those, so they do not count.
// A longer gap lowers the strain, but the whole gap by less than it takes to undo itself, so this settles.
// journal/pacing-by-load.md has what it costs and saves.
type pacer struct {
	strain      float64
	load        Load          // of the last window, with only the waits that count
	ran, queued time.Duration // up to the last window's end
}

// endWindow takes the totals so far, and Host.Spare. It averages over a few windows, so that a garbage collection alone opens no gap.
func (p *pacer) endWindow(length, ran, queued time.Duration, cores int, spare float64) {
	used, waited := float64(max(ran-p.ran, 0))/float64(length), float64(max(queued-p.queued, 0))/float64(length)
	if cores > usefulCores { // with fewer, a container's quota may be what it waits for
		waited *= 1 - spare
	}
	p.load = Load(100 * min(used+waited, 1))
	strain := used/float64(min(max(cores, 1), usefulCores)) + waited*ramp(used+waited, seldomIdleFrom, neverIdleFrom)
	p.strain += (min(strain, 1) - p.strain) / 2
	p.ran, p.queued = ran, queued
}

// ramp rises evenly from 0 to 1 between two values.
func ramp(value, from, to float64) float64 { return min(max(value-from, 0)/(to-from), 1) }

// gap grows with the square of the strain's excess. The first milliseconds save most, and the last are only for a proxy that would otherwise refuse work.
func (p *pacer) gap() time.Duration {
	excess := ramp(p.strain, easyStrain, fullStrain)
	return time.Duration(float64(longestGap) * excess * excess)
}
