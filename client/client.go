// Package client is the Go client of Fletch.
//
// A Client gives every write an operation ID and repeats it under that ID, at
// other proxies if need be, until it has a final answer or its time is up. A
// write therefore takes effect at most once. Its failure is an *Error with one
// of three outcomes, and is Refused only if no attempt can still take effect.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/halden-market/fletch/client/holders"
)

// Config is what a Client starts from. Only URLs, and Token or TokenSource, are required.
type Config struct {
	// URLs are proxies in order of preference: the nearest first, then others of
	// its region, then some of the next region.
	URLs  []string
	Token string
	// TokenSource gets a fresh token, such as a user's JWT. It is called when the client has
	// none, and when a proxy refuses the one that it has. The request is then sent again.
	TokenSource func(context.Context) (string, error)
	// TLS is for https URLs. Nil trusts the system's authorities.
	TLS *tls.Config
	// CAFile has the authorities to trust, in place of TLS's. It is read again every second,
	// so a rotation needs no restart. Connections that it no longer trusts are closed.
	CAFile string
	// Transport replaces the client's own, and TLS and CAFile with it.
	Transport http.RoundTripper
	// Timeout bounds an operation, retries included, whose context has no
	// deadline. The default is 30 s.
	Timeout time.Duration
	// HedgeAfter is the silence after which the next proxy is tried as well. The
	// default is 1 s.
	HedgeAfter time.Duration
	// Direct sends each request first to the proxy that probably holds its first key, which
	// saves a hop. URLs must then have all proxies of the region, as they name themselves: the
	// client goes to no others.
	//
	// It cut the proxies' CPU for an operation from 418 to 346 µs in the simulator, and by about a
	// tenth on real processes, but added no capacity. It is off because a client with few requests
	// never learns the holders. Turn it on in a service that makes many. See
	// journal/fewer-packets.md, whose figures are from when reads went by a lease (bug 8).
	Direct bool
	// Operator lets new connections go before a crowd's at a full proxy, if Token has the scope admin or monitor.
	// It is for commands and dashboards, which need few. An eavesdropper can tell them from others.
	Operator bool
}

// Client talks to a cluster. It is safe for concurrent use.
type Client struct {
	proxies    *roster
	tokens     *tokens
	throttle   *throttle
	http       *http.Client
	timeout    time.Duration
	hedgeAfter time.Duration
	holders    *holders.Cache // nil unless Config.Direct is set
	epoch      *epoch
	reckoning  *reckoning
}

// New makes a client. It opens no connection yet.
func New(config Config) (*Client, error) {
	proxies, err := baseURLs(config.URLs)
	if err != nil {
		return nil, err
	}
	if config.Transport == nil {
		if config.Operator {
			config.TLS = withPass(config.TLS, config.Token)
		}
		transport := newTransport(config.TLS)
		if config.CAFile != "" {
			if err := followTrustFile(transport, config.CAFile, time.Second); err != nil {
				return nil, err
			}
		}
		config.Transport = transport
	}
	if config.Timeout <= 0 {
		config.Timeout = 30 * time.Second
	}
	if config.HedgeAfter <= 0 {
		config.HedgeAfter = time.Second
	}
	var cache *holders.Cache
	if config.Direct {
		cache = &holders.Cache{}
	}
	return &Client{
		proxies:  newRoster(proxies),
		tokens:   newTokens(config),
		throttle: newThrottle(),
		http: &http.Client{
			Transport:     config.Transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		timeout:    config.Timeout,
		hedgeAfter: config.HedgeAfter,
		holders:    cache,
		epoch:      &epoch{},
		reckoning:  &reckoning{},
	}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func baseURLs(urls []string) ([]string, error) {
	if len(urls) == 0 {
		return nil, errors.New("a client needs the URL of at least one proxy")
	}
	bases := make([]string, len(urls))
	for i, raw := range urls {
		if u, err := url.Parse(raw); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("%q is not a URL like https://proxy.example.com:7101", raw)
		}
		bases[i] = strings.TrimRight(raw, "/")
	}
	return bases, nil
}
