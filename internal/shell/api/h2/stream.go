package h2

import (
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
)

// Stream is one request and its answer at a time. The zero value is not in use.
type Stream struct {
	// Owner is for its Host.
	Owner any

	id    uint32
	stage stage
	// head and body are the request's, and then the answer's.
	head, body []byte
	announced  int // the request's Content-Length, or -1
	tooLarge   bool
	headOnly   bool // its method is HEAD
	stalled    bool // see CutStalled
	// ended is set once its client has sent all, and abandoned once it is to hear no more.
	ended, abandoned bool
	sent             int   // of the answer's body
	widened          int64 // what its window has gained
}

type stage uint8

const (
	unused stage = iota
	receiving
	served
	sending
)

// keptBytes is the largest buffer that a stream keeps for its next request.
const keptBytes = 2 << 10

func (s *Stream) clear() {
	emptied := func(b []byte) []byte {
		if cap(b) > keptBytes {
			return nil
		}
		return b[:0]
	}
	*s = Stream{Owner: s.Owner, head: emptied(s.head), body: emptied(s.body)}
}

// Request is the whole request as HTTP/1.1, until it is answered. Of one that is too large it is only the beginning.
func (s *Stream) Request() (text []byte, whole bool) { return s.head, !s.tooLarge }

// Abandoned reports whether nobody will hear its answer.
func (s *Stream) Abandoned() bool { return s.abandoned }

func (c *Conn) takeHead(f *http2.HeadersFrame) (*Stream, error) {
	if err := c.head.read(f, c.framer); err != nil {
		return nil, err
	}
	switch s := c.streams[f.StreamID]; {
	case f.StreamID%2 == 0:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	case c.head.malformed:
		c.lastID = max(c.lastID, f.StreamID)
		c.refuse(f.StreamID, http2.ErrCodeProtocol)
		return nil, nil
	case s != nil && s.stage == receiving && f.StreamEnded(): // trailers, which mean nothing here
		return c.finish(s), nil
	case f.StreamID <= c.lastID:
		c.refuse(f.StreamID, http2.ErrCodeStreamClosed)
		return nil, nil
	case c.leaving:
		c.refuse(f.StreamID, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	c.lastID = f.StreamID
	var s *Stream
	if len(c.streams) < mostGranted {
		s = c.host.Grant()
	}
	if s == nil {
		c.refuse(f.StreamID, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	s.id, s.stage, s.announced = f.StreamID, receiving, c.head.announced
	c.streams[s.id] = s
	if !c.head.asksSomething() {
		c.refuse(s.id, http2.ErrCodeProtocol)
		return nil, nil
	}
	text, whole := c.head.appendTo(s.head)
	s.head, s.headOnly = text, c.head.pseudo[method] == http.MethodHead
	if s.tooLarge = !whole || s.announced > c.maxBody; s.tooLarge {
		s.stage, s.ended = served, f.StreamEnded()
		return s, nil
	}
	if f.StreamEnded() {
		return c.finish(s), nil
	}
	return nil, nil
}

func (c *Conn) takeData(f *http2.DataFrame) *Stream {
	if c.received += f.Length; c.received > inputWindow/2 {
		_ = c.framer.WriteWindowUpdate(0, c.received)
		c.received = 0
	}
	s := c.streams[f.StreamID]
	switch {
	case s == nil || s.stage != receiving: // it may have been sent before a reset or an early answer
		return nil
	case len(s.body)+len(f.Data()) > c.maxBody:
		s.stage, s.ended, s.tooLarge = served, f.StreamEnded(), true
		return s
	}
	if s.body = append(s.body, f.Data()...); f.StreamEnded() {
		return c.finish(s)
	}
	return nil
}

// finish completes a request whose last frame has come. It returns nil if that has broken its word.
func (c *Conn) finish(s *Stream) *Stream {
	if s.announced >= 0 && s.announced != len(s.body) {
		c.refuse(s.id, http2.ErrCodeProtocol)
		return nil
	}
	s.head = strconv.AppendInt(append(s.head, "Content-Length: "...), int64(len(s.body)), 10)
	s.head = append(append(s.head, "\r\n\r\n"...), s.body...)
	s.stage, s.ended = served, true
	return s
}

// Answer takes a request's status, its header lines as HTTP/1.1 has them, and its body.
func (c *Conn) Answer(s *Stream, status int, lines, body []byte) {
	if s.abandoned {
		c.end(s)
		return
	}
	if s.headOnly {
		body = nil
	}
	s.stage, s.stalled, s.body = sending, false, append(s.body[:0], body...)
	s.head = appendFields(s.head[:0], max(status, http.StatusOK), lines)
	if !c.send(s) {
		c.unsent = append(c.unsent, s)
	}
}

// send writes as much of an answer as the windows and the output have room for, and reports whether that has ended its stream.
func (c *Conn) send(s *Stream) (ended bool) {
	for c.output.Len() < outputBytes {
		left := s.body[s.sent:]
		room := int(min(int64(min(len(left), maxFrame)), c.window, c.streamWindow+s.widened-int64(s.sent)))
		switch {
		case len(s.head) > 0:
			_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: s.head, EndHeaders: true, EndStream: len(left) == 0})
			s.head = s.head[:0]
		case room > 0:
			_ = c.framer.WriteData(s.id, room == len(left), left[:room])
			s.sent, s.stalled = s.sent+room, false
			c.window -= int64(room)
		default:
			return false
		}
		if s.sent == len(s.body) {
			if !s.ended {
				_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeNo) // the rest of its request is not wanted
			}
			c.end(s)
			return true
		}
	}
	return false
}
