package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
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

func bootstrap() (*atlas.Atlas, *Identity) {
	key := must(NewKey())
	a := atlas.Bootstrap(atlas.JoinRequest{Name: "a-1", Region: "a", PublicKey: key.Public()}, atlas.DefaultSettings(), must(NewAuthority()))
	return a, must(NewIdentity(key, a))
}

func admitted(a *atlas.Atlas, name string) (*atlas.Atlas, *Identity) {
	key := must(NewKey())
	a = a.Edit()
	_ = a.Do(atlas.Command{Join: &atlas.JoinRequest{Name: name, Region: "a", PublicKey: key.Public()}})
	return a, must(NewIdentity(key, a))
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
		who      *Identity
		id       object.ProxyID
		standing Standing
	}{
		"a member":                    {member, 3, Member},
		"an earlier life":             {wiped, 2, Removed},
		"a later joiner":              {newcomer, 4, Newcomer},
		"a member's ID, another key":  {forged, 0, Stranger},
		"another cluster's new proxy": {foreigner, 0, Stranger},
	} {
		for _, jump := range []time.Duration{0, year, -year, -50 * year} {
			client, server := c.who.PeerConfig(), self.PeerConfig()
			client.Time = func() time.Time { return time.Now().Add(jump) }
			server.Time = func() time.Time { return time.Now().Add(-jump) }
			state, err := shake(t, client, server)
			if id, standing := self.Recognize(third, state); err != nil || id != c.id || standing != c.standing {
				t.Errorf("%s, clock off by %v: proxy %d with standing %d (%v)", name, jump, id, standing, err)
			}
		}
	}
}

func clientOf(a *atlas.Atlas, host string, now *time.Time) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(CertificatePEM(a.Authority)))
	return &tls.Config{RootCAs: roots, ServerName: host, Time: func() time.Time { return *now }}
}

func TestClientsVerifyTheAPI(t *testing.T) {
	a, self := bootstrap()
	other, _ := bootstrap()
	now, server := time.Now(), self.APIConfig("127.0.0.1", "shop.example")
	for host, good := range map[string]bool{"127.0.0.1": true, "shop.example": true, "bank.example": false} {
		if _, err := shake(t, clientOf(a, host, &now), server); (err == nil) != good {
			t.Errorf("as %s: %v", host, err)
		}
	}
	if _, err := shake(t, clientOf(other, "shop.example", &now), server); err == nil {
		t.Error("another cluster's client accepted the certificate")
	}
	if bytes.Contains(must(CertificatePEM(a.Authority)), []byte(pemKey)) {
		t.Error("the authority's key is handed to clients")
	}
}

func TestServingCertificateRenewsWithoutAStop(t *testing.T) {
	a, self := bootstrap()
	now, jump := time.Now(), time.Duration(0)
	r := &renewer{identity: self, hosts: []string{"shop.example"}, now: func() time.Time { return now.Add(jump) }}
	client, server := clientOf(a, "shop.example", &now), &tls.Config{GetCertificate: r.certificate}
	first := must(r.certificate(nil))
	for week := range 20 {
		now = now.Add(7 * 24 * time.Hour)
		jump = map[int]time.Duration{10: -year, 15: year}[week]
		if _, err := shake(t, client, server); err != nil {
			t.Fatalf("in week %d: %v", week, err)
		}
	}
	if _, err := shake(t, client, &tls.Config{Certificates: []tls.Certificate{*first}}); err == nil {
		t.Error("the first certificate never expired")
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
