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

// heartbeatGap is the longest that a proxy may write nothing.
const heartbeatGap = time.Second

// streamConn has its watcher leave after Linger if its proxy has fallen silent, so that no heartbeat
// ends the stream. A timer cannot tell that from a generator that was not running, so it asks the socket.
type streamConn struct {
	*net.TCPConn
	exit atomic.Pointer[exit] // nil unless it carries a stream
}

func dialStream(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &streamConn{TCPConn: conn.(*net.TCPConn)}, nil
}

func (c *streamConn) Read(p []byte) (int, error) {
	for wait := heartbeatGap; ; wait = heartbeatGap / 10 {
		if err := c.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return 0, err
		}
		n, err := c.TCPConn.Read(p)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if e := c.exit.Load(); e != nil && e.past(time.Now(), Linger) && c.empty() {
			e.leave()
		}
	}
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
