package admit

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether a client has closed its end, even if input from before that is unread.
func hasHungUp(c net.Conn) (has bool) {
	system, is := c.(syscall.Conn)
	if !is {
		return false
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			has = ready > 0
		})
	}
	return has
}
