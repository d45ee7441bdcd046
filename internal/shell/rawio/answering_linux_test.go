package rawio

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnAnswerLetsTheNextRequestsAcknowledgementWait(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	plain, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	c := AnsweringConn(plain).(*conn)
	if _, err := c.Write([]byte("an answer")); err != nil {
		t.Fatal(err)
	}
	_ = c.raw.Control(func(fd uintptr) {
		if quick, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK); quick != 0 || err != nil {
			t.Errorf("TCP_QUICKACK is %d (%v)", quick, err)
		}
	})
}
