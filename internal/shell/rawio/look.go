package rawio

import (
	"net"
	"syscall"
)

// HasHungUp reports whether the other side has closed its end, even if input from before that is unread. Only Linux tells.
func HasHungUp(c net.Conn) (has bool) {
	control(c, func(fd uintptr) { has = hasHungUp(fd) })
	return has
}

// Peek copies what has come so far, and leaves it to be read.
func Peek(c net.Conn, p []byte) (n int) {
	control(c, func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), p, syscall.MSG_PEEK) })
	return max(n, 0)
}

// control does nothing unless the connection is a socket, and open.
func control(c net.Conn, do func(fd uintptr)) {
	switch c := c.(type) {
	case *conn:
		_ = c.raw.Control(do)
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(do)
		}
	}
}
