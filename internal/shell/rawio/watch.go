package rawio

import (
	"io"
	"net"
	"syscall"
)

// ErrNoInput is how a watched connection's Read says that it would have to wait. It is temporary, so TLS can go on after it.
var ErrNoInput error = syscall.EAGAIN

// Watch lets one goroutine wait for a connection's input while others read it. The one that waits then needs hardly any stack.
//
// Between Begin and End, the connection's Read never waits, and asks the kernel only if there may be something.
// Await may overlap anything. The other methods belong to whoever reads.
type Watch struct {
	conn     *conn
	on       bool
	expected bool // input, or its end, may have come since a read last emptied the socket
	try      func(fd uintptr)
}

// WatchOf returns nil unless a connection uses raw system calls.
func WatchOf(c net.Conn) *Watch {
	raw, is := c.(*conn)
	if !is {
		return nil
	}
	if raw.watch.conn == nil {
		raw.watch = Watch{conn: raw, try: raw.watch.receive}
		_ = raw.raw.Control(askWhatIsLeft) // it fails only if the connection is closed
	}
	return &raw.watch
}

func (w *Watch) Begin() { w.on = true }
func (w *Watch) End()   { w.on = false }

// Await calls notice at once, and again whenever input may have come. It returns when notice
// says so, at the connection's deadline for reads, or once that is closed.
func (w *Watch) Await(notice func(uintptr) (stop bool)) error {
	for {
		if err := w.conn.raw.Read(notice); !w.conn.readBy.extendAfter(err) {
			return err
		}
	}
}

// Expect passes on a notice from Await to the next Read.
func (w *Watch) Expect() { w.expected = true }

func (w *Watch) read(p []byte) (int, error) {
	if !w.expected || len(p) == 0 {
		return 0, ErrNoInput
	}
	in := &w.conn.in
	in.buf = p
	err := w.conn.raw.Control(w.try)
	in.buf = nil
	if err != nil {
		return 0, err
	}
	return in.done, in.err
}

// receive cannot go by a short read: the end of the input may have come with the last bytes, under the same notice.
func (w *Watch) receive(fd uintptr) {
	in := &w.conn.in
	in.done, w.expected, in.err = readAndLook(fd, in.buf)
	if in.done == 0 && in.err == nil {
		in.err, w.expected = io.EOF, true
	}
}
