package rig

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
	"unsafe"
)

// timeAtProxy is how long after a connection's last bytes left its last ones came, to within a tick of the kernel. It is 0 only if that cannot tell.
// This program carries all links and all clients, so on a busy machine it may be late to send a request or to read its answer.
func timeAtProxy(conn net.Conn) (wait time.Duration) {
	if secure, is := conn.(*tls.Conn); is {
		conn = secure.NetConn()
	}
	var info syscall.TCPInfo
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		size := uint32(syscall.SizeofTCPInfo)
		_ = raw.Control(func(fd uintptr) {
			_, _, errno := syscall.Syscall6(syscall.SYS_GETSOCKOPT, fd, syscall.IPPROTO_TCP, syscall.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
			if errno == 0 && info.Last_data_sent >= info.Last_data_recv {
				wait = max(1, time.Duration(info.Last_data_sent-info.Last_data_recv)*time.Millisecond)
			}
		})
	}
	return wait
}
