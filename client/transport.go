package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

func newTransport(config *tls.Config) *http.Transport {
	secure := &tls.Dialer{NetDialer: &net.Dialer{Timeout: maxAttempt}, Config: config}
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		DialTLSContext:      whileWanted(secure.DialContext),
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     30 * time.Second, // a firewall may forget one, and each would then cost an attempt
		DisableCompression:  true,
	}
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// wantedKey is the key of a context that ends if its request is given up.
type wantedKey struct{}

// whileWanted ends a handshake whose request has been given up. net/http would finish it for later use, and
// a crowd that has turned to other proxies would then cost this one all their handshakes.
func whileWanted(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if wanted, has := ctx.Value(wantedKey{}).(context.Context); has {
			defer context.AfterFunc(wanted, cancel)()
		}
		return dial(ctx, network, address)
	}
}

// roundTrip makes a request, and tells whileWanted if that fails.
func (c *Client) roundTrip(req *http.Request) (resp *http.Response, err error) {
	wanted, giveUp := context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			giveUp()
		}
	}()
	return c.http.Do(req.WithContext(context.WithValue(req.Context(), wantedKey{}, wanted)))
}
