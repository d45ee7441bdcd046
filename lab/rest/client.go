// Package rest makes Fletch a load.System, through its public HTTP API.
//
// It is not the product's client, for two reasons: the lab must see and time
// every single attempt, and it must cost little, because it shares machines with
// the proxies. An attempt is one write and one read on a standing connection.
package rest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/workload"
)

// answerWithin is a little more than the API's default timeout.
const answerWithin = 11 * time.Second

// Client sends operations to any proxy of one cluster, named by its URL.
type Client struct {
	// Tokens, which is set before the first attempt, has the tokens of the operations that have a User.
	Tokens Tokens
	// Direct, if set before the first attempt, asks proxies to name holders.
	Direct bool
	// HTTP2, likewise, has shoppers share connections, as they would behind a balancer. The lab's own work does not.
	HTTP2 bool

	token string
	tls   *tls.Config
	limit int64
	open  atomic.Int64
	pools sync.Map // by URL
	clock clusterClock

	garbled atomic.Pointer[string]
}

// New makes a client that keeps about limit connections open at most.
func New(token string, trust *tls.Config, limit int) *Client {
	return &Client{token: token, tls: trust, limit: int64(limit)}
}

// Attempt implements load.System.
func (c *Client) Attempt(url string, op *workload.Op) load.Reply {
	return c.AttemptUntil(context.Background(), url, op, false, func(time.Duration) {})
}

// AttemptUntil implements load.Interruptible. HTTP/1.1 has no way to take a request
// back, so that costs the connection.
func (c *Client) AttemptUntil(ctx context.Context, url string, op *workload.Op, overdue bool, sending func(queued time.Duration)) load.Reply {
	p := c.pool(url)
	if c.HTTP2 && op.Kind != workload.Create && op.Kind != workload.Audit && op.Kind != workload.FollowUp {
		return c.attemptOnTrunk(ctx, p, op, sending)
	}
	line := &p.usual
	switch {
	case overdue:
		line = &p.overdue
	case op.Class.Scope == workload.OnSale:
		line = &p.sales
	}
	conn, err := p.get(ctx, line)
	if err != nil {
		return failure(object.Unavailable, err)
	}
	sending(conn.queued)
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	conn.request = c.write(conn.request[:0], p.host, op)
	if err := conn.exchange(ctx, response); err != nil {
		p.broke(conn)
		return failure(object.TimedOut, err)
	}
	sent := conn.used
	p.put(conn, response.ConnectionClose() || ctx.Err() != nil)
	return c.read(p.host, op, sent, response)
}

func (c *Client) attemptOnTrunk(ctx context.Context, p *pool, op *workload.Op, sending func(queued time.Duration)) load.Reply {
	asked := time.Now()
	t, err := p.reserveStream(ctx)
	if err != nil {
		return failure(object.Unavailable, err)
	}
	var scratch [1024]byte
	sent := time.Now()
	sending(sent.Sub(asked))
	s, err := t.exchange(ctx, c.write(scratch[:0], p.host, op))
	if errors.Is(err, errNotTaken) {
		return failure(object.Unavailable, err)
	} else if err != nil {
		return failure(object.TimedOut, err)
	}
	defer s.release()
	return c.read(p.host, op, sent, &s.response)
}

func (c *Client) write(request []byte, host string, op *workload.Op) []byte {
	if op.Kind == workload.FollowUp {
		request = appendInquiry(request, host, c.tokenOf(op), op.AsSent(&op.Operation))
	} else {
		request = appendRequest(request, host, c.tokenOf(op), op.AsSent(&op.Operation))
	}
	if c.Direct {
		request = addHeader(request, "Fletch-Direct: 1\r\n")
	}
	return c.clock.date(request)
}

func (c *Client) read(host string, op *workload.Op, sent time.Time, response *fasthttp.Response) load.Reply {
	parse := parseReply
	if op.Kind == workload.FollowUp {
		parse = parseOutcome
	} else if response.StatusCode() == fasthttp.StatusOK {
		c.clock.learn(response.Header.Peek("Fletch-Time"), sent)
	}
	reply, err := parse(&op.Operation, response)
	if err == nil {
		err = op.Complete(&reply.Outcome)
	}
	if err != nil {
		text := fmt.Sprintf("%s answered %s with %d %.300q: %v", host, op.Keys[0], response.StatusCode(), response.Body(), err)
		c.garbled.CompareAndSwap(nil, &text)
		return failure(object.TimedOut, err)
	}
	reply.Holder = string(response.Header.Peek("Fletch-Holder"))
	return reply
}

func (c *Client) tokenOf(op *workload.Op) string {
	if op.User == nil {
		return c.token
	}
	return c.Tokens[op.User.Subject]
}

func failure(status object.Status, err error) load.Reply {
	return load.Reply{Outcome: object.Outcome{Status: status, Detail: err.Error()}}
}

// Garbled reports the first answer that was not as the API promises, if any.
func (c *Client) Garbled() error {
	if text := c.garbled.Load(); text != nil {
		return errors.New(*text)
	}
	return nil
}

// Warm makes sure of n connections to a proxy, each of which has been used.
func (c *Client) Warm(url string, n int) error {
	p := c.pool(url)
	if c.HTTP2 {
		return p.warmTrunks(n)
	}
	conns := make([]*conn, n)
	var all errgroup.Group
	p.mu.Lock()
	p.dials = maxDials + n/standingPerDial
	all.SetLimit(p.dials)
	p.mu.Unlock()
	for i := range conns {
		all.Go(func() (err error) {
			conns[i], err = p.getUsed()
			return err
		})
	}
	err := all.Wait()
	for _, conn := range conns {
		if conn != nil {
			p.put(conn, false)
		}
	}
	return err
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.pools.Range(func(_, p any) bool {
		p.(*pool).drain()
		p.(*pool).trunks.close()
		return true
	})
}
