package watchers

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"
)

// promised is how soon after a write's answer a proxy must have sent that write, or said stale.
const promised = 2 * time.Second

// exit decides when a watcher hangs up. It goes by what the proxy had written, and not by what a busy
// generator has got round to reading: the watcher leaves at the first heartbeat that was written
// over 2 s after its end. Without one it leaves after Linger, as soon as it has no stream or has read all that
// its stream has. None stays beyond Patience.
type exit struct {
	leave     context.CancelFunc
	end       atomic.Pointer[time.Time] // nil until it is known
	streaming atomic.Bool
	why       atomic.Pointer[string]
	beat      atomic.Pointer[time.Time] // when the last heartbeat that it read was written, at the earliest
}

func (e *exit) leaveFor(why string) {
	if beat := e.beat.Load(); beat != nil && e.past(*beat, promised) {
		why += ", having read all that was written until 2 s after the end"
	} else {
		why += ", with heartbeats unread"
	}
	e.why.CompareAndSwap(nil, &why)
	e.leave()
}

type exitKey struct{}

// attach returns the context for the watcher's requests.
func (e *exit) attach(ctx context.Context) context.Context {
	ctx, e.leave = context.WithCancel(context.WithValue(ctx, exitKey{}, e))
	return ctx
}

func (e *exit) endAt(end time.Time) {
	e.end.Store(&end)
	time.AfterFunc(time.Until(end)+Linger, e.leaveIfStreamless)
	time.AfterFunc(time.Until(end)+Patience, func() { e.leaveFor("its patience ended") })
}

func (e *exit) leaveIfStreamless() {
	if !e.streaming.Load() && e.past(time.Now(), Linger) {
		e.leaveFor("it had no stream")
	}
}

// past reports whether a time is at least some wait after the end.
func (e *exit) past(at time.Time, wait time.Duration) bool {
	end := e.end.Load()
	return end != nil && at.Sub(*end) >= wait
}

// exitTransport shows each watcher's streams to its exit.
type exitTransport struct{ http.RoundTripper }

func (t exitTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	body := &exitBody{exit: req.Context().Value(exitKey{}).(*exit), asked: time.Now()}
	body.exit.streaming.Store(false)
	body.exit.leaveIfStreamless()
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secured, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secured.NetConn()
		}
		body.conn = got.Conn.(*streamConn)
	}}
	resp, err := t.RoundTripper.RoundTrip(req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	if err == nil && resp.StatusCode == http.StatusOK {
		body.exit.leaveIfStreamless()
		body.exit.streaming.Store(true)
		body.conn.exit.Store(body.exit)
		body.ReadCloser = resp.Body
		resp.Body = body
	}
	return resp, err
}

type exitBody struct {
	io.ReadCloser
	exit  *exit
	conn  *streamConn
	asked time.Time // the stream began no sooner
	over  bool      // its last heartbeat has been read
}

// Read is called only when the client has passed on all events that it had, so it is the place to hang up.
func (b *exitBody) Read(p []byte) (int, error) {
	if b.over {
		b.exit.leaveFor("it read a heartbeat")
		return 0, io.EOF
	}
	n, err := b.ReadCloser.Read(p)
	if b.exit.end.Load() == nil {
		return n, err
	}
	length := 0
	for block := range bytes.SplitAfterSeq(p[:n], []byte("\n\n")) {
		length += len(block)
		if age, ok := heartbeatAge(block); ok {
			b.exit.beat.Store(new(b.asked.Add(age)))
		}
		if age, ok := heartbeatAge(block); ok && b.exit.past(b.asked.Add(age), promised) {
			b.over = true
			break // what follows was written too late to count
		}
	}
	return length, err
}

func (b *exitBody) Close() error {
	b.conn.exit.CompareAndSwap(b.exit, nil)
	return b.ReadCloser.Close()
}

// heartbeatAge overlooks one that two reads share. Another follows within a second.
func heartbeatAge(block []byte) (age time.Duration, ok bool) {
	rest, isComment := bytes.CutPrefix(block, []byte(": "))
	digits, whole := bytes.CutSuffix(rest, []byte("\n\n"))
	if !isComment || !whole {
		return 0, false
	}
	ms, err := strconv.Atoi(string(digits))
	return time.Duration(ms) * time.Millisecond, err == nil
}
