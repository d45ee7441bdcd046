package loopback

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
)

// withhold keeps the kernel from giving a port to an outgoing connection, whatever range
// it takes those from. A socket that is bound but does not listen does that, and with
// SO_REUSEADDR it still lets a server listen there.
func withhold(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), "port")
	err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	if err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(Host).As4(), Port: port})
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}
