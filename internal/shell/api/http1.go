package api

import (
	"io"
	"log/slog"
	"math"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// http1 serves the connections of HTTP/1.1. Each is with the crew while its requests are ordinary, with fasthttp's server
// for any other, and parked while it is silent.
type http1 struct {
	server                *Server
	limits                Limits
	shortHeads, longHeads fasthttp.Server
	buffers               *admit.Buffers // of longHeads
}

func newHTTP1(s *Server) *http1 {
	h := &http1{server: s, limits: s.config.Limits, buffers: admit.NewBuffers(maxLongHeads)}
	h.setUp(&h.shortHeads, headBytes)
	h.setUp(&h.longHeads, longHeadBytes)
	h.longHeads.DisableKeepalive = true
	return h
}

func (h *http1) setUp(server *fasthttp.Server, buffer int) {
	*server = fasthttp.Server{
		ReadBufferSize: buffer,
		Handler:        h.server.handle,
		ErrorHandler:   h.server.handleMalformed,
		HeaderReceived: h.limitBodyTime,
		ConnState:      h.trackState,
		Concurrency:    math.MaxInt32, // the registry is the limit; fasthttp would also count connections that it has just closed
		ReadTimeout:    h.limits.Read,
		WriteTimeout:   h.limits.Write,
		IdleTimeout:    h.limits.Park,
		// A body is read only once its token and its size have been accepted.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		// fasthttp's messages quote requests, and requests carry tokens.
		SecureErrorLogMessage: true,
		Logger:                slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
}

// limitBodyTime keeps a request's timeout while fasthttp reads the beginning of its body, before any handler runs.
func (h *http1) limitBodyTime(head *fasthttp.RequestHeader) (config fasthttp.RequestConfig) {
	if length := head.ContentLength(); length <= 0 && length != -1 {
		return config
	}
	if text := head.Peek("Fletch-Timeout"); len(text) > 0 {
		if timeout, err := time.ParseDuration(string(text)); err == nil && timeout > 0 && timeout < h.limits.Read-admit.Leeway {
			config.ReadTimeout = timeout + admit.Leeway
		}
	}
	return config
}

func (h *http1) trackState(served net.Conn, state fasthttp.ConnState) {
	switch c := served.(*conn); state {
	case fasthttp.StateIdle:
		h.server.endRequest(c)
	case fasthttp.StateActive:
		c.BeginRequest()
	}
}

// attend serves requests until the connection ends or falls silent.
func (h *http1) attend(c *conn) {
	c.parked = false
	crewed := c.isForCrew()
	if crewed {
		h.leaveToCrew(c)
	}
	if c.opensTrunk() {
		h.server.serveTrunk(c)
		return
	}
	if !crewed || !c.regular {
		crewed = false
		_ = h.shortHeads.ServeConn(c)
	}
	if c.head.state == overflowed {
		h.serveLongHead(c)
	}
	c.head = headCopy{}
	h.server.answers.Release(&c.Connection)
	c.Socket.Rest()
	if c.stream != nil {
		c.Socket.StopTiming()
		h.server.streams.start(c.stream)
		return
	}
	if c.parked && !c.Dismissed.Load() {
		if !crewed && c.isForCrew() {
			go h.attend(c) // with a small stack
		} else {
			go h.park(c)
		}
		return
	}
	if c.HasRequest() {
		h.server.conns.GiveBack(&c.Connection)
		linger(c)
	}
	h.server.conns.Close(&c.Connection)
}

func (h *http1) park(c *conn) {
	timeout := h.limits.Read
	if c.token != "" {
		timeout = h.limits.Idle
		h.server.conns.Move(&c.Connection, admit.Asleep)
	}
	deadline := time.Now().Add(timeout)
	if c.stalledAt.IsZero() && c.Socket.Swallowed > 0 {
		c.stalledAt = time.Now()
	}
	if !c.stalledAt.IsZero() {
		deadline = c.stalledAt.Add(h.limits.Read)
	}
	_ = c.SetReadDeadline(deadline)
	if c.Socket.Await() != nil {
		h.server.conns.Close(&c.Connection)
		return
	}
	if c.token != "" {
		h.server.conns.Move(&c.Connection, admit.Awake)
	}
	h.attend(c)
}

// linger lets a client that is still sending see its answer: closing a socket
// with unread input resets the connection, and may destroy what was written.
func linger(c *conn) {
	const timeout, most = 500 * time.Millisecond, 64 << 20
	_ = c.SetDeadline(time.Now().Add(timeout))
	for _, layer := range []net.Conn{c.Conn, c.Socket.Conn} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = half.CloseWrite()
		}
	}
	c.Socket.Secured = false
	_, _ = io.CopyN(io.Discard, &c.Socket, most)
	c.Socket.Rest()
}
