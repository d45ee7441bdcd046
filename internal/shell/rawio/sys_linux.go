package rawio

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read reads from a socket that does not block.
func Read(fd uintptr, p []byte) (int, error) { return call(unix.SYS_RECVFROM, fd, p, 0) }

// Write writes to a socket that does not block.
func Write(fd uintptr, p []byte) (int, error) { return call(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

// askWhatIsLeft lets readAndLook tell without a second system call that a socket is empty.
func askWhatIsLeft(fd uintptr) { setOption(fd, unix.TCP_INQ, 1) }

// readAndLook is Read, and also tells whether there may be more. Linux counts the end of the input as a byte.
func readAndLook(fd uintptr, p []byte) (n int, more bool, err error) {
	var left struct {
		unix.Cmsghdr
		bytes int32
	}
	buffer := unix.Iovec{Base: unsafe.SliceData(p)}
	buffer.SetLen(len(p))
	message := unix.Msghdr{Iov: &buffer, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&left))}
	message.SetControllen(int(unsafe.Sizeof(left)))
	for {
		read, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		if errno == 0 {
			return int(read), left.Type != unix.TCP_CM_INQ || left.bytes > 0, nil
		} else if errno != unix.EINTR {
			return 0, false, errno
		}
	}
}

func limitUnacknowledged(fd uintptr, limit time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}

func delayAcknowledgements(fd uintptr) { setOption(fd, unix.TCP_QUICKACK, 0) }

func setOption(fd, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

func call(trap, fd uintptr, p []byte, flags uintptr) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func hasHungUp(fd uintptr) bool {
	asked, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
	ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return errno == 0 && ready > 0
}
