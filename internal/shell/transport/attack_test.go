package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// forge makes an identity for a fresh key under any ID, signed by an authority.
func forge(authority pki.Authority, id object.ProxyID) *pki.Identity {
	key := must(pki.NewKey())
	a := &atlas.Atlas{Authorities: []atlas.Authority{{Certificate: authority.Certificate}}, Proxies: make([]atlas.Proxy, id)}
	a.Proxies[id-1] = atlas.Proxy{ID: id, PublicKey: key.Public()}
	return certified(authority, key, a)
}

// intrude says hello and sends bytes without waiting for leave. It returns all
// that the victim said before it hung up.
func intrude(t *testing.T, victim *node, config *tls.Config, h hello, payload []byte) []byte {
	t.Helper()
	conn, err := tls.Dial("tcp", victim.addr, config)
	if err != nil {
		return nil
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	_, _ = conn.Write(append(must(binary.Append(nil, binary.BigEndian, h)), payload...))
	said, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the victim never hung up")
	}
	return said
}

func messageFrom(from object.ProxyID) []byte {
	var o outbox
	o.message(from, 1, &replica.Message{Index: 666})
	return o.buf
}

func TestOnlyMembersCanSpeakOrListen(t *testing.T) {
	c := planCluster(t, "a", "a", "a")
	c.edit(func(a *atlas.Atlas) { a.Proxies[2].State = atlas.Removed })
	victim := c.node(1)
	victim.answer = func(*atlas.Atlas, object.ProxyID, []byte) []byte { return []byte("a secret") }
	c.start(victim, c.atlas)
	old := must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	stolen := must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()
	stolen.Certificates = []tls.Certificate{{
		Certificate: stolen.Certificates[0].Certificate,
		PrivateKey:  forge(c.authority, 2).PeerConfig().Certificates[0].PrivateKey,
	}}
	for name, config := range map[string]*tls.Config{
		"no certificate":                  {InsecureSkipVerify: true, NextProtos: []string{pki.PeerProtocol}},
		"another cluster's proxy":         forge(must(pki.NewAuthority()), 2).PeerConfig(),
		"a removed proxy":                 must(pki.NewIdentity(c.node(3).key, c.atlas)).PeerConfig(),
		"a member's ID and a stolen CA":   forge(c.authority, 2).PeerConfig(),
		"a future ID and a stolen CA":     forge(c.authority, 4).PeerConfig(),
		"a future ID and another CA":      forge(must(pki.NewAuthority()), 4).PeerConfig(),
		"a member's certificate, not key": stolen,
		"TLS 1.2":                         old,
	} {
		for _, want := range []helloKind{wantLink, wantBulk, wantAtlas, wantAnswer} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				said := intrude(t, victim, config, hello{format.Newest, format.Newest, want, 1 << 40, 1}, messageFrom(2))
				var answer hello
				if n, _ := binary.Decode(said, binary.BigEndian, &answer); answer.Kind == sayWelcome || len(said) > n {
					t.Errorf("the victim answered %+v and said %d bytes", answer, len(said))
				}
				if victim.Stats().Received > 0 {
					t.Error("a message was delivered")
				}
			})
		}
	}
}

// This is the control for the test above: the same steps work for a member.
func TestMemberIsHeardUntilItTalksNonsense(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim, member := c.node(1), c.node(2)
	c.start(victim, c.atlas)
	config := must(pki.NewIdentity(member.key, c.atlas)).PeerConfig()
	intrude(t, victim, config, hello{format.Newest, format.Newest, wantLink, 0, 1}, append(messageFrom(2), bytes.Repeat([]byte{0xff}, 64)...))
	if !victim.has(member, 666) {
		t.Error("the member's message was not delivered")
	}
}

func TestImpostorAtAMembersAddressHearsNothing(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim, member := c.node(1), c.node(2)
	c.start(victim, c.atlas)
	victim.tell(member, 1)
	conn := tls.Server(must(member.listener.Accept()), forge(c.authority, 2).PeerConfig())
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if heard, err := io.ReadAll(conn); len(heard) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the impostor heard %d bytes (%v)", len(heard), err)
	}
}

func TestStalledHandshakesCannotLockThePort(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b")
	victim, member := c.node(1), c.node(2)
	c.edit(func(a *atlas.Atlas) { a.Proxies[1].Addr = "127.0.0.1:1" }) // so the member must get in
	c.start(victim, c.atlas)
	var stalled []net.Conn
	for range maxHandshakes + 100 {
		conn := must(net.Dial("tcp", victim.addr))
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write([]byte{22, 3, 1})
		stalled = append(stalled, conn)
	}
	c.start(member, c.atlas)
	c.reach(member, victim, 1)
	if waiting := victim.acceptor.limiter.Count(); waiting > maxHandshakes {
		t.Errorf("%d handshakes are under way", waiting)
	}
	for _, conn := range stalled {
		_ = conn.SetDeadline(time.Now().Add(timeout))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a stalled handshake was never ended")
		}
	}
}

type remote struct {
	net.Conn
	ip     net.IP
	closed bool
}

func (r *remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: r.ip} }
func (r *remote) Close() error         { r.closed = true; return nil }

func TestFullLimiterEvictsTheGreediestHost(t *testing.T) {
	b := admit.Handshakes{Places: maxHandshakes}
	honest, first := &remote{ip: net.IPv4(192, 0, 2, 1)}, &remote{ip: net.IPv4(192, 0, 2, 2)}
	b.Enter(honest)
	b.Enter(first)
	for range maxHandshakes - 1 {
		b.Enter(&remote{ip: first.ip})
	}
	if honest.closed || !first.closed {
		t.Errorf("evicted: the honest host %v, the greedy one %v", honest.closed, first.closed)
	}
}

func TestAFloodFromManyAddressesEvictsNeitherAMemberNorANewcomer(t *testing.T) {
	ipv4 := func(i int) net.IP { return net.IPv4(10, 0, byte(i>>8), byte(i)) }
	for name, c := range map[string]struct {
		address     func(i int) net.IP
		onlyMembers bool
	}{
		"of one IPv6 network": {address: func(i int) net.IP { return net.IP{0: 0x20, 14: byte(i >> 8), 15: byte(i)} }},
		"that come again":     {address: func(i int) net.IP { return ipv4(i % 200) }},
		"that are ever new":   {address: ipv4, onlyMembers: true},
	} {
		b := admit.Handshakes{Places: 64}
		member, newcomer := &remote{ip: net.IPv4(192, 0, 2, 1)}, &remote{ip: net.IPv4(192, 0, 2, 2)}
		b.Favour(member)
		for i := range 2000 {
			if i == 1000 {
				b.Enter(member)
				b.Enter(newcomer)
			}
			b.Enter(&remote{ip: c.address(i)})
		}
		if member.closed || newcomer.closed && !c.onlyMembers {
			t.Errorf("evicted by addresses %s: the member %v, the newcomer %v", name, member.closed, newcomer.closed)
		}
	}
}

func TestAFloodFromAMembersAddressEvictsNobodyElse(t *testing.T) {
	b := admit.Handshakes{Places: 64}
	member, newcomer := &remote{ip: net.IPv4(192, 0, 2, 1)}, &remote{ip: net.IPv4(192, 0, 2, 2)}
	b.Favour(member)
	b.Enter(newcomer)
	for range 1000 {
		b.Enter(&remote{ip: member.ip})
	}
	if newcomer.closed {
		t.Error("the newcomer was evicted")
	}
}

func TestBothEndsOfALinkKnowAMembersAddress(t *testing.T) {
	c := planCluster(t, "a", "b")
	dialed, dialer := c.node(1), c.node(2)
	c.edit(func(a *atlas.Atlas) { a.Proxies[1].Addr = "127.0.0.1:1" })
	c.start(dialed, c.atlas)
	c.start(dialer, c.atlas)
	c.reach(dialer, dialed, 1)
	for i, b := range []*admit.Handshakes{dialed.acceptor.limiter, dialer.acceptor.limiter} {
		if !b.Favours(netip.MustParsePrefix("127.0.0.1/32")) {
			t.Errorf("proxy %d does not", i+1)
		}
	}
}

func TestAStrangersLargeCertificateIsNotKept(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim := c.node(1)
	c.start(victim, c.atlas)
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{}}, 8500)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	conn := must(tls.Dial("tcp", victim.addr, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{pki.JoinProtocol},
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
	}))
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
		t.Errorf("the handshake was not refused, and the connection ended with %v", err)
	}
}

func TestAFloodFromEverNewAddressesDoesNotSingleOutAJoinerThatTriesAgain(t *testing.T) {
	b, ip := admit.Handshakes{Places: 64}, net.IPv4(192, 0, 2, 1)
	flood := func(from, to int) {
		for i := from; i < to; i++ {
			b.Enter(&remote{ip: net.IPv4(10, 0, 0, byte(i))})
		}
	}
	flood(0, 100)
	b.Enter(&remote{ip: ip})()
	again := &remote{ip: ip}
	b.Enter(again)
	if flood(100, 160); again.closed {
		t.Error("it was evicted before its turn")
	}
}

func TestAFloodFromAMembersNetworkDoesNotEvictIt(t *testing.T) {
	for _, known := range []bool{true, false} {
		b, member := admit.Handshakes{Places: 64}, &remote{ip: net.ParseIP("2001:db8::1")}
		if known {
			b.Favour(member)
		}
		b.Enter(member)
		for i := range 1000 {
			stranger := net.ParseIP("2001:db8::100")
			if known { // and so safe from many addresses too
				stranger[15] = byte(i)
			}
			b.Enter(&remote{ip: stranger})
		}
		if member.closed {
			t.Errorf("the member was evicted; its address was known: %v", known)
		}
	}
}

// Until it has proved something, a joiner looks like any of such a flood. So no rule can keep it for longer than they all are kept.
func TestAFloodFromEverNewAddressesEvictsNoJoinerUntilEveryPlaceHasALaterOne(t *testing.T) {
	const places = 64
	for before := range 2 * places {
		b, joiner := admit.Handshakes{Places: places}, &remote{ip: net.IPv4(192, 0, 2, 1)}
		for i := range before + places - 1 {
			if i == before {
				b.Enter(joiner)
			}
			b.Enter(&remote{ip: net.IPv4(10, 0, 0, byte(i))})
		}
		if joiner.closed {
			t.Fatalf("a joiner that came after %d others was evicted", before)
		}
	}
}
