package api

import (
	"bytes"
	"sync/atomic"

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

// longHeadServer is that second server.
type longHeadServer struct {
	http fasthttp.Server
	busy atomic.Int32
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

// admit takes over a connection whose request has overflowed, if there is room. serve must follow.
func (s *longHeadServer) admit(c *conn) bool {
	if s.busy.Add(1) > maxLongHeads {
		s.busy.Add(-1)
		return false
	}
	c.head.state = overflowed
	return true
}

func (s *longHeadServer) serve(c *conn) {
	defer s.busy.Add(-1)
	c.head.state = replaying
	_ = s.http.ServeConn(c)
}
