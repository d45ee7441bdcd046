package api

import (
	"bytes"
	"slices"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// A watch's keys, or a token with many claims, may not fit in the buffer that every busy connection
// has. A larger buffer for all would cost megabytes. So a connection keeps a copy of a request's head
// while that is incomplete, which an ordinary one never is. If it overflows, a second server, with
// a large buffer, reads it again, and serves that one request.
const (
	headBytes     = 4 << 10
	longHeadBytes = 64 << 10 // for keys whose every byte is escaped
	// maxLongHeads is how many connections may have the large buffer at once.
	maxLongHeads = 256
)

// longHeadServer is that second server. When it is full the oldest connection that has no operation
// under way makes way, because an honest request arrives at once.
type longHeadServer struct {
	http fasthttp.Server

	mu    sync.Mutex
	conns []*conn // oldest first
}

// headCopy is a connection's copy of the start of a request.
type headCopy struct {
	state headState
	bytes []byte
}

type headState uint8

const (
	copying    headState = iota // the end of this request's head has yet to come
	ordinary                    // it has come
	overflowed                  // the first server has given up, and its answer must not be sent
	replaying                   // the second is reading
)

// note takes what has just been read.
func (h *headCopy) note(p []byte) {
	if h.state != copying {
		return
	}
	if len(h.bytes)+len(p) > headBytes || bytes.Contains(p, []byte("\r\n\r\n")) {
		*h = headCopy{state: ordinary}
		return
	}
	h.bytes = append(h.bytes, p...)
}

// full reports whether the copy is all that the first server's buffer has.
func (h *headCopy) full() bool { return h.state == copying && len(h.bytes) == headBytes }

// replay reads from the copy, while the second server has yet to get all of it.
func (h *headCopy) replay(p []byte) (n int) {
	if h.state == replaying {
		n = copy(p, h.bytes)
		h.bytes = h.bytes[n:]
	}
	return n
}

// serve takes over a connection whose request has overflowed.
func (s *longHeadServer) serve(c *conn, all *admit.Registry) {
	s.enter(c, all)
	defer s.leave(c)
	c.head.state = replaying
	_ = s.http.ServeConn(c)
}

func (s *longHeadServer) enter(c *conn, all *admit.Registry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) == maxLongHeads {
		oldest := max(slices.IndexFunc(s.conns, func(c *conn) bool { return !c.Running.Load() }), 0)
		all.Close(&s.conns[oldest].Connection)
		s.conns = slices.Delete(s.conns, oldest, oldest+1)
	}
	s.conns = append(s.conns, c)
}

func (s *longHeadServer) leave(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(other *conn) bool { return other == c })
}
