package rest

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

const (
	// idleLimit is below the time after which a proxy closes an idle connection.
	idleLimit = 10 * time.Minute
	// dialWithin bounds each step to a new connection: its turn, TCP and TLS.
	dialWithin = 5 * time.Second
	// maxDials bounds the connections that are being made to one proxy. A handshake
	// costs as much as many requests. If every attempt that found no connection made
	// one, a generator that is a little late would spend its cores on those, read no
	// answers, and so find no connection for the next attempts either.
	maxDials = 2
	// standingPerDial is how many standing connections earn a busy proxy one dial more.
	// When it stalls, it needs new connections as fast as its operations arrive.
	standingPerDial = 128
	// silence is how long a proxy finishes nothing before those in line are taken to wait for it, and not for the generator.
	silence = 100 * time.Millisecond
	// spare is how many idle connections to a proxy overdue attempts leave to others.
	spare = 8
)

// conn is an HTTP/1.1 connection.
type conn struct {
	net.Conn
	reader  *bufio.Reader
	request []byte
	used    time.Time
	queued  time.Duration // how long its present user stood in line
	silent  bool          // it failed by running out of time
}

// exchange sends the request and reads its answer. If the context has ended by the
// time that it returns, the connection must not be used again.
func (c *conn) exchange(ctx context.Context, response *fasthttp.Response) error {
	c.used = time.Now()
	err := c.SetDeadline(c.used.Add(answerWithin))
	defer context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Now()) })()
	if err == nil {
		_, err = c.Write(c.request)
	}
	if err == nil {
		err = response.Read(c.reader)
	}
	c.silent = errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout)
	return err
}

// pool has the connections to one proxy.
type pool struct {
	client *Client
	host   string
	tls    *tls.Config // nil for plain HTTP

	trunks trunks

	mu    sync.Mutex
	idle  []*conn // the most recently used last
	dials int     // at once, in each line
	// heard is when the proxy last finished an answer or a handshake, and resumed when it last did so after a silence.
	heard, resumed time.Time
	// An attempt that hangs keeps its connection, and another must be made in its
	// place. So sales and overdue attempts have lines of their own.
	usual, sales, overdue line
}

// line is the attempts that found no idle connection. An attempt waits only while
// pool.dials others are dialing, and the only idle connections are those that it must leave to others.
type line struct {
	dialing int
	// waiting are each sent a connection that was freed, or nil for their turn to dial.
	waiting []chan *conn
}

// serve sends to the attempt that has waited longest, if there is one.
func (l *line) serve(c *conn) bool {
	if len(l.waiting) == 0 {
		return false
	}
	l.waiting[0] <- c
	l.waiting[0], l.waiting = nil, l.waiting[1:]
	return true
}

func newPool(client *Client, url string) *pool {
	scheme, host, _ := strings.Cut(url, "://")
	p := &pool{client: client, host: host, dials: maxDials}
	if scheme == "https" {
		p.tls = client.tls.Clone()
		p.tls.ServerName, _, _ = net.SplitHostPort(host)
		// The post-quantum exchange would cost a third more, just when a stall needs new connections.
		p.tls.CurvePreferences = []tls.CurveID{tls.X25519}
		// Sessions are kept by name, so the proxies of one machine would displace each other's.
		p.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return p
}

func (c *Client) pool(url string) *pool {
	p, known := c.pools.Load(url)
	if !known {
		p, _ = c.pools.LoadOrStore(url, newPool(c, url))
	}
	return p.(*pool)
}

// get returns an idle connection. Without one, it waits for one to be freed or for
// its turn to make one, whichever comes first.
func (p *pool) get(ctx context.Context, l *line) (*conn, error) {
	asked := time.Now()
	for {
		switch c, err := p.await(ctx, l); {
		case err != nil:
			return nil, err
		case c == nil:
			return p.useTurn(l, asked)
		case asked.Sub(c.used) < idleLimit:
			c.queued = p.queuedSince(asked)
			return c, nil
		default:
			p.close(c)
		}
	}
}

// await returns a connection, or nil for a turn to dial.
func (p *pool) await(ctx context.Context, l *line) (*conn, error) {
	p.mu.Lock()
	var c *conn
	if l != &p.overdue || len(p.idle) > spare {
		c = p.popLocked()
	}
	if c == nil && l.dialing >= p.dials {
		served := make(chan *conn, 1)
		l.waiting = append(l.waiting, served)
		p.mu.Unlock()
		select {
		case c := <-served:
			return c, nil
		case <-ctx.Done():
			p.leave(l, served)
			return nil, ctx.Err()
		}
	}
	defer p.mu.Unlock()
	if c == nil {
		l.dialing++
	}
	return c, nil
}

// leave takes an attempt out of a line, and passes on what it has just been sent.
func (p *pool) leave(l *line, served chan *conn) {
	p.mu.Lock()
	l.waiting = slices.DeleteFunc(l.waiting, func(other chan *conn) bool { return other == served })
	p.mu.Unlock()
	select {
	case c := <-served:
		if c == nil {
			p.passTurn(l)
		} else {
			p.put(c, false)
		}
	default:
	}
}

func (p *pool) useTurn(l *line, asked time.Time) (*conn, error) {
	defer p.passTurn(l)
	queued := p.queuedSince(asked)
	if time.Since(asked) > dialWithin {
		return nil, fmt.Errorf("%s has been too slow to take connections", p.host)
	}
	c, err := p.dial()
	if err == nil {
		c.queued = queued
		p.mu.Lock()
		p.hearLocked()
		p.mu.Unlock()
	}
	return c, err
}

func (p *pool) hearLocked() {
	now := time.Now()
	if now.Sub(p.heard) > silence {
		p.resumed = now
	}
	p.heard = now
}

// queuedSince is how long the generator has kept an attempt in line. That leaves out a wait for a
// silent proxy, since a shopper with a connection of her own would have had that too.
func (p *pool) queuedSince(asked time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(time.Since(asked), time.Since(p.resumed))
}

func (p *pool) passTurn(l *line) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !l.serve(nil) {
		l.dialing--
	}
}

// greeting shows the token on a connection, since a proxy soon closes one that has
// not. It asks for a bad key, which costs the cluster nothing.
func (p *pool) greeting(b []byte) []byte {
	return appendRequest(b, p.host, p.client.token, &object.Operation{Keys: []object.Key{"!"}})
}

func (p *pool) getUsed() (*conn, error) {
	c, err := p.get(context.Background(), &p.usual)
	if err != nil {
		return nil, err
	}
	c.request = p.greeting(c.request[:0])
	if err := c.exchange(context.Background(), new(fasthttp.Response)); err != nil {
		p.close(c)
		return nil, err
	}
	return c, nil
}

func (p *pool) pop() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.popLocked()
}

func (p *pool) popLocked() *conn {
	if len(p.idle) == 0 {
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return c
}

func (p *pool) put(c *conn, closing bool) {
	if closing {
		p.close(c)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hearLocked()
	served := p.usual.serve(c) || p.sales.serve(c) || len(p.idle) >= spare && p.overdue.serve(c)
	if !served {
		p.idle = append(p.idle, c)
	}
}

// broke closes a failed connection. If the proxy closed it, then it has closed the
// idle ones too, and each would cost an operation an attempt to find that out.
func (p *pool) broke(c *conn) {
	p.close(c)
	if !c.silent {
		p.drain()
	}
}

func (p *pool) drain() {
	for c := p.pop(); c != nil; c = p.pop() {
		p.close(c)
	}
}

func (p *pool) close(c *conn) {
	p.client.open.Add(-1)
	_ = c.Close()
}

func (p *pool) dial() (*conn, error) {
	p.client.open.Add(1)
	for p.client.open.Load() > p.client.limit && p.client.evict() {
	}
	socket, err := p.connect("http/1.1")
	if err != nil {
		p.client.open.Add(-1)
		return nil, err
	}
	return &conn{Conn: socket, reader: bufio.NewReaderSize(socket, 2048)}, nil
}

func (p *pool) connect(protocol string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialWithin, KeepAlive: -1}
	plain, err := dialer.Dial("tcp", p.host)
	if err != nil {
		return nil, err
	}
	plain = rawio.Conn(plain)
	if p.tls == nil {
		return plain, nil
	}
	config := p.tls.Clone()
	config.NextProtos = []string{protocol}
	secure := tls.Client(plain, config)
	if err := errors.Join(secure.SetDeadline(time.Now().Add(dialWithin)), secure.Handshake(), secure.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return secure, nil
}

// evict closes the oldest idle connection of the proxy that has the most, and
// reports whether there was any.
func (c *Client) evict() bool {
	var fullest *pool
	most := 0
	c.pools.Range(func(_, value any) bool {
		p := value.(*pool)
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.idle) > most {
			fullest = p
			most = len(p.idle)
		}
		return true
	})
	if fullest == nil {
		return false
	}
	if oldest := fullest.popOldest(); oldest != nil {
		fullest.close(oldest)
	}
	return true
}

func (p *pool) popOldest() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) > 0 {
		c = p.idle[0]
		p.idle = p.idle[1:]
	}
	return c
}
