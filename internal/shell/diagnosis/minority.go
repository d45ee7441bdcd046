package diagnosis

import (
	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

// inMinority reports whether the proxies that answer are not most of the roll, and so may do nothing.
func (s *Survey) inMinority() bool {
	return s.atlas.Electorate().NeedsMost() && !s.atlas.Electorate().Most(func(p *atlas.Proxy) bool {
		answered, asked := s.Answered(p.ID)
		return answered || !asked
	})
}

func (s *Survey) explainMinority() client.Outage {
	return client.Outage{
		Problem: "The proxies that answer are not most of the cluster, so they serve nothing and remove nobody. Silent: " + s.nameProxies(s.silent()) + ".",
		Advice: "Ask one of those for `fletch status` at its own URL: they may be serving. Start enough of them with their disks, or mend the network, which loses nothing. " +
			"Only if they are gone for good, stop the rest and found a new cluster, with a new authority and new tokens, from the objects that survive. That MAY LOSE objects and writes. " +
			"`fletch salvage --help` has the steps.",
	}
}
