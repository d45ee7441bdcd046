package fitness

import "time"

// neverIdleFrom is the share of its time from which a process wants a processor all the time.
const neverIdleFrom = 0.9

// ration tells whether a process gets all the processor time that it asks for. It does not if it is never idle,
// and either has only one core or waits for one longer than it runs. Any work then takes its time from
// operations, on whatever thread it runs.
type ration struct {
	cores       float64       // what it got in the last window, or 0 if that was enough
	ran, queued time.Duration // up to that window's end
}

// endWindow takes the totals so far.
func (r *ration) endWindow(length, ran, queued time.Duration, cores int) {
	got, waited := float64(ran-r.ran)/float64(length), float64(queued-r.queued)/float64(length)
	*r = ration{ran: ran, queued: queued}
	if got+waited >= neverIdleFrom && (waited >= got || cores == 1) {
		r.cores = got
	}
}

// Ration is how many cores the whole process has lately had, if it wanted more. Otherwise it is 0.
func (p *Processor) Ration() float64 { return p.ration.cores }
