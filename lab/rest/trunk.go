package rest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/halden-market/fletch/internal/shell/api/h2"
)

// errNotTaken is the end of a request that its proxy has promised not to run.
var errNotTaken = errors.New("the proxy has not taken the request")

// trunk is an HTTP/2 connection, used as HAProxy would: it compresses nothing, and writes together what has come together.
// A crowd then costs no files and no handshakes, so that a generator can offer many times what a proxy can serve.
type trunk struct {
	net.Conn
	host string
	due  chan struct{} // there is output

	mu       sync.Mutex
	framer   *http2.Framer // which writes to output
	output   bytes.Buffer
	block    []byte
	streams  map[uint32]*stream
	reserved int // streams, with those that are about to begin
	nextID   uint32
	taken    uint32    // of mostWindow
	heard    time.Time // when the proxy last owed nothing, or sent something
	failure  error
}

// stream belongs to its trunk's reader until done is sent to.
type stream struct {
	response fasthttp.Response
	done     chan error
}

var streams = sync.Pool{New: func() any { return &stream{done: make(chan error, 1)} }}

func (s *stream) release() {
	s.response.Reset()
	streams.Put(s)
}

// mostWindow is so large that no proxy waits for it.
const mostWindow = 1 << 30

func newTrunk(socket net.Conn, host string) *trunk {
	t := &trunk{Conn: socket, host: host, due: make(chan struct{}, 1), streams: map[uint32]*stream{}, nextID: 1}
	t.framer = http2.NewFramer(&t.output, nil)
	t.output.WriteString(h2.Preface)
	_ = t.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: mostWindow})
	_ = t.framer.WriteWindowUpdate(0, mostWindow)
	go t.write()
	go func() { t.fail(t.read()) }()
	return t
}

// reserve reports whether exchange may follow.
func (t *trunk) reserve() (reserved, failed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if reserved = t.failure == nil && t.reserved < h2.MaxStreams; reserved {
		t.reserved++
	}
	return reserved, t.failure != nil
}

// exchange sends a request that was written as HTTP/1.1. One that is given up keeps its stream, as it does at the proxy.
func (t *trunk) exchange(ctx context.Context, request []byte) (*stream, error) {
	s := streams.Get().(*stream)
	if err := t.send(s, request); err != nil {
		return nil, err
	}
	select {
	case err := <-s.done:
		return s, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *trunk) send(s *stream, request []byte) error {
	head, body, _ := bytes.Cut(request, []byte("\r\n\r\n"))
	first, head, _ := bytes.Cut(head, []byte("\r\n"))
	method, rest, _ := bytes.Cut(first, []byte(" "))
	path, _, _ := bytes.Cut(rest, []byte(" "))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure != nil {
		return errNotTaken
	}
	block := h2.AppendField(t.block[:0], []byte(":method"), method)
	block = h2.AppendField(block, []byte(":scheme"), []byte("https"))
	block = h2.AppendField(block, []byte(":path"), path)
	for line := range bytes.SplitSeq(head, []byte("\r\n")) {
		name, value, _ := bytes.Cut(line, []byte(": "))
		block = h2.AppendField(block, name, value)
	}
	if len(t.streams) == 0 {
		t.heard = time.Now()
	}
	t.block, t.streams[t.nextID] = block, s
	_ = t.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: t.nextID, BlockFragment: block, EndHeaders: true, EndStream: len(body) == 0})
	if len(body) > 0 {
		_ = t.framer.WriteData(t.nextID, true, body)
	}
	t.nextID += 2
	select {
	case t.due <- struct{}{}:
	default:
	}
	return nil
}

func (t *trunk) write() {
	var output bytes.Buffer
	look := time.NewTicker(time.Second)
	defer look.Stop()
	for err := error(nil); err == nil; {
		select {
		case <-t.due:
		case <-look.C:
		}
		output.Reset()
		t.mu.Lock()
		output, t.output = t.output, output
		if err = t.failure; err == nil && len(t.streams) > 0 && time.Since(t.heard) > answerWithin {
			err = fmt.Errorf("%s has fallen silent", t.host)
		}
		t.mu.Unlock()
		if err == nil && output.Len() > 0 {
			_ = t.SetWriteDeadline(time.Now().Add(answerWithin))
			_, err = t.Write(output.Bytes())
		}
		if err != nil {
			t.fail(err)
		}
	}
}

func (t *trunk) read() error {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(t, 64<<10))
	framer.SetReuseFrames()
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		t.hear(frame)
	}
}

func (t *trunk) hear(frame http2.Frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard = time.Now()
	id := frame.Header().StreamID
	s := t.streams[id]
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			_ = t.framer.WriteSettingsAck()
		}
	case *http2.MetaHeadersFrame:
		if s != nil {
			status, _ := strconv.Atoi(f.PseudoValue("status"))
			s.response.SetStatusCode(status)
			for _, field := range f.RegularFields() {
				s.response.Header.Set(field.Name, field.Value)
			}
		}
	case *http2.DataFrame:
		if len(f.Data()) > 0 {
			t.received(f.Length)
		}
		if s != nil {
			if s.response.AppendBody(f.Data()); f.StreamEnded() {
				t.end(id, nil)
			}
		}
	case *http2.RSTStreamFrame:
		if f.ErrCode == http2.ErrCodeRefusedStream {
			t.end(id, errNotTaken)
		} else {
			t.end(id, http2.StreamError{StreamID: id, Code: f.ErrCode})
		}
	}
}

func (t *trunk) received(bytes uint32) {
	if t.taken += bytes; t.taken > mostWindow/2 {
		_ = t.framer.WriteWindowUpdate(0, t.taken)
		t.taken = 0
	}
}

func (t *trunk) end(id uint32, err error) {
	if s := t.streams[id]; s != nil {
		delete(t.streams, id)
		t.reserved--
		s.done <- err
	}
}

func (t *trunk) fail(err error) {
	t.mu.Lock()
	if t.failure == nil {
		t.failure = err
	}
	for id := range t.streams {
		t.end(id, err)
	}
	t.mu.Unlock()
	_ = t.Close()
}

// trunks are those to one proxy. One is used for as long as it has room, so that requests share packets, and then the next.
type trunks struct {
	mu      sync.Mutex
	open    []*trunk
	current int
	// dial is the one under way, if any.
	dial *dial
}

type dial struct {
	over chan struct{}
	err  error
}

// reserveStream returns a trunk that has reserved one.
func (p *pool) reserveStream(ctx context.Context) (*trunk, error) {
	for {
		t, d := p.reserveOrDial()
		if t != nil {
			return t, nil
		}
		select {
		case <-d.over:
			if d.err != nil {
				return nil, d.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *pool) reserveOrDial() (*trunk, *dial) {
	all := &p.trunks
	all.mu.Lock()
	defer all.mu.Unlock()
	for range len(all.open) {
		all.current %= len(all.open)
		if reserved, failed := all.open[all.current].reserve(); reserved {
			return all.open[all.current], nil
		} else if failed {
			all.open = slices.Delete(all.open, all.current, all.current+1)
		} else {
			all.current++
		}
	}
	if all.dial == nil {
		d := &dial{over: make(chan struct{})}
		all.dial = d
		go func() {
			_, d.err = p.addTrunk()
			all.mu.Lock()
			defer all.mu.Unlock()
			all.dial = nil
			close(d.over)
		}()
	}
	return nil, all.dial
}

func (p *pool) addTrunk() (*trunk, error) {
	socket, err := p.connect(h2.Protocol)
	if err != nil {
		return nil, err
	}
	t := newTrunk(socket, p.host)
	p.trunks.mu.Lock()
	defer p.trunks.mu.Unlock()
	p.trunks.open = append(p.trunks.open, t)
	return t, nil
}

// warmTrunks opens enough for so many requests, and shows the token on each.
func (p *pool) warmTrunks(requests int) error {
	for range 1 + requests/h2.MaxStreams {
		t, err := p.addTrunk()
		if err != nil {
			return err
		}
		t.reserve()
		if _, err := t.exchange(context.Background(), p.greeting(nil)); err != nil {
			return err
		}
	}
	return nil
}

func (all *trunks) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.open {
		t.fail(net.ErrClosed)
	}
}
