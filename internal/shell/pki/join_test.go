package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

const today object.Millis = 1000

var newcomer = atlas.JoinRequest{Name: "b-1", Region: "b", Addr: "127.0.0.1:7000", URL: "https://127.0.0.1:7100"}

// door serves joins one at a time.
type door struct {
	addr string

	mu      sync.Mutex
	atlas   *atlas.Atlas
	agreed  *atlas.Atlas // the leader's, if that is newer
	cutOff  bool         // its atlas may lack a confirmed token
	failure error        // of the atlas's leader
	errors  []string     // as they would be logged
}

func openDoor(t *testing.T, a *atlas.Atlas, config *tls.Config) *door {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	t.Cleanup(func() { _ = listener.Close() })
	d := &door{addr: listener.Addr().String(), atlas: a}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			d.with(func() {
				if err := ServeJoin(t.Context(), conn.(*tls.Conn), d.atlas, !d.cutOff, today, d.admit); err != nil {
					d.errors = append(d.errors, err.Error())
				}
			})
			_ = conn.Close()
		}
	}()
	return d
}

func (d *door) with(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

func (d *door) admit(_ context.Context, join atlas.Command, since atlas.Version) (*atlas.Atlas, error) {
	if d.failure != nil {
		return nil, d.failure
	}
	if d.agreed != nil {
		if err := d.agreed.CheckStale(join, since); err != nil {
			return nil, err
		}
	}
	d.atlas = d.atlas.Edit()
	return d.atlas, d.atlas.Do(join)
}

func joinToken(a *atlas.Atlas, expires object.Millis) string {
	secret, token := NewJoinToken("join", Newest(a), expires)
	a.Tokens = append(a.Tokens, token)
	return secret
}

func TestJoinIsRepeatableUntilRemoval(t *testing.T) {
	a, self := bootstrap()
	secret, key := joinToken(a, today+1), must(NewKey())
	d := openDoor(t, a, self.PeerConfig())
	d.with(func() { d.failure = errors.New("no leader") })
	if _, err := Join(t.Context(), d.addr, secret, key, newcomer); err == nil || errors.Is(err, ErrRefused) {
		t.Fatalf("without a leader: %v", err)
	}
	d.with(func() { d.failure = nil })
	for range 2 {
		joined := must(Join(t.Context(), d.addr, secret, key, newcomer))
		if id := must(NewIdentity(key, joined)).ID(); id != 2 || joined.Proxy(id).URL != newcomer.URL {
			t.Fatalf("joined as %+v", joined.Proxy(id))
		}
	}
	must(Join(t.Context(), d.addr, secret, must(NewKey()), newcomer))
	if _, err := Join(t.Context(), d.addr, secret, key, newcomer); !errors.Is(err, ErrRefused) {
		t.Errorf("with the key of a removed proxy: %v", err)
	}
}

func TestASeedThatMissedARevocationAdmitsNobodyWithThatToken(t *testing.T) {
	a, self := bootstrap()
	secret := joinToken(a, 0)
	d := openDoor(t, a, self.PeerConfig())
	d.with(func() {
		d.agreed = a.Edit()
		must(0, d.agreed.Do(atlas.Command{RevokeToken: "join"}))
	})
	if _, err := Join(t.Context(), d.addr, secret, must(NewKey()), newcomer); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the join ended with %v", err)
	}
}

func TestASeedWhoseAtlasMayBeOldRefusesNoNewTokenForGood(t *testing.T) {
	a, self := bootstrap()
	newer := a.Edit()
	secret, key := joinToken(newer, 0), must(NewKey())
	d := openDoor(t, a, self.PeerConfig())
	d.with(func() { d.cutOff = true })
	if _, err := Join(t.Context(), d.addr, secret, key, newcomer); err == nil || errors.Is(err, ErrRefused) {
		t.Fatalf("while it is cut off: %v", err)
	}
	d.with(func() { d.atlas, d.cutOff = newer, false })
	must(Join(t.Context(), d.addr, secret, key, newcomer))
}

func TestBadCommandsAreRefused(t *testing.T) {
	a, self := bootstrap()
	good, expired := joinToken(a, 0), joinToken(a, today)
	admin, token := NewToken("admin", ^atlas.Scopes(0), nil, 0)
	a.Tokens = append(a.Tokens, token)
	d := openDoor(t, a, self.PeerConfig())
	for why, change := range map[string]func(*joinRequest){
		"unknown or has been revoked": func(p *joinRequest) { p.Token += "A" },
		"expired":                     func(p *joinRequest) { p.Token = expired },
		"not a join token":            func(p *joinRequest) { p.Token = admin },
		"too old":                     func(p *joinRequest) { p.Formats.Newest-- },
		"too new":                     func(p *joinRequest) { p.Formats.Oldest = format.Newest + 1 },
		"different drafts":            func(p *joinRequest) { p.Names[0] = "other" },
		"needs a name":                func(p *joinRequest) { p.Name = "" },
		"peer address":                func(p *joinRequest) { p.Addr = "nowhere" },
		"no join request":             func(p *joinRequest) { p.URL = strings.Repeat("x", maxJoinRequest) },
	} {
		if why == "different drafts" && format.Draft() == "" {
			continue // a release leaves that judgement to the newcomer
		}
		p := joinRequest{format.ThisBuild(), good, newcomer.Name, newcomer.Region, newcomer.Addr, newcomer.URL, format.SecondRelease, 0, format.ThirdRelease, format.Names()}
		change(&p)
		answer, _ := sendJoinRequest(t.Context(), d.addr, must(joinConfig(good, must(NewKey()))), p)
		d.with(func() {
			logged := strings.Join(d.errors, "\n")
			if answer.Atlas != nil || d.atlas != a || !strings.Contains(logged, why) || strings.Contains(logged, p.Token) {
				t.Errorf("want %q; the answer is %q and the log %q", why, answer.Error, logged)
			}
			d.errors = nil
		})
	}
}

func TestJoinerNeverShowsItsTokenToAnImpostor(t *testing.T) {
	a, self := bootstrap()
	secret := joinToken(a, 0)
	_, foreigner := bootstrap()
	own, genuine := foreigner.chain(), self.chain()
	for name, c := range map[string]struct {
		chain [][]byte
		final bool // a proxy that has just joined has no certificate either, and is worth asking again
	}{
		"another cluster":        {own, true},
		"a borrowed authority":   {[][]byte{own[0], genuine[1], own[2]}, false},
		"a borrowed certificate": {[][]byte{own[0], genuine[1], genuine[2]}, false},
		"no certificate":         {[][]byte{own[0], genuine[1]}, false},
	} {
		config := foreigner.PeerConfig()
		config.Certificates[0].Certificate = c.chain
		// The impostor would admit the joiner if it were shown the token.
		d := openDoor(t, a, config)
		_, err := Join(t.Context(), d.addr, secret, must(NewKey()), newcomer)
		d.with(func() {
			if err == nil || errors.Is(err, ErrRefused) != c.final || errors.Is(err, ErrOtherAuthority) != c.final || d.atlas != a {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
