// Package h2 is the server's side of an HTTP/2 connection, for small requests.
//
// It has no goroutine, lock or socket. It is given input, and returns whole requests, written as HTTP/1.1 so that one parser
// judges them all. It is given answers, and returns output. Frames and header blocks are parsed by golang.org/x/net.
//
// It promises that a connection has a bounded number of requests, each in a Stream that its Host has granted, and that no
// input makes it keep more. A stream that its client resets still counts until it has been answered.
package h2

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"golang.org/x/net/http2"
)

const (
	// Protocol is the name under which TLS offers it, and Preface is how a client begins.
	Protocol, Preface = "h2", http2.ClientPreface
	// MaxStreams is how many requests a connection may have under way.
	MaxStreams = 256
	// mostGranted leaves room for as many again that were reset, which their client no longer counts.
	mostGranted = 2 * MaxStreams
	// InputBytes is the buffer that Next needs. No frame or header block may be longer.
	InputBytes = 32 << 10

	frameHead, maxFrame = 9, 16 << 10
	firstWindow         = 1<<16 - 1
	// inputWindow is so large that a client never waits for it. Streams and their small bodies are the bound.
	inputWindow = 1 << 30
	// Answers stay in their streams once outputBytes wait to be written. A client that asks for mostOutput of control frames is cut off.
	outputBytes, mostOutput = 32 << 10, 128 << 10
)

// Host finds room for a connection's requests.
type Host interface {
	// Grant returns a stream that is not in use, or nil.
	Grant() *Stream
	// TakeBack follows once the stream has ended.
	TakeBack(*Stream)
}

// Conn is one connection. It is not safe for concurrent use.
//
// Invariant: a granted stream is in streams until it is taken back, and in unsent exactly while it is sending.
type Conn struct {
	host            Host
	maxBody         int
	head            *head
	framer          *http2.Framer
	source          bytes.Reader
	output, written bytes.Buffer

	greeted, leaving bool
	streams          map[uint32]*Stream
	unsent           []*Stream
	lastID           uint32
	// window is what the client lets the connection send, and streamWindow what it lets a new stream.
	window, streamWindow int64
	received             uint32 // of inputWindow
	heads                int    // see TakeHeads
}

// NewConn takes the longest head and body that are passed on. It has output at once.
func NewConn(host Host, maxHead, maxBody int) *Conn {
	c := &Conn{host: host, head: newHead(maxHead), maxBody: maxBody, streams: map[uint32]*Stream{}, window: firstWindow, streamWindow: firstWindow}
	c.framer = http2.NewFramer(&c.output, &c.source)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxFrame)
	// The framer writes to memory, and is given only valid frames. So here and below it cannot fail.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreams})
	_ = c.framer.WriteWindowUpdate(0, inputWindow-firstWindow)
	return c
}

// Next consumes input as far as the end of a request, and returns that and the rest. Without a request, the rest is
// an incomplete frame. Each request must be answered or reset. After an error, only the output is still of use.
func (c *Conn) Next(input []byte) (request *Stream, rest []byte, err error) {
	if !c.greeted {
		if n := min(len(input), len(Preface)); string(input[:n]) != Preface[:n] {
			return nil, nil, c.fail(http2.ConnectionError(http2.ErrCodeProtocol))
		} else if n < len(Preface) {
			return nil, input, nil
		}
		c.greeted, input = true, input[len(Preface):]
	}
	for request == nil {
		length := wholeFrames(input)
		if length == 0 && len(input) >= InputBytes || c.output.Len() > mostOutput {
			return nil, nil, c.fail(http2.ConnectionError(http2.ErrCodeEnhanceYourCalm))
		} else if length == 0 {
			break
		}
		c.source.Reset(input[:length])
		if http2.FrameType(input[3]) == http2.FrameHeaders {
			c.heads++
		}
		input = input[length:]
		if request, err = c.read(); err != nil {
			return nil, nil, c.fail(err)
		}
	}
	return request, input, nil
}

// TakeHeads counts the header blocks since its last call. One of a few bytes can stand for InputBytes, and need not become a request.
func (c *Conn) TakeHeads() (count int) {
	count, c.heads = c.heads, 0
	return count
}

// wholeFrames is the length of the first frame, with those that continue its header block. It is 0 unless all have come.
func wholeFrames(input []byte) (length int) {
	for len(input) >= length+frameHead {
		head := input[length:]
		length += frameHead + int(head[0])<<16 + int(head[1])<<8 + int(head[2])
		kind := http2.FrameType(head[3])
		continued := (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !http2.Flags(head[4]).Has(http2.FlagHeadersEndHeaders)
		if !continued && length <= len(input) {
			return length
		}
	}
	return 0
}

func (c *Conn) read() (*Stream, error) {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return nil, err
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		return c.takeHead(f)
	case *http2.DataFrame:
		return c.takeData(f), nil
	case *http2.RSTStreamFrame:
		c.abandon(c.streams[f.StreamID])
	case *http2.WindowUpdateFrame:
		err = c.widen(f.StreamID, int64(f.Increment))
	case *http2.SettingsFrame:
		if !f.IsAck() {
			err = f.ForeachSetting(c.takeSetting)
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.framer.WritePing(true, f.Data)
		}
	case *http2.PushPromiseFrame:
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil, err
}

func (c *Conn) takeSetting(s http2.Setting) error {
	if s.ID == http2.SettingInitialWindowSize {
		c.streamWindow = int64(s.Val)
	}
	return s.Valid()
}

func (c *Conn) widen(id uint32, by int64) error {
	if s := c.streams[id]; s != nil {
		s.widened += by
	} else if id == 0 {
		c.window += by
	}
	if c.window > math.MaxInt32 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	return nil
}

// refuse resets a stream, which need not have been granted.
func (c *Conn) refuse(id uint32, why http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, why)
	c.abandon(c.streams[id])
}

// abandon ends a stream that will send no more, or has it end with its answer. It takes nil for none.
func (c *Conn) abandon(s *Stream) {
	switch {
	case s == nil:
	case s.stage == served:
		s.abandoned = true
	case s.stage == sending:
		c.unsent = slices.DeleteFunc(c.unsent, func(other *Stream) bool { return other == s })
		fallthrough
	default:
		c.end(s)
	}
}

func (c *Conn) end(s *Stream) {
	delete(c.streams, s.id)
	s.clear()
	c.host.TakeBack(s)
}

// Cut resets a stream, if it is in use. One that is being served must still be answered, but its client hears nothing.
func (c *Conn) Cut(s *Stream) {
	if s.stage != unused && !s.abandoned {
		c.refuse(s.id, http2.ErrCodeCancel)
	}
}

// CutStalled resets the streams that have waited for their client since its last call: for the rest of a request, or to take any more of an answer.
func (c *Conn) CutStalled() {
	for _, s := range c.streams {
		if s.stalled && s.stage != served {
			c.Cut(s)
		} else {
			s.stalled = true
		}
	}
}

func (c *Conn) fail(err error) error {
	code := http2.ErrCodeProtocol
	if known, is := errors.AsType[http2.ConnectionError](err); is {
		code = http2.ErrCode(known)
	}
	c.leaving = true
	_ = c.framer.WriteGoAway(c.lastID, code, nil)
	return err
}

// Leave tells the client to send its further requests elsewhere. Those under way go on.
func (c *Conn) Leave() {
	if !c.leaving {
		c.leaving = true
		_ = c.framer.WriteGoAway(c.lastID, http2.ErrCodeNo, nil)
	}
}

// Close abandons all streams.
func (c *Conn) Close() {
	c.leaving = true
	for _, s := range c.streams {
		c.abandon(s)
	}
}

// Streams counts those that are in use.
func (c *Conn) Streams() int { return len(c.streams) }

// Output returns what is to be written next. That is valid until the next call.
func (c *Conn) Output() []byte {
	c.unsent = slices.DeleteFunc(c.unsent, c.send)
	c.output, c.written = c.written, c.output
	c.output.Reset()
	return c.written.Bytes()
}
