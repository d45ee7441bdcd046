package admit

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/users"
)

func TestStrangersHaveFewConnectionsAndShutNoOtherAddressOut(t *testing.T) {
	r, now := &Registry{Limit: 1000, strangers: 10}, time.Now()
	admit := func(address string) bool {
		ours, _ := net.Pipe()
		c := &Connection{Socket: Socket{Conn: ours}, Address: netip.MustParsePrefix(address), opened: now}
		c.Socket.closed = make(chan struct{})
		return r.Admit(c)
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
	if r.Count() != r.strangers {
		t.Errorf("%d connections are open", r.Count())
	}
}

// knock is nil if the connection is turned away.
func knock(r *Registry, address int, now time.Time) *Connection {
	ours, _ := net.Pipe()
	ip := netip.AddrFrom4([4]byte{10, byte(address >> 16), byte(address >> 8), byte(address)})
	c := &Connection{Socket: Socket{Conn: ours}, Address: netip.PrefixFrom(ip, 32), opened: now}
	c.Socket.closed = make(chan struct{})
	if !r.Admit(c) {
		return nil
	}
	return c
}

// shutOutByFlood makes 2,000 connections a second that show no token, each from the address that is given for its number.
// After 3 s, 50 clients come from other addresses, and need half a second to show theirs. It returns how many could not.
func shutOutByFlood(t *testing.T, address func(int) int) (lost int) {
	const perSecond, firstHonest = 2000, 1 << 20
	r, now := &Registry{Limit: 4096, strangers: 512}, time.Now()
	var honest *Connection
	for i := range 28*perSecond + 1 {
		now = now.Add(time.Second / perSecond)
		knock(r, address(i), now)
		if i >= 3*perSecond && i%(perSecond/2) == 0 {
			if honest != nil && honest.place.queued != nil {
				r.Claim(honest, Credential{Token: &atlas.Token{Name: "shop"}})
			} else if i > 3*perSecond {
				lost++
			}
			honest = knock(r, firstHonest+i, now)
		}
		if r.addresses.Total() > r.strangers {
			t.Fatalf("%d strangers have connections", r.addresses.Total())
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
	r, now := &Registry{Limit: 1000, strangers: 4}, time.Now()
	c := knock(r, 1, now)
	if r.Close(c); r.suspects.Has(c.Address) {
		t.Error("it is suspect though there was plenty of room")
	}
	knock(r, 2, now)
	knock(r, 3, now)
	if r.Close(knock(r, 1, now)); !r.suspects.Has(c.Address) {
		t.Error("it is not suspect")
	}
	knock(r, 1, now)
	if r.Claim(knock(r, 1, now), Credential{Token: &atlas.Token{Name: "shop"}}); r.suspects.Has(c.Address) || r.oldestSuspected() != nil {
		t.Error("it is still suspect")
	}
}

// lobby is a registry with no server, so that nothing happens but what a test does.
type lobby struct {
	t *testing.T
	Registry
}

func newLobby(t *testing.T, limit int) *lobby { return &lobby{t, Registry{Limit: limit}} }

// stranger connects from a numbered address.
func (l *lobby) stranger(address int) *Connection {
	l.t.Helper()
	ours, _ := net.Pipe()
	c := &Connection{Socket: Socket{Conn: ours, Account: Account{closed: make(chan struct{})}}}
	c.Address = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(address >> 8), byte(address)}), 32)
	if !l.Admit(c) || l.Count() > l.Limit {
		l.t.Fatalf("a connection was turned away, or %d are open", l.Count())
	}
	return c
}

func (l *lobby) service(name string) *Connection {
	c := l.stranger(0)
	l.Claim(c, Credential{Token: &atlas.Token{Name: name}})
	return c
}

func (l *lobby) user(name string, as Class) *Connection {
	c := l.stranger(0)
	l.Claim(c, Credential{&atlas.Token{Name: name}, new(users.Identity)})
	l.Move(c, as)
	return c
}

// crowd opens some connections for each of some accounts.
func (l *lobby) crowd(accounts, each int) {
	for i := range accounts * each {
		l.user(fmt.Sprint("bot", i%accounts), Awake)
	}
}

func (l *lobby) expectOpen(what string, conns ...*Connection) {
	l.t.Helper()
	if slices.ContainsFunc(conns, func(c *Connection) bool { return c.state.Load() == condemned }) {
		l.t.Errorf("%s lost a connection", what)
	}
}

func TestACrowdsConnectionsGiveWayToThoseWhoHaveFewer(t *testing.T) {
	l := newLobby(t, 400)
	regular := []*Connection{l.user("ann", Asleep), l.user("ann", Streaming)}
	var backend []*Connection
	for range 100 { // more than any one account has
		backend = append(backend, l.service("backend"))
	}
	l.crowd(30, 16)
	visitor := []*Connection{l.user("bob", Asleep), l.user("bob", Streaming)}
	arriving := l.stranger(1)
	l.crowd(30, 16)
	l.expectOpen("a shopper who was there", regular...)
	l.expectOpen("a shopper who came later", visitor...)
	l.expectOpen("a service", backend...)
	l.expectOpen("a client that has yet to show its token", arriving)
}

func TestAnOperatorGetsInWhenEveryAccountHasOneConnection(t *testing.T) {
	l := newLobby(t, 100)
	l.crowd(200, 1)
	operator := []*Connection{l.service("admin"), l.service("admin"), l.service("admin")}
	l.crowd(200, 1)
	l.expectOpen("the operator", operator...)
}

func TestAmongOrdinaryShoppersTheLongestParkedConnectionGoes(t *testing.T) {
	l := newLobby(t, 5)
	gone := l.user("gone", Asleep)
	others := []*Connection{l.user("ann", Asleep), l.user("ann", Awake), l.user("ann", Streaming), l.user("bob", Asleep)}
	l.user("eve", Awake)
	l.expectOpen("a shopper who is still there", others...)
	if gone.state.Load() != condemned {
		t.Error("the longest parked connection is open")
	}
}

func TestConnectionsWithoutATokenGiveWayByAddress(t *testing.T) {
	l := newLobby(t, 80)
	var shoppers []*Connection
	for i := range 30 {
		shoppers = append(shoppers, l.user(fmt.Sprint(i), Asleep), l.user(fmt.Sprint(i), Streaming))
	}
	arriving := l.stranger(0)
	for i := range 1000 {
		l.stranger(1 + i%2)
	}
	l.expectOpen("a client at another address", arriving)
	for i := range 1000 {
		l.stranger(10 + i)
	}
	browser := []*Connection{l.stranger(0), l.stranger(0)}
	for i := range 10 {
		l.stranger(2000 + i)
	}
	l.expectOpen("a browser that has just connected twice", browser...)
	l.expectOpen("a shopper", shoppers...)
}
