// Package rawio does a proxy's routine input and output without disturbing Go's
// scheduler, so that one thread can do all the work and sleep in between.
//
// An ordinary system call tells the scheduler that it may block. That wakes the
// runtime's monitor, and may hand the work to another thread, each of which costs
// more than the call. The calls here never block: what has to wait does so in
// Go's poller. journal/one-thread.md has the measurements.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// conn is a socket whose reads and writes are raw system calls. One goroutine may read while
// another writes.
type conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer

	readBy, writeBy lazyDeadline
	watch           Watch
}

// transfer is one direction of a conn.
type transfer struct {
	try  func(fd uintptr) (done bool) // made once, because a closure would allocate
	buf  []byte
	done int
	err  error
}

// Conn makes a TCP connection use raw system calls, and leaves any other kind as it is.
// From then on, deadlines must be set on the result.
func Conn(plain net.Conn) net.Conn {
	tcp, ok := plain.(*net.TCPConn)
	if !ok {
		return plain
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return plain
	}
	c := &conn{TCPConn: tcp, raw: raw}
	c.in.try, c.out.try = c.in.read, c.out.write
	c.readBy.setReal, c.writeBy.setReal = tcp.SetReadDeadline, tcp.SetWriteDeadline
	return c
}

// AnsweringConn is Conn for a connection on which requests come in, and answers go out.
//
// After one slow answer, Linux acknowledges the next request at once, in a packet of its own. On a small machine that
// costs a good part of the exchange. So each answer asks it again to wait a moment for the next.
func AnsweringConn(plain net.Conn) net.Conn {
	wrapped := Conn(plain)
	if c, isRaw := wrapped.(*conn); isRaw {
		c.out.try = func(fd uintptr) bool {
			defer delayAcknowledgements(fd)
			return c.out.write(fd)
		}
	}
	return wrapped
}

func (t *transfer) read(fd uintptr) bool {
	t.done, t.err = Read(fd, t.buf)
	if t.done == 0 && t.err == nil {
		t.err = io.EOF
	}
	return !errors.Is(t.err, syscall.EAGAIN)
}

func (t *transfer) write(fd uintptr) bool {
	for t.err = nil; t.err == nil && t.done < len(t.buf); {
		var n int
		n, t.err = Write(fd, t.buf[t.done:])
		t.done += n
	}
	return !errors.Is(t.err, syscall.EAGAIN)
}

func (t *transfer) run(name string, await func(func(uintptr) bool) error, p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t.buf = p
	t.done = 0
	err := await(t.try)
	t.buf = nil
	if err == nil {
		err = t.err
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		err = os.NewSyscallError(name, errno)
	}
	return t.done, err
}

func (t *transfer) runUntil(d *lazyDeadline, name string, await func(func(uintptr) bool) error, p []byte) (done int, err error) {
	for {
		n, err := t.run(name, await, p[done:])
		done += n
		if !d.extendAfter(err) {
			return done, err
		}
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if c.watch.on {
		return c.watch.read(p)
	}
	return c.in.runUntil(&c.readBy, "read", c.raw.Read, p)
}

func (c *conn) Write(p []byte) (int, error) {
	return c.out.runUntil(&c.writeBy, "write", c.raw.Write, p)
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.readBy.set(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.writeBy.set(t) }
func (c *conn) SetDeadline(t time.Time) error      { return errors.Join(c.readBy.set(t), c.writeBy.set(t)) }
