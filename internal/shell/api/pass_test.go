package api

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestOnlyAnOperatorsHelloShowsAPass(t *testing.T) {
	serverTLS, clientTLS := selfSigned()
	h := start(t, Config{TLS: serverTLS})
	h.edit(func(a *atlas.Atlas) {
		a.Tokens = append(a.Tokens, atlas.Token{Name: "shop", Hash: pki.Hash("shop"), Scopes: atlas.ScopeRead})
	})
	for _, c := range []struct {
		secret          string
		operator, shows bool
	}{{adminSecret, true, true}, {adminSecret, false, false}, {"shop", true, false}} {
		door, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		operator, err := client.New(client.Config{URLs: []string{"https://" + door.Addr().String()}, Token: c.secret, TLS: clientTLS, Operator: c.operator})
		must(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = operator.Get(ctx, "a") }()
		raw, err := door.Accept()
		must(t, err)
		arrived := h.server.reception.newConn(raw, netip.Prefix{})
		must(t, arrived.Socket.Await())
		if h.server.reception.showsPass(arrived) != c.shows {
			t.Errorf("%+v: it is taken for the opposite", c)
		}
		cancel()
		must(t, errors.Join(raw.Close(), door.Close()))
	}
	operator, err := client.New(client.Config{URLs: []string{"https://" + h.addr}, Token: adminSecret, TLS: clientTLS, Operator: true})
	must(t, err)
	_, err = operator.Put(t.Context(), "a", 1)
	must(t, err)
}
