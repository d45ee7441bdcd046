package admit

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/users"
)

// hall is a registry with no server, so that nothing happens but what a test does.
type hall struct {
	t *testing.T
	*Registry
}

func newHall(t *testing.T, limit int) *hall { return &hall{t, NewRegistry(limit, limit)} }

// stranger connects from a numbered address.
func (l *hall) stranger(address int) *Connection {
	l.t.Helper()
	ours, _ := net.Pipe()
	c := &Connection{Socket: Socket{Conn: ours, Account: Account{closed: make(chan struct{})}}}
	c.Address = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(address >> 8), byte(address)}), 32)
	if !l.Admit(c) || l.Count() > l.Limit {
		l.t.Fatalf("a connection was turned away, or %d are open", l.Count())
	}
	return c
}

func (l *hall) service(name string) *Connection {
	c := l.stranger(0)
	l.Claim(c, Credential{Token: &atlas.Token{Name: name}})
	return c
}

func (l *hall) user(name string, as Class) *Connection {
	c := l.stranger(0)
	l.Claim(c, Credential{&atlas.Token{Name: name}, new(users.Identity)})
	l.Move(c, as)
	return c
}

// crowd opens some connections for each of some accounts.
func (l *hall) crowd(accounts, each int) {
	for i := range accounts * each {
		l.user(fmt.Sprint("bot", i%accounts), Awake)
	}
}

func (l *hall) expectOpen(what string, conns ...*Connection) {
	l.t.Helper()
	if slices.ContainsFunc(conns, func(c *Connection) bool { return c.state.Load() == condemned }) {
		l.t.Errorf("%s lost a connection", what)
	}
}

func TestACrowdsConnectionsGiveWayToThoseWhoHaveFewer(t *testing.T) {
	l := newHall(t, 400)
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
	l := newHall(t, 100)
	l.crowd(200, 1)
	operator := []*Connection{l.service("admin"), l.service("admin"), l.service("admin")}
	l.crowd(200, 1)
	l.expectOpen("the operator", operator...)
}

func TestAmongOrdinaryShoppersTheLongestParkedConnectionGoes(t *testing.T) {
	l := newHall(t, 5)
	gone := l.user("gone", Asleep)
	others := []*Connection{l.user("ann", Asleep), l.user("ann", Awake), l.user("ann", Streaming), l.user("bob", Asleep)}
	l.user("eve", Awake)
	l.expectOpen("a shopper who is still there", others...)
	if gone.state.Load() != condemned {
		t.Error("the longest parked connection is open")
	}
}

func TestConnectionsWithoutATokenGiveWayByAddress(t *testing.T) {
	l := newHall(t, 80)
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

// A balancer uses each of its connections for one user after another.
func BenchmarkClaimsThroughABalancer(b *testing.B) {
	l := &hall{Registry: NewRegistry(20_000, 20_000)}
	var conns []*Connection
	var shoppers []Credential
	for i := range 10_000 {
		conns = append(conns, &Connection{})
		l.Admit(conns[i])
		for range 3 {
			shoppers = append(shoppers, Credential{&atlas.Token{Name: fmt.Sprint("user ", len(shoppers))}, new(users.Identity)})
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		l.Claim(conns[i*7919%len(conns)], shoppers[i%len(shoppers)])
	}
}
