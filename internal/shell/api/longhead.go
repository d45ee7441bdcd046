package api

import (
	"bytes"
	"slices"
	"sync"

	"github.com/valyala/fasthttp"
)

// A watch's keys are in its request's line, and 64 of them may not fit in the buffer that every
// busy connection has. A larger buffer for all would cost megabytes. So a connection keeps a copy
// of a request that looks like a watch. If that overflows, a second server, with a large buffer,
// reads it again, and serves that one request.
const (
	headBytes     = 4 << 10
	longHeadBytes = 64 << 10 // for keys whose every byte is escaped
	// maxLongHeads is how many connections may have the large buffer at once.
	maxLongHeads = 256
)

// longHeadServer is that second server. When it is full the oldest connection makes way, because
// an honest request arrives at once, and nobody has shown a token yet.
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
	copying    headState = iota // all that has come of this request may be a watch's
	ordinary                    // it is not
	overflowed                  // the first server has given up, and its answer must not be sent
	replaying                   // the second is reading
)

// note takes what has just been read.
func (h *headCopy) note(p []byte) {
	if h.state != copying {
		return
	}
	if len(h.bytes) > 0 || mayBeWatch(p) {
		h.bytes = append(h.bytes, p...)
	}
	if len(p) > 0 && (len(h.bytes) == 0 || len(h.bytes) > headBytes || !mayBeWatch(h.bytes)) {
		*h = headCopy{state: ordinary}
	}
}

func mayBeWatch(begun []byte) bool {
	starts := func(line string) bool {
		n := min(len(begun), len(line))
		return bytes.Equal(begun[:n], []byte(line[:n]))
	}
	return starts("GET /v1/watch?") || starts("OPTIONS /v1/watch?")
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
func (s *longHeadServer) serve(c *conn, all *registry) {
	s.enter(c, all)
	defer s.leave(c)
	c.head.state = replaying
	_ = s.http.ServeConn(c)
}

func (s *longHeadServer) enter(c *conn, all *registry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) == maxLongHeads {
		all.close(s.conns[0])
		s.conns = slices.Delete(s.conns, 0, 1)
	}
	s.conns = append(s.conns, c)
}

func (s *longHeadServer) leave(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(other *conn) bool { return other == c })
}
