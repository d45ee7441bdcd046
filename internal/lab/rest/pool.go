package rest

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/lean"
	"github.com/halden-market/fletch/internal/object"
)

// idleLimit is below the time after which a proxy closes an idle connection.
const idleLimit = 10 * time.Minute

// conn is an HTTP/1.1 connection.
type conn struct {
	net.Conn
	reader  *bufio.Reader
	request []byte
	used    time.Time
	silent  bool // it failed by running out of time
}

func (c *conn) exchange(response *fasthttp.Response) error {
	c.used = time.Now()
	err := c.SetDeadline(c.used.Add(answerWithin))
	if err == nil {
		_, err = c.Write(c.request)
	}
	if err == nil {
		err = response.Read(c.reader)
	}
	c.silent = errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout)
	return err
}

// pool has the idle connections to one proxy, the most recently used last.
type pool struct {
	client *Client
	host   string
	secure bool

	mu   sync.Mutex
	idle []*conn
}

func (c *Client) pool(url string) *pool {
	p, known := c.pools.Load(url)
	if !known {
		scheme, host, _ := strings.Cut(url, "://")
		p, _ = c.pools.LoadOrStore(url, &pool{client: c, host: host, secure: scheme == "https"})
	}
	return p.(*pool)
}

func (p *pool) get() (*conn, error) {
	for {
		c := p.pop()
		switch {
		case c == nil:
			return p.dial()
		case time.Since(c.used) < idleLimit:
			return c, nil
		}
		p.close(c)
	}
}

// getUsed shows the token on a connection, since a proxy soon closes one that has
// not. It asks for a bad key, which costs the cluster nothing.
func (p *pool) getUsed() (*conn, error) {
	c, err := p.get()
	if err != nil {
		return nil, err
	}
	c.request = appendRequest(c.request[:0], p.host, p.client.token, &object.Operation{Keys: []object.Key{"!"}})
	if err := c.exchange(new(fasthttp.Response)); err != nil {
		p.close(c)
		return nil, err
	}
	return c, nil
}

func (p *pool) pop() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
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
	p.idle = append(p.idle, c)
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
	socket, err := p.connect()
	if err != nil {
		p.client.open.Add(-1)
		return nil, err
	}
	return &conn{Conn: socket, reader: bufio.NewReaderSize(socket, 2048)}, nil
}

func (p *pool) connect() (net.Conn, error) {
	dialer := &net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}
	plain, err := dialer.Dial("tcp", p.host)
	if err != nil {
		return nil, err
	} else if plain = lean.Conn(plain); !p.secure {
		return plain, nil
	}
	config := p.client.tls.Clone()
	config.ServerName, _, _ = net.SplitHostPort(p.host)
	secure := tls.Client(plain, config)
	if err := errors.Join(secure.SetDeadline(time.Now().Add(dialer.Timeout)), secure.Handshake()); err != nil {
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
			fullest, most = p, len(p.idle)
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
		c, p.idle = p.idle[0], p.idle[1:]
	}
	return c
}
