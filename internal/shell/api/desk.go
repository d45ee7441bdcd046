package api

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"sync"

	"github.com/valyala/fasthttp"
)

// desk is what a job of the crew needs of fasthttp, for as long as it runs.
type desk struct {
	ctx    fasthttp.RequestCtx
	uri    fasthttp.URI
	source bytes.Reader
	reader *bufio.Reader
	writer *bufio.Writer
	input  [headBytes]byte
	// These are of the ordinary request that it has parsed.
	route             *route
	param, text, body []byte
}

var desks = sync.Pool{New: func() any {
	return &desk{reader: bufio.NewReaderSize(nil, headBytes), writer: bufio.NewWriter(nil)}
}}

func (d *desk) clear() {
	d.ctx.Request.Reset()
	d.ctx.Response.Reset()
}

func (d *desk) giveBack() {
	d.clear()
	desks.Put(d)
}

// fill reads all that has come and fits. The error is what ended that.
func (d *desk) fill(c *conn) (input []byte, err error) {
	filled := 0
	for err == nil && filled < len(d.input) {
		var n int
		n, err = c.take(d.input[filled:])
		filled += n
	}
	return d.input[:filled], err
}

// parse reports whether some input is exactly one ordinary request: a whole, well-formed operation on objects,
// which asks nothing of HTTP but an answer. Whatever fasthttp's server would refuse or treat specially is not.
func (d *desk) parse(s *Server, c *conn, input []byte) (ordinary bool) {
	if d.parseHead(c, input) != nil {
		return false
	}
	h, body := &d.ctx.Request.Header, d.reader.Buffered()+d.source.Len()
	const noLength = -2
	switch length := h.ContentLength(); {
	case length != body && (length != noLength || body > 0):
	case !h.IsHTTP11() || h.ConnectionClose() || len(h.Peek("Expect")) > 0:
	case len(h.Host()) == 0 || bytes.IndexByte(h.Host(), '@') >= 0 || !bytes.HasPrefix(h.RequestURI(), []byte("/v1/")):
	default:
		d.route, d.param = s.find(h.Method(), d.uri.PathOriginal())
		d.text, d.body = input, input[len(input)-body:]
		return d.route != nil && d.route.meter.operation != "" && (body == 0 || d.route.method != http.MethodGet)
	}
	return false
}

func (d *desk) parseHead(c *conn, input []byte) error {
	d.ctx.Init2(c, nil, false)
	d.source.Reset(input)
	d.reader.Reset(&d.source)
	h := &d.ctx.Request.Header
	h.EnableNormalizing()
	if err := h.Read(d.reader); err != nil {
		return err
	}
	h.DisableNormalizing() // the names that are looked up are normal already
	err := d.uri.Parse(h.Host(), h.RequestURI())
	d.ctx.Request.SetURI(&d.uri)
	return err
}

func (d *desk) write(to io.Writer) error {
	d.writer.Reset(to)
	return cmp.Or(d.ctx.Response.Write(d.writer), d.writer.Flush())
}

// pause is what an exchange keeps of its desk while it waits for the core.
type pause struct {
	// saved has a line for each name and each value of the answer's headers so far.
	saved   []byte
	request []byte // which its passage keeps
	// desk is set from the end of the pause until the request is recalled.
	desk *desk
}

func (x *exchange) beginPause(request []byte) {
	saved := x.pause.saved[:0]
	for name, value := range x.Response.Header.All() {
		saved = append(append(append(append(saved, name...), '\n'), value...), '\n')
	}
	x.pause = pause{saved: saved, request: request}
	scratches.Put(x.scratch)
	x.RequestCtx, x.scratch, x.param, x.chunks = nil, nil, nil, nil
}

// endPause restores the answer, but of the request only its method. The rest is seldom needed: see recall.
func (x *exchange) endPause(d *desk) {
	x.RequestCtx, x.scratch, x.pause.desk = &d.ctx, scratches.Get().(*scratch), d
	x.Request.Header.SetMethod(x.route.method)
	for lines := x.pause.saved; len(lines) > 0; {
		var name, value []byte
		name, lines, _ = bytes.Cut(lines, []byte{'\n'})
		value, lines, _ = bytes.Cut(lines, []byte{'\n'})
		x.Response.Header.AddBytesKV(name, value)
	}
}

// recall brings back the request's head, if a pause has taken it.
func (x *exchange) recall() {
	if d := x.pause.desk; d != nil {
		x.pause.desk = nil
		_ = d.parseHead(x.conn, x.pause.request) // it has been parsed before
		x.param, _ = x.route.match(d.uri.PathOriginal())
	}
}
