package rawio

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unsentBytes is the most that the kernel takes beyond what it has sent. It would otherwise
// queue megabytes for a slow reader, which are out of date when they arrive.
const unsentBytes = 16 << 10

// Outbox writes to a socket without ever waiting, so that one goroutine can serve many. It keeps
// what the socket does not take. The caller bounds that, by writing only while it is Empty.
type Outbox struct {
	raw  syscall.RawConn
	out  transfer
	kept []byte
}

// NewOutbox takes over the writing to a TCP connection, which must have no deadline. Writes fail
// once the other side has acknowledged nothing for as long as patience.
func NewOutbox(c net.Conn, patience time.Duration) (*Outbox, error) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	o := &Outbox{raw: raw}
	o.out.try = func(fd uintptr) bool {
		if !o.out.write(fd) {
			o.out.err = nil
		}
		return true
	}
	// Without the options, a slow reader is merely further behind, and a vanished one is noticed later.
	return o, raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		limitUnacknowledged(fd, patience)
	})
}

// Empty reports whether the socket has taken all that was written.
func (o *Outbox) Empty() bool { return len(o.kept) == 0 }

// Write takes all of p, unless the connection has failed.
func (o *Outbox) Write(p []byte) (n int, err error) {
	if o.Empty() {
		if n, err = o.out.run("write", o.raw.Write, p); err != nil {
			return n, err
		}
	}
	o.kept = append(o.kept, p[n:]...)
	return len(p), nil
}

// Flush offers the socket what has been kept, and returns how much it took.
func (o *Outbox) Flush() (n int, err error) {
	n, err = o.out.run("write", o.raw.Write, o.kept)
	o.kept = o.kept[n:]
	if o.Empty() {
		o.kept = nil
	}
	return n, err
}
