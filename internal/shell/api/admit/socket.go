package admit

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/shell/rawio"
)

// Socket can wait for input without a buffer, beneath TLS, and pays for its traffic.
type Socket struct {
	net.Conn
	Account
	closing  atomic.Bool
	first    [1]byte
	held     bool
	received int
	// Swallowed counts the bytes that were read since TLS last gave any out, or ended its handshake.
	Swallowed int
	Secured   bool // TLS reads it
	// Patience, unless it is zero, replaces the deadline for writes: the client gets that long for each longestRead bytes.
	Patience time.Duration
	// Duplex is set if one goroutine may write while another reads. Only reading is then paid for.
	Duplex bool
	// Outbox is set for a stream, whose writes never wait.
	Outbox *rawio.Outbox
}

// longestRead keeps the cost of one read within a burst of the throttle.
const longestRead = 64 << 10

// longestArrival has room for a handshake, and a first request with the largest token.
// A stranger who sends more no longer draws on the share for new connections. Each read counts as smallPacket at least.
const longestArrival, smallPacket = 32 << 10, 512

// mostSwallowed is the longest record of TLS, and a few short ones. Left alone, TLS would collect
// 256 KiB of a handshake message for anybody, at any time, and keep the buffer.
const mostSwallowed = 20 << 10

var errSwallowed = errors.New("too much has come that is no request")

// Await returns once there is input. It holds the first byte for the next Read.
func (s *Socket) Await() error {
	if s.held {
		return nil
	}
	n, err := s.Conn.Read(s.first[:])
	s.held = n == 1
	return err
}

func (s *Socket) Read(p []byte) (int, error) {
	if s.Secured {
		if s.Swallowed >= mostSwallowed {
			return 0, errSwallowed
		}
		p = p[:min(len(p), mostSwallowed-s.Swallowed)]
	}
	if s.held && len(p) > 0 {
		p[0], s.held = s.first[0], false
		s.Swallowed++
		return 1, nil
	}
	s.Rest()
	n, err := s.Conn.Read(p[:min(len(p), longestRead)])
	s.Swallowed += n
	if err != nil {
		return n, err
	}
	s.received += max(n, smallPacket)
	if s.received > longestArrival {
		s.endArrival()
	}
	s.steps, s.estimated = 0, 0
	return n, s.Spend(SyscallCost + time.Duration(n)*byteInCost)
}

// Write never waits for the throttle, since the answer has been made already.
func (s *Socket) Write(p []byte) (int, error) {
	if s.Duplex {
		return s.writeSteadily(p)
	}
	s.Credit -= SyscallCost + time.Duration(len(p))*byteOutCost
	if s.Outbox != nil {
		return s.Outbox.Write(p)
	}
	defer s.work()
	if s.timed && s.later == nil { // the estimate of a handshake has its writes in it
		defer s.chargeForWrite(time.Now())
	}
	s.Rest()
	if s.Patience == 0 {
		return s.Conn.Write(p)
	}
	return s.writeSteadily(p)
}

func (s *Socket) writeSteadily(p []byte) (done int, err error) {
	write := func(end int, patience time.Duration) {
		var n int
		_ = s.SetWriteDeadline(time.Now().Add(patience))
		n, err = s.Conn.Write(p[done:end])
		done += n
	}
	for done < len(p) && err == nil {
		end := min(done+longestRead, len(p))
		write(end, s.Patience)
		if errors.Is(err, os.ErrDeadlineExceeded) { // Linux wakes a writer only once a third of its buffer is free, which may be a megabyte
			write(end, Leeway)
		}
	}
	return done, err
}

// longestWrite is the most that one write is taken to have worked. One that lasts longer has waited for its reader.
const longestWrite = 200 * time.Microsecond

// chargeForWrite times a stranger's write, and the passing on of its seat. Each may wake another core, which can cost more than the request.
func (s *Socket) chargeForWrite(began time.Time) {
	s.throttle.charge(min(time.Since(began), longestWrite))
}

// Close also ends a wait for the throttle. Any goroutine may call it.
func (s *Socket) Close() error {
	if s.closed != nil && !s.closing.Swap(true) {
		close(s.closed)
	}
	return s.Conn.Close()
}

// PayForHandshakes makes a handshake wait for the throttle just before its cryptography. If it paid
// sooner, a client could pay for many over time and then complete them all at once.
func PayForHandshakes(config *tls.Config) {
	next := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*Socket).Spend(HandshakeCost); err != nil {
			return nil, err
		}
		if next == nil {
			return nil, nil
		}
		return next(hello)
	}
}
