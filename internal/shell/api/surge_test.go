package api

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

// slowToClose is a socket whose closer is held up just before the system call.
type slowToClose struct{ net.Conn }

func (slowToClose) Close() error { return nil }

func TestARequestThatTheProxyCutsShortIsNotCalledMalformed(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	client, server := net.Pipe()
	c := new(conn)
	c.Open(slowToClose{server}, netip.Prefix{}, h.server.shares)
	c.Conn = &c.Socket
	go func() {
		defer server.Close()
		_ = h.server.http1.shortHeads.ServeConn(c)
	}()
	say := func(text string) {
		_, err := io.WriteString(client, text)
		must(t, err)
	}
	say("PUT /v1/objects/a HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n")
	eventually(t, "the request began", c.HasRequest)
	h.server.conns.Admit(&c.Connection)
	h.server.conns.CloseAll()
	say("1")
	if answer, _ := io.ReadAll(client); len(answer) > 0 {
		t.Errorf("it is told %s", answer)
	}
}
