package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/wire"
)

// inquiries ask which atlas is the newest. A leader can say so while its lease runs. Without
// a lease, it must first commit a version that it proposed after the question came.
type inquiries struct {
	env     *env.Env
	machine *Machine
	leased  func() bool
	waiting []inquiry
}

type inquiry struct {
	*wire.CommandRequest
	proof atlas.Version // the version that must commit; 0 until it is proposed
}

func (in *inquiries) add(m *wire.CommandRequest) {
	q := inquiry{CommandRequest: m}
	answered := in.answer(q)
	if !answered && len(in.waiting) < maxWaiting {
		in.waiting = append(in.waiting, q)
	}
}

func (in *inquiries) tick() { in.waiting = slices.DeleteFunc(in.waiting, in.answer) }

func (in *inquiries) answer(q inquiry) (answered bool) {
	current := in.machine.Atlas
	if !in.leased() && (q.proof == 0 || current.Version < q.proof) {
		return false
	}
	if q.Since < current.Version {
		in.env.Send(q.ReplyTo.Proxy, current.Since(q.Since))
	}
	in.env.Send(q.ReplyTo.Proxy, &wire.CommandResponse{RequestID: q.ReplyTo.RequestID, Atlas: current.Version})
	return true
}

// prove makes sure that the plan is proposed, if an inquiry needs a proof.
func (in *inquiries) prove(p *plan) {
	for i := range in.waiting {
		if q := &in.waiting[i]; q.proof == 0 {
			q.proof = p.next.Version
			p.amended = true
		}
	}
}
