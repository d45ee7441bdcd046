package transport

import (
	"encoding/binary"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// Proxies that have all been removed may be started again on disks from before that. They know no
// present member, so they would go on as a second cluster. They stop if they meet one that is pki.Sponsored,
// and wait DialTime for that. So each side looks for the other:
//
//   - Members show themselves at the addresses of removed proxies (remindRemoved).
//   - A proxy that has started looks at whoever answers at its seeds' addresses (meetSponsored).

const (
	// reminders is how many members visit each removed proxy's address.
	reminders = 3
	// mostReminded bounds one member's visits in a round. Any further addresses take turns.
	mostReminded = 64
)

// remindRemoved shows this proxy's certificate at its share of the addresses. It never sends an atlas there.
func (d *dialer) remindRemoved() {
	for turn := 0; d.sleep(longPause); {
		a, _ := d.table.currentAtlas()
		share := remindedBy(a, d.self)
		for range min(len(share), mostReminded) {
			turn++
			p := share[turn%len(share)]
			d.tasks.Go(func() { d.visitRemoved(a, p) })
		}
	}
}

// remindedBy lists a member's share of the removed proxies: one for each address that no member has taken over.
func remindedBy(a *atlas.Atlas, member object.ProxyID) (share []*atlas.Proxy) {
	var up []object.ProxyID
	covered := map[string]bool{}
	for i := range a.Proxies {
		p := &a.Proxies[i]
		if p.State != atlas.Removed {
			covered[p.Addr] = true
		}
		if p.State == atlas.Up {
			up = append(up, p.ID)
		}
	}
	rank := slices.Index(up, member)
	for i := len(a.Proxies) - 1; i >= 0 && rank >= 0; i-- {
		p := &a.Proxies[i]
		if !covered[p.Addr] && (rank+i)%len(up) < reminders {
			share = append(share, p)
		}
		covered[p.Addr] = true
	}
	return share
}

// meetSponsored is acceptor.meetSponsored for a proxy that this one has dialed. It reports whether that is a sponsored one.
func (d *dialer) meetSponsored(s *session) bool {
	a, _ := d.table.currentAtlas()
	if d.newcomers != nil && pki.LineageFallsShort(a, s.ConnectionState()) {
		s.askLineage(a)
	}
	if d.newcomers == nil || !s.sponsored(a) {
		return false
	}
	id, _ := pki.Recognize(a, s.ConnectionState())
	a = d.fetcher.reportSponsored(d.newcomers, s, id)
	if s.sponsored(a) && d.handshaker.greet(s, wantAtlas) == nil {
		offer(d.newcomers, readAtlas(s, id))
	}
	return true
}

// askLineage fetches the other end's whole lineage. That may be anybody, so the request tells it nothing.
func (s *session) askLineage(a *atlas.Atlas) {
	if binary.Write(s, binary.BigEndian, hello{Kind: wantLineage}) != nil {
		return
	}
	unproved := s.socket.unproved
	s.socket.unproved = false            // ReadLineage has its own bounds
	s.lineage, _ = pki.ReadLineage(s, a) // without one, it stays a stranger
	s.socket.unproved = unproved
}

// sponsored reports whether the other end has proved that it joined, though an atlas lacks it.
func (s *session) sponsored(a *atlas.Atlas) bool {
	return pki.Sponsored(a, s.ConnectionState()) || s.lineage.Proves(a, s.ConnectionState())
}

// reportSponsored tells the core of a sponsored proxy, and returns the atlas that members have then had time to bring.
func (f *atlasFetcher) reportSponsored(to Newcomers, s *session, id object.ProxyID) *atlas.Atlas {
	self := s.ConnectionState().PeerCertificates[0]
	to.Meet(self.Subject.CommonName, self.RawSubjectPublicKeyInfo)
	return f.awaitProxy(id, membersFirst)
}

func offer(to Newcomers, atlases []Envelope) {
	for _, envelope := range atlases {
		to.OfferAtlas(envelope.Message.(*atlas.Atlas))
	}
}
