package api

import (
	"bytes"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// A watch's keys, or a token with many claims, may not fit in the buffer that every busy connection
// has. A larger buffer for all would cost megabytes. So a connection keeps a copy of what may be an incomplete head,
// which an ordinary one never is. If it overflows, a second server, with a large buffer, reads it again, and serves that one request.
const (
	headBytes     = 4 << 10
	longHeadBytes = 64 << 10 // for keys whose every byte is escaped
	// maxLongHeads is how many connections may have the large buffer at once.
	maxLongHeads = 256
	// longHeadPatience is the part of Limits.Read for which a further one waits for it.
	longHeadPatience = 20
)

// headCopy is a connection's copy of its latest input, from the end of the last head on, but of headBytes at most.
//
// Invariant: when the first server's buffer overflows, the copy is what that holds, but for empty lines at its start.
type headCopy struct {
	state headState
	bytes []byte
}

type headState uint8

const (
	copying    headState = iota // the first server is reading
	overflowed                  // it has given up, and its answer must not be sent
	replaying                   // the second is reading
)

// note takes what has just been read.
func (h *headCopy) note(p []byte) {
	const endOfHead = "\r\n\r\n"
	if h.state != copying {
		return
	}
	p = p[max(len(p)-headBytes, 0):]
	if end := bytes.LastIndex(p, []byte(endOfHead)); end >= 0 {
		h.bytes, p = nil, p[end+len(endOfHead):]
	}
	h.bytes = append(h.bytes[max(len(h.bytes)+len(p)-headBytes, 0):], p...)
}

// replay reads from the copy, while the second server has yet to get all of it.
func (h *headCopy) replay(p []byte) (n int) {
	if h.state == replaying {
		n = copy(p, h.bytes)
		h.bytes = h.bytes[n:]
	}
	return n
}

// serveLongHead takes over a connection whose request has overflowed.
func (h *http1) serveLongHead(c *conn) {
	c.head.state = replaying
	if !h.buffers.Take(&c.Connection, h.limits.Read/longHeadPatience) {
		h.refuseLongHead(c)
		return
	}
	defer h.buffers.Release(&c.Connection)
	_ = h.longHeads.ServeConn(c)
}

func (h *http1) noteProgress(c *conn) {
	if c.head.state == replaying {
		h.buffers.Progress(&c.Connection)
	}
}

func (h *http1) refuseLongHead(c *conn) {
	d := desks.Get().(*desk)
	defer d.giveBack()
	p := problem.Overloaded.Because(admit.LargeRequests)
	if !bytes.HasPrefix(c.head.bytes, []byte("GET ")) {
		p.Outcome = client.Unknown // the unread headers may show that it has copies: see allowForCopies
	}
	h.server.refuseUnread(&d.ctx, p)
	d.ctx.SetConnectionClose()
	_ = d.write(c)
}
