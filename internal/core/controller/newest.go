package controller

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// inquiry asks which atlas is the newest. A leader can say so while its lease runs.
// Without one, it must first commit a version that it proposed after the question.
type inquiry struct {
	*wire.CommandRequest
	proof atlas.Version // that version; 0 until it is proposed
}

func (c *Controller) inquire(p *wire.CommandRequest) {
	if q := (inquiry{CommandRequest: p}); !c.answerInquiry(q) && len(c.inquiries) < maxCommands {
		c.inquiries = append(c.inquiries, q)
	}
}

// answerInquiry reports whether it could.
func (c *Controller) answerInquiry(q inquiry) bool {
	current := c.machine.Atlas
	if !c.group.Leased() && (q.proof == 0 || current.Version < q.proof) {
		return false
	}
	if q.Since < current.Version {
		c.env.Send(q.ReplyTo.Proxy, current)
	}
	c.env.Send(q.ReplyTo.Proxy, &wire.CommandResponse{RequestID: q.ReplyTo.RequestID, Atlas: current.Version})
	return true
}

// proveInquiries makes sure of a next version, if an inquiry needs one.
func (p *plan) proveInquiries() {
	for i := range p.inquiries {
		if q := &p.inquiries[i]; q.proof == 0 {
			q.proof = p.next.Version
			p.amended = true
		}
	}
}
