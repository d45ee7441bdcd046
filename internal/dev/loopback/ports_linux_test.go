package loopback

import (
	"net"
	"testing"
)

func TestNoOutgoingConnectionGetsAReservedPort(t *testing.T) {
	var ports Ports
	defer ports.Release()
	port, err := ports.Take()
	check(t, err)
	reserved := &net.TCPAddr{IP: net.ParseIP(Host), Port: port}
	other, err := net.Listen("tcp", Host+":0")
	check(t, err)
	defer func() { _ = other.Close() }()

	if c, err := (&net.Dialer{LocalAddr: reserved}).Dial("tcp", other.Addr().String()); err == nil {
		_ = c.Close()
		t.Fatalf("a connection was made from port %d", port)
	}
	server, err := net.ListenTCP("tcp", reserved)
	check(t, err)
	check(t, server.Close())
}
