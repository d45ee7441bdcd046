package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const year = 365 * 24 * time.Hour

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// authorities has the keys of all that bootstrap has made, by certificate.
var authorities sync.Map

func bootstrap() (*atlas.Atlas, *Identity) {
	key, ca := must(NewKey()), must(NewAuthority())
	authorities.Store(string(ca.Certificate), ca)
	a := atlas.Bootstrap(atlas.JoinRequest{Name: "a-1", Region: "a", PublicKey: key.Public()}, atlas.DefaultSettings(), ca.Certificate)
	return a, certified(key, a)
}

func admitted(a *atlas.Atlas, name string) (*atlas.Atlas, *Identity) {
	key := must(NewKey())
	a = a.Edit()
	_ = a.Do(atlas.Command{Join: &atlas.JoinRequest{Name: name, Region: "a", PublicKey: key.Public()}})
	return a, certified(key, a)
}

func certified(key *Key, a *atlas.Atlas) *Identity {
	identity := must(NewIdentity(key, a))
	ca, _ := authorities.Load(string(a.Authorities[0].Certificate))
	must(0, identity.Accept(must(ca.(Authority).Certify(a.Proxy(identity.id), []string{"127.0.0.1", "shop.example"}, time.Now()))))
	return identity
}

// shake returns the server's view of a handshake, and the client's error.
func shake(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer func() { _ = listener.Close() }()
	seen := make(chan tls.ConnectionState)
	go func() {
		conn := must(listener.Accept()).(*tls.Conn)
		_ = conn.Handshake()
		_ = conn.Close()
		seen <- conn.ConnectionState()
	}()
	tcp := must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _ = tcp.Close() })
	err := tls.Client(tcp, client).Handshake()
	return <-seen, err
}

func TestKeyIsKeptPrivatelyAndDamageIsReported(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	path := filepath.Join(dir, KeyFile)
	if !bytes.Equal(must(LoadKey(dir)).Public(), must(LoadKey(dir)).Public()) {
		t.Error("the key changed")
	}
	if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key's mode is %v", mode)
	}
	_ = os.Truncate(path, 100)
	if _, err := LoadKey(dir); err == nil {
		t.Error("a damaged key was accepted, or silently replaced")
	}
}

func TestRecognizeWhateverTheClocksSay(t *testing.T) {
	first, self := bootstrap()
	second, wiped := admitted(first, "a-2")
	third, member := admitted(second, "a-2")
	_, newcomer := admitted(third, "a-3")
	_, forged := admitted(second, "a-2")
	elsewhere, foreigner := bootstrap()
	for range 4 {
		elsewhere, foreigner = admitted(elsewhere, "b")
	}
	for name, c := range map[string]struct {
		who       *Identity
		id        object.ProxyID
		standing  Standing
		certified bool
	}{
		"a member":                       {member, 3, Member, true},
		"an earlier life":                {wiped, 2, Removed, true},
		"a later joiner":                 {newcomer, 4, Newcomer, true},
		"a member's ID, another key":     {forged, 0, Stranger, true},
		"another cluster's new proxy":    {foreigner, 5, Newcomer, false},
		"a member without a certificate": {must(NewIdentity(member.key, third)), 3, Member, false},
	} {
		for _, jump := range []time.Duration{0, year, -year, -50 * year} {
			client, server := c.who.PeerConfig(), self.PeerConfig()
			client.Time = func() time.Time { return time.Now().Add(jump) }
			server.Time = func() time.Time { return time.Now().Add(-jump) }
			state, err := shake(t, client, server)
			if id, standing := Recognize(third, state); err != nil || Certified(third, state) != c.certified || id != c.id || standing != c.standing {
				t.Errorf("%s, clock off by %v: proxy %d with standing %d (%v)", name, jump, id, standing, err)
			}
		}
	}
}

func clientOf(trustFile []byte, host string, now time.Time) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trustFile)
	return &tls.Config{RootCAs: roots, ServerName: host, Time: func() time.Time { return now }}
}

func TestClientsVerifyTheAPI(t *testing.T) {
	a, self := bootstrap()
	other, _ := bootstrap()
	now, server := time.Now(), self.APIConfig()
	for host, good := range map[string]bool{"127.0.0.1": true, "shop.example": true, "bank.example": false} {
		if _, err := shake(t, clientOf(TrustFile(a), host, now), server); (err == nil) != good {
			t.Errorf("as %s: %v", host, err)
		}
	}
	if _, err := shake(t, clientOf(TrustFile(other), "shop.example", now), server); err == nil {
		t.Error("another cluster's client accepted the certificate")
	}
	if bytes.Contains(TrustFile(a), []byte(pemKey)) {
		t.Error("the authority's key is handed to clients")
	}
	if _, err := shake(t, clientOf(TrustFile(a), "shop.example", now.Add(certificateLife+time.Minute)), server); err == nil {
		t.Error("the certificate never expires")
	}
}

func TestTokens(t *testing.T) {
	a, _ := bootstrap()
	secret, token := NewToken("shop", atlas.ScopeRead|atlas.ScopeJoin, []string{"cart/"}, 1000)
	a.Tokens = append(a.Tokens, token)
	if got, err := Authenticate(a, secret, 999); err != nil || got.Name != "shop" || got.Scopes != atlas.ScopeRead {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Authenticate(a, secret, 1000); !errors.Is(err, ErrExpiredToken) {
		t.Errorf("once expired: %v", err)
	}
	for _, guess := range []string{"", secret[:len(secret)-1], string(token.Hash)} {
		if _, err := Authenticate(a, guess, 0); !errors.Is(err, ErrUnknownToken) {
			t.Errorf("guess %q: %v", guess, err)
		}
	}
	if bytes.Contains(wire.Append(nil, a), []byte(secret)) {
		t.Error("the secret is in the atlas")
	}
}
