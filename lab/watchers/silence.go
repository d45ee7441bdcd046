package watchers

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// drainTime is how long a watcher that has fallen behind reads on once its socket is empty. Its
// window may have been full, and the rest of the backlog is then still with the proxy.
const drainTime = time.Second

// streamConn has its watcher leave after Linger if no heartbeat has ended the stream by then, and it has
// read all that there is. A timer cannot tell that from a generator that was not running, so it asks the socket.
type streamConn struct {
	*net.TCPConn
	exit atomic.Pointer[exit] // nil unless it carries a stream

	emptyAt    time.Time // when the socket was last found empty
	readSince  bool      // something has been read since
	caughtUpAt time.Time // when it was first found empty after the watcher had fallen behind
}

func dialStream(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &streamConn{TCPConn: conn.(*net.TCPConn), emptyAt: time.Now()}, nil
}

func (c *streamConn) Read(p []byte) (int, error) {
	for {
		now, wait := time.Now(), drainTime/2
		// Only the last seconds are worth a call to the system before each read.
		if e := c.exit.Load(); e != nil && e.past(now, Linger-2*drainTime) {
			if c.keepsUp(now) && e.past(now, Linger) {
				e.leaveFor("its socket was empty")
				return 0, context.Canceled
			}
			if left := e.end.Load().Add(Linger).Sub(now); left > 0 {
				wait = min(wait, left)
			}
		} else {
			wait = drainTime
		}
		if err := c.SetReadDeadline(now.Add(wait)); err != nil {
			return 0, err
		}
		n, err := c.TCPConn.Read(p)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			c.readSince = true
			return n, err
		}
	}
}

// keepsUp reports whether the socket is empty, and the watcher has not been behind for drainTime.
func (c *streamConn) keepsUp(now time.Time) bool {
	if !c.empty() {
		return false
	}
	if c.readSince && now.Sub(c.emptyAt) > drainTime {
		c.caughtUpAt = now
	}
	c.emptyAt = now
	c.readSince = false
	return now.Sub(c.caughtUpAt) >= drainTime
}

// empty reports whether nothing waits to be read.
func (c *streamConn) empty() (empty bool) {
	raw, err := c.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		empty = errors.Is(err, syscall.EAGAIN)
	})
	return empty
}
