package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// smallSegment keeps a packet within the 1,280 bytes that every IPv6 network must carry.
	smallSegment = 1200
	// slowHandshake is longer than one takes across the world.
	slowHandshake = time.Second
)

var smallPackets = net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, smallSegment)
	})
	return errors.Join(controlErr, err)
}}

// diagnose finds out why a handshake stalls. Its context ends with that handshake.
//
// A peer that is paused takes connections and says nothing, and so does one whose large packets vanish. If that holds on all its ways,
// no detour tells them apart. But only the second shakes hands in small packets while the first handshake still waits.
func (d *dialer) diagnose(stalled context.Context, p *peer, addr string) {
	if !d.sleep(slowHandshake) || stalled.Err() != nil {
		return
	}
	tcp, err := smallPackets.DialContext(stalled, "tcp", addr)
	if err != nil {
		return
	}
	began := d.now()
	s, err := d.verify(tcp, p, addr)
	if err != nil {
		return
	}
	s.end()
	starved := d.now()-began > slowHandshake // such a peer ends its handshakes in any order
	if starved || !d.sleep(slowHandshake) || stalled.Err() != nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !p.losesLargePackets(d.now()) {
		d.log.Warn("only small packets reach a peer. Check the packet sizes (MTU) on the way", "peer", p.name)
	}
	p.onlySmall = d.now()
}

// losesLargePackets lasts from one stalled handshake to the next.
func (p *peer) losesLargePackets(now time.Duration) bool {
	return p.conn == nil && p.onlySmall != 0 && now-p.onlySmall < 2*handshakeTimeout
}

// padSuspects pads all links if those to two regions have stalled, since the fault is then probably at this end. A link that has
// carried only small packets so far would otherwise fail later, and meanwhile keep the quorum of a leader that few can reach.
func (s *sender) padSuspects(target *peer, now time.Duration) {
	stalled := func(p *peer) bool { return p.conn != nil && p.broken(now) }
	if !stalled(target) {
		return
	}
	if other := s.stalled; other == nil || !stalled(other) {
		s.stalled = target
	} else if other.region != target.region {
		for _, p := range s.table.peers {
			if p.linked() {
				s.pad(p.conn, now)
			}
		}
	}
}
