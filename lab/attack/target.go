package attack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/api"
)

const elections = api.MetricElections

// Target is the cluster as an attack sees it. It is safe for concurrent use.
type Target struct {
	// Cluster and Admin are nil in Attack.Run, which has a process of its own.
	Cluster *dev.Cluster
	Admin   *client.Client // may do anything, and retries
	Proxies []Proxy        // region by region
	// Token is the attacker's own. It may read, write and call, on keys that begin with Prefix.
	Token string
	Size  int

	bundle *dev.Bundle
	tls    *tls.Config // nil for plain HTTP
	http   *http.Client
	tokens atomic.Int32

	mu     sync.Mutex
	counts map[string]int
}

// Proxy is what a client knows of one.
type Proxy struct {
	dev.Spec
	URL string
}

// Prefix begins all of the attacker's keys.
const Prefix = "attacker/"

// reach makes a Target that can send requests.
func reach(bundle *dev.Bundle, proxies []Proxy, secure bool) (t *Target, err error) {
	t = &Target{Proxies: proxies, bundle: bundle, counts: map[string]int{}}
	if secure {
		if t.tls, err = bundle.ClientTLS(); err != nil {
			return nil, err
		}
	}
	t.http = t.newHTTPClient()
	return t, nil
}

func newTarget(cluster *dev.Cluster, a Attack, o Options) (*Target, error) {
	var proxies []Proxy
	for _, p := range cluster.Processes() {
		proxies = append(proxies, Proxy{p.Spec, p.URL})
	}
	t, err := reach(cluster.Site.Bundle, proxies, a.TLS)
	if err != nil {
		return nil, err
	}
	t.Cluster = cluster
	t.Size = cmp.Or(o.Size, a.Size)
	if t.Admin, err = client.New(client.Config{URLs: []string{t.Proxies[0].URL}, Token: cluster.Token, TLS: t.tls}); err != nil {
		return nil, err
	}
	t.Token, err = t.NewToken(context.Background(), []string{"read", "write", "call"}, Prefix)
	return t, err
}

func (t *Target) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: t.tls, MaxIdleConnsPerHost: 1024, DisableCompression: true}}
}

// NewToken makes a token, and waits until every proxy knows it.
func (t *Target) NewToken(ctx context.Context, scopes []string, prefixes ...string) (string, error) {
	name := fmt.Sprintf("lab-%d", t.tokens.Add(1))
	token, err := t.Admin.CreateToken(ctx, client.TokenSpec{Name: name, Scopes: scopes, Prefixes: prefixes})
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for _, p := range t.Proxies {
		for {
			answer, err := t.Do(ctx, p, token.Secret, http.MethodGet, "/metrics", nil)
			if err != nil {
				return "", err
			}
			if answer.Status != http.StatusUnauthorized {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return token.Secret, nil
}

// Answer is what a request got.
type Answer struct {
	Status int
	Body   []byte
}

// Do makes one attempt at a request. An empty token sends none.
func (t *Target) Do(ctx context.Context, p Proxy, token, method, path string, body []byte) (Answer, error) {
	return send(ctx, t.http, token, method, p.URL+path, body)
}

// Hit is Do with the attacker's token, and counts the answer by its status.
func (t *Target) Hit(ctx context.Context, p Proxy, method, path string, body []byte) Answer {
	answer, err := t.Do(ctx, p, t.Token, method, path, body)
	t.countAnswer(ctx, answer, err)
	return answer
}

func (t *Target) countAnswer(ctx context.Context, answer Answer, err error) {
	switch {
	case err == nil:
		t.Count(strconv.Itoa(answer.Status), 1)
	case ctx.Err() == nil:
		t.Count("broken", 1)
	}
}

func send(ctx context.Context, c *http.Client, token, method, url string, body []byte) (Answer, error) {
	return sendWith(ctx, c, token, method, url, http.Header{}, body)
}

func sendWith(ctx context.Context, c *http.Client, token, method, url string, header http.Header, body []byte) (Answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	request.Header = header
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	return Answer{response.StatusCode, answer}, err
}

// Dial opens a connection, with TLS if the cluster has it, and closes it when the context ends.
func (t *Target) Dial(ctx context.Context, p Proxy) (net.Conn, error) {
	return t.dial(ctx, dialerFrom(net.IPv4(127, 0, 0, 2)), p)
}

func (t *Target) dial(ctx context.Context, from *net.Dialer, p Proxy) (net.Conn, error) {
	socket, err := from.DialContext(ctx, "tcp", net.JoinHostPort(p.Host, strconv.Itoa(p.Port)))
	if err != nil {
		return nil, err
	}
	// Thousands of full buffers would exhaust the kernel's memory for sockets, which the neighbour shares only here.
	_ = socket.(*net.TCPConn).SetWriteBuffer(32 << 10)
	var c net.Conn = &contextConn{socket, context.AfterFunc(ctx, func() { _ = socket.Close() })}
	if t.tls != nil {
		config := t.tls.Clone()
		config.ServerName = cmp.Or(config.ServerName, p.Host)
		c = tls.Client(c, config)
	}
	return c, nil
}

// dialerFrom gives a client an address of its own, as it would have in a real
// network. Only Linux has a second loopback address without being asked.
func dialerFrom(address net.IP) *net.Dialer {
	if runtime.GOOS != "linux" {
		return new(net.Dialer)
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: address}}
}

// contextConn is a socket that a context will close.
type contextConn struct {
	net.Conn
	release func() bool
}

func (c *contextConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// Swarm calls do over and over from each of some goroutines, until the context ends or one fails.
func Swarm(ctx context.Context, goroutines int, do func(ctx context.Context, goroutine int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for i := range goroutines {
		all.Go(func() error {
			for ctx.Err() == nil {
				if err := do(ctx, i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

// Count adds to what the attacker got, for the report.
func (t *Target) Count(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what] += n
}

func (t *Target) counted() map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}

// Metric adds up a metric over all its labels and all proxies.
func (t *Target) Metric(ctx context.Context, name string) (sum float64, err error) {
	for _, p := range t.Proxies {
		value, err := t.metricAt(ctx, p, name)
		if err != nil {
			return 0, err
		}
		sum += value
	}
	return sum, nil
}

func (t *Target) metricAt(ctx context.Context, p Proxy, name string) (sum float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	answer, err := t.Do(ctx, p, t.Cluster.Token, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	if answer.Status != http.StatusOK {
		return 0, fmt.Errorf("the metrics of %s: %d %s", p.Name, answer.Status, answer.Body)
	}
	for line := range strings.Lines(string(answer.Body)) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			fields := strings.Fields(line)
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum, nil
}
