package api

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestStrangersHaveFewConnectionsAndShutNoOtherAddressOut(t *testing.T) {
	r, now := &registry{limit: 1000, strangers: 10}, time.Now()
	admit := func(address string) bool {
		ours, _ := net.Pipe()
		c := &conn{socket: socket{Conn: ours}, address: netip.MustParsePrefix(address), opened: now}
		c.socket.closed = make(chan struct{})
		return r.admit(c)
	}
	const crowd, other = "10.0.0.1/32", "10.0.0.2/32"
	for i := range 20 {
		if admit(crowd) != (i < r.strangers) {
			t.Fatalf("connection %d of a rush: the first ten should be left to finish, and no more let in", i)
		}
	}
	if !admit(other) {
		t.Error("another address is shut out")
	}
	now = now.Add(introduction)
	if !admit(crowd) {
		t.Error("connections that have had their time keep their places")
	}
	if r.count() != r.strangers {
		t.Errorf("%d connections are open", r.count())
	}
}
