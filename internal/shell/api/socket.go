package api

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/halden-market/fletch/internal/shell/rawio"
)

// socket can wait for input without a buffer, beneath TLS, and pays for its traffic.
type socket struct {
	net.Conn
	account
	first [1]byte
	held  bool
	// swallowed counts the bytes that were read since TLS last gave any out, or ended its handshake.
	swallowed int
	secured   bool // TLS reads it
	// outbox is set for a stream, whose writes never wait.
	outbox *rawio.Outbox
}

// longestRead keeps the cost of one read within a burst of the throttle.
const longestRead = 64 << 10

// mostSwallowed is the longest record of TLS, and a few short ones. Left alone, TLS would collect
// 256 KiB of a handshake message for anybody, at any time, and keep the buffer.
const mostSwallowed = 20 << 10

var errSwallowed = errors.New("too much has come that is no request")

func (s *socket) await() error {
	n, err := s.Conn.Read(s.first[:])
	s.held = n == 1
	return err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.secured {
		if s.swallowed >= mostSwallowed {
			return 0, errSwallowed
		}
		p = p[:min(len(p), mostSwallowed-s.swallowed)]
	}
	if s.held && len(p) > 0 {
		p[0], s.held = s.first[0], false
		s.swallowed++
		return 1, nil
	}
	s.rest()
	n, err := s.Conn.Read(p[:min(len(p), longestRead)])
	s.swallowed += n
	if err != nil {
		return n, err
	}
	s.steps, s.estimated = 0, 0
	return n, s.spend(syscallCost + time.Duration(n)*byteInCost)
}

// Write never waits for the throttle, since the answer has been made already.
func (s *socket) Write(p []byte) (int, error) {
	s.credit -= syscallCost + time.Duration(len(p))*byteOutCost
	if s.outbox != nil {
		return s.outbox.Write(p)
	}
	s.rest()
	defer s.work()
	return s.Conn.Write(p)
}

// payForHandshakes makes a handshake wait for the throttle and the door just before its
// cryptography. If it paid sooner, a client could pay for many over time and then
// complete them all at once.
func payForHandshakes(config *tls.Config, d *door, timeout time.Duration) {
	next := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := hello.Conn.(*socket)
		if err := s.spend(handshakeCost - syscallCost); err != nil {
			return nil, err
		}
		s.rest()
		if v, _ := d.pass(handshakeClaim, timeout); v.Refused {
			return nil, errors.New(doorFull)
		}
		// It gave up its turn at the door, and the cryptography must not run beside that of others.
		if err := s.spend(syscallCost); err != nil {
			return nil, err
		}
		if next == nil {
			return nil, nil
		}
		return next(hello)
	}
}
