package admit

import (
	"io"
	"net"
	"testing"
)

// Bug 890. A proxy that stalls just after a connection has woken parks it again, with nothing read.
func TestAwaitingTwiceLosesNoByte(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	go func() { _, _ = io.WriteString(client, "GET") }()
	s := &Socket{Conn: server}
	for range 2 {
		if err := s.Await(); err != nil {
			t.Fatal(err)
		}
	}
	first := make([]byte, 1)
	if _, err := s.Read(first); err != nil || first[0] != 'G' {
		t.Errorf("the request begins with %q: %v", first, err)
	}
}
