package api

import (
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A phone that changes networks closes nothing, and the kernel has room for hours of heartbeats.
func TestAQuietStreamEndsIfItsClientVanishes(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Write: 500 * time.Millisecond}})
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	defer func() { _ = c.Close() }()
	_, err = fmt.Fprintf(c, "GET /v1/watch?key=a HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", adminSecret)
	must(t, err)
	h.awaitWatchers("a", 1)

	raw, err := c.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if err != nil {
		t.Skip("this kernel cannot filter a socket:", err)
	}
	h.awaitWatchers("a", 0)
	if dropped := h.server.streams.dropped.Load(); dropped != 1 {
		t.Errorf("%d streams count as dropped", dropped)
	}
}
