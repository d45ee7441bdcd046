package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// tunnel is a connection to one peer inside a session with another, which copies its bytes. It is the detour
// of snapshots and questions. Its ends shake hands as they would over TCP, so the proxy between can read nothing.
type tunnel struct{ *session }

func (t tunnel) Close() error {
	t.end()
	return nil
}

// SyscallConn has nothing to give. Only links need it, and no link goes through a tunnel.
func (tunnel) SyscallConn() (syscall.RawConn, error) { return nil, nil }

// reach is dial for a session that is not to be a link. While the peer has a detour, it goes that way if it can.
func (d *dialer) reach(p *peer) (*session, error) {
	d.mu.Lock()
	via, around := p.detour.via, !p.healthy() && p.detour.open(d.now())
	d.mu.Unlock()
	if around {
		if s, err := d.dialThrough(via, p); err == nil {
			return s, nil
		}
	}
	return d.dial(p)
}

func (d *dialer) dialThrough(via, p *peer) (*session, error) {
	outer, err := d.dial(via)
	if err != nil {
		return nil, err
	}
	if err = d.handshaker.greet(outer, wantTunnel); err == nil {
		err = binary.Write(outer, binary.BigEndian, uint32(p.id))
	}
	if err != nil {
		outer.end()
		return nil, err
	}
	return d.verify(tunnel{outer}, p, "the end of a tunnel through "+via.name)
}

// serveTunnel connects a member to the peer port of another, and to nothing else, until either hangs up.
func (ac *acceptor) serveTunnel(s *session, a *atlas.Atlas) {
	var id uint32
	if ac.handshaker.say(s, sayWelcome, a) != nil || binary.Read(s, binary.BigEndian, &id) != nil {
		return
	}
	target := a.Proxy(object.ProxyID(id))
	if target == nil || target.State == atlas.Removed {
		return
	}
	far, err := ac.table.addresses.connect(target.Addr)
	if err != nil {
		return
	}
	_ = s.SetDeadline(time.Time{})
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = far.Close()
		_ = s.socket.Close()
	}
	ac.tasks.Go(func() { carry(s, far) })
	defer context.AfterFunc(ac.ctx, func() { _ = far.Close() })()
	carry(far, s)
}
