package api

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/knownbug"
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

// knock is nil if the connection is turned away.
func knock(r *registry, address int, now time.Time) *conn {
	ours, _ := net.Pipe()
	ip := netip.AddrFrom4([4]byte{10, byte(address >> 16), byte(address >> 8), byte(address)})
	c := &conn{socket: socket{Conn: ours}, address: netip.PrefixFrom(ip, 32), opened: now}
	c.socket.closed = make(chan struct{})
	if !r.admit(c) {
		return nil
	}
	return c
}

// shutOutByFlood makes 2,000 connections a second that show no token, each from the address that is given for its number.
// After 3 s, 50 clients come from other addresses, and need half a second to show theirs. It returns how many could not.
func shutOutByFlood(t *testing.T, address func(int) int) (lost int) {
	const perSecond, firstHonest = 2000, 1 << 20
	r, now := &registry{limit: 4096, strangers: 512}, time.Now()
	var honest *conn
	for i := range 28*perSecond + 1 {
		now = now.Add(time.Second / perSecond)
		knock(r, address(i), now)
		if i >= 3*perSecond && i%(perSecond/2) == 0 {
			if honest != nil && honest.place.queued != nil {
				r.claim(honest, credential{token: &atlas.Token{Name: "shop"}})
			} else if i > 3*perSecond {
				lost++
			}
			honest = knock(r, firstHonest+i, now)
		}
		if r.addresses.total() > r.strangers {
			t.Fatalf("%d strangers have connections", r.addresses.total())
		}
	}
	return lost
}

func TestAFloodFromManyAddressesShutsNoNewcomerOut(t *testing.T) {
	for _, addresses := range []int{1, 128, 250, 1000, 2000} {
		if lost := shutOutByFlood(t, func(i int) int { return i % addresses }); lost > 0 {
			t.Errorf("a flood from %d addresses shut out %d of 50 clients", addresses, lost)
		}
	}
}

func TestAFloodFromEverNewAddressesShutsNoNewcomerOut(t *testing.T) {
	if knownbug.Fails(t, 191, `shut out \d+ of 50`) {
		return
	}
	if lost := shutOutByFlood(t, func(i int) int { return i }); lost > 0 {
		t.Errorf("the flood shut out %d of 50 clients", lost)
	}
}

func TestAnAddressIsSuspectFromAWastedConnectionUntilItShowsAToken(t *testing.T) {
	r, now := &registry{limit: 1000, strangers: 4}, time.Now()
	c := knock(r, 1, now)
	if r.close(c); r.suspects.Has(c.address) {
		t.Error("it is suspect though there was plenty of room")
	}
	knock(r, 2, now)
	knock(r, 3, now)
	if r.close(knock(r, 1, now)); !r.suspects.Has(c.address) {
		t.Error("it is not suspect")
	}
	knock(r, 1, now)
	if r.claim(knock(r, 1, now), credential{token: &atlas.Token{Name: "shop"}}); r.suspects.Has(c.address) || r.oldestSuspected() != nil {
		t.Error("it is still suspect")
	}
}
