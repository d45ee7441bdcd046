package fitness

import "time"

const (
	// The gap between rounds grows from nothing at easyStrain to longestGap at fullStrain.
	easyStrain, fullStrain = 0.5, 0.8
	longestGap             = 24 * time.Millisecond
	// usefulCores is how many processors a proxy's operations can keep busy: one for the core, and one for the sockets and the log.
	usefulCores = 2
)

// pacer spaces out the rounds of a proxy that is short of processor time. More requests then share each packet, each sync
// and each wake-up, and find their code in the processor's cache. A proxy with time to spare spends it on answering sooner.
//
// Its signal is the strain: the share of its cores that the proxy uses, and the share of its time that it waits for one.
// A longer gap lowers the strain, but the whole gap by less than it takes to undo itself, so this settles.
// journal/pacing-by-load.md has what it costs and saves.
type pacer struct {
	strain float64
	before time.Duration // the time that counted as strain, up to the last window's end
}

// endWindow takes the totals so far. It averages over a few windows, so that a garbage collection alone opens no gap.
func (p *pacer) endWindow(length, ran, queued time.Duration, cores int) {
	total := ran/time.Duration(min(max(cores, 1), usefulCores)) + queued
	p.strain += (min(float64(max(total-p.before, 0))/float64(length), 1) - p.strain) / 2
	p.before = total
}

// gap grows with the square of the strain's excess. The first milliseconds save most, and the last are only for a proxy that would otherwise refuse work.
func (p *pacer) gap() time.Duration {
	excess := min(max(p.strain-easyStrain, 0)/(fullStrain-easyStrain), 1)
	return time.Duration(float64(longestGap) * excess * excess)
}
