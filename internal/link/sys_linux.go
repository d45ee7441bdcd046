package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls here never block, so they are made behind the scheduler's back.
// Telling it would wake its monitor thread, which costs more than they do.

func sysRead(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func sysWrite(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
