package watchers

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// promised is how soon after a write's answer a proxy must have sent that write, or said stale.
const promised = 2 * time.Second

// longestSilence is after how long a client must give up on a stream, and say stale.
const longestSilence = 3 * time.Second

// exit decides when a watcher hangs up. It goes by when the proxy wrote, which heartbeats tell, and not
// by when a busy generator or a stalled network got round to delivering. The watcher leaves at the first
// heartbeat that was written over 2 s after its end. What it reads after Linger counts only if a heartbeat
// shows that it was written before. Without a stream it leaves after Linger, and none stays beyond Patience.
type exit struct {
	leave context.CancelCauseFunc
	left  context.Context
	token string                    // her own, if she has one: the watchers of a proxy share a client
	end   atomic.Pointer[time.Time] // nil until it is known
	// streaming is set from a stream's start until the client has closed it and asks for another, and so has said that it ended.
	streaming atomic.Bool
	open      atomic.Int32 // the client may ask several proxies, and closes all streams but one
	streams   atomic.Int32 // asked for so far, while none was open
	reading   atomic.Bool  // the client waits for bytes
}

// Why a watcher leaves. A violation names it, since only the first two show what the proxy wrote.
var (
	errAllRead    = errors.New("it had read all that its proxy wrote in time")
	errGap        = errors.New("its proxy had written no heartbeat in time, being silent or blocked")
	errStreamless = errors.New("it had no stream")
	errSilence    = errors.New("no heartbeat reached it any more")
	errUnnoticed  = errors.New("its client had not given up on a silent stream")
)

type exitKey struct{}

// attach returns the context for the watcher's requests.
func (e *exit) attach(ctx context.Context) context.Context {
	e.left, e.leave = context.WithCancelCause(context.WithValue(ctx, exitKey{}, e))
	return e.left
}

func (e *exit) endAt(end time.Time) {
	e.end.Store(&end)
	time.AfterFunc(time.Until(end)+Linger, e.leaveIfStreamless)
	time.AfterFunc(time.Until(end)+Patience, func() { e.leave(errSilence) })
}

func (e *exit) leaveIfStreamless() {
	if !e.streaming.Load() && e.overdue() {
		e.leave(errStreamless)
	}
}

// lapse takes a "stale" of the client's. If that comes after the end and during a wait, it is only the lease that has run out,
// and lapse returns the number of that stream. Otherwise it returns 0.
func (e *exit) lapse() (stream int32) {
	if e.reading.Load() && e.past(time.Now(), 0) {
		return e.streams.Load()
	}
	return 0
}

// fellSilent reports whether the watcher has left a stream because its proxy wrote nothing in time. A lapse does not excuse that.
func (e *exit) fellSilent(stream int32) bool {
	why := context.Cause(e.left)
	return stream == e.streams.Load() && (errors.Is(why, errGap) || errors.Is(why, errSilence) || errors.Is(why, errUnnoticed))
}

// overdue reports whether Linger has passed.
func (e *exit) overdue() bool { return e.past(time.Now(), Linger) }

// past reports whether a time is at least some wait after the end.
func (e *exit) past(at time.Time, wait time.Duration) bool {
	end := e.end.Load()
	return end != nil && at.Sub(*end) >= wait
}

// exitTransport shows each watcher's streams to its exit.
type exitTransport struct{ http.RoundTripper }

func (t exitTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	e := req.Context().Value(exitKey{}).(*exit)
	if e.open.Load() == 0 {
		e.streaming.Store(false)
		e.streams.Add(1)
		e.leaveIfStreamless()
	}
	// After Linger the client may not give up on a silent stream. It would say stale, and so excuse a silent proxy.
	ctx, hangUp := context.WithCancel(e.left)
	context.AfterFunc(req.Context(), func() {
		if !e.streaming.Load() || !e.overdue() {
			hangUp()
		}
	})
	own := req.Clone(ctx)
	if e.token != "" {
		own.Header.Set("Authorization", "Bearer "+e.token)
	}
	asked := time.Now()
	resp, err := t.RoundTripper.RoundTrip(own)
	if err == nil && resp.StatusCode == http.StatusOK {
		e.leaveIfStreamless()
		e.open.Add(1)
		e.streaming.Store(true)
		resp.Body = &exitBody{ReadCloser: resp.Body, exit: e, gaveUp: req.Context().Done(), asked: asked, begun: time.Now()}
	}
	return resp, err
}

// exitBody passes a stream on to the client, as far as it counts.
type exitBody struct {
	io.ReadCloser
	exit   *exit
	gaveUp <-chan struct{} // closed by the client
	// The stream began between these two times. The later says what counts, and the earlier when the proxy has had its time.
	asked, begun time.Time

	held   []byte // read since the end, and not yet passed on
	passes int    // how much of that counts
	over   error  // why nothing after that does, once that is so
}

// Close is called once.
func (b *exitBody) Close() error {
	b.exit.open.Add(-1)
	return b.ReadCloser.Close()
}

// Read is called only when the client has passed on all events that it had, so it is the place to hang up.
func (b *exitBody) Read(p []byte) (int, error) {
	b.exit.streaming.Store(true) // a request to another proxy may have begun just as this stream did
	b.exit.reading.Store(true)
	defer b.exit.reading.Store(false)
	for b.passes == 0 {
		if b.over != nil {
			b.exit.leave(b.over)
			return 0, io.EOF
		}
		waited := time.Now()
		n, err := b.ReadCloser.Read(p)
		b.dateBeginning(p[:n])
		if time.Since(waited) > longestSilence && b.exit.overdue() && !b.clientGivesUp() {
			b.over = errUnnoticed
			continue
		}
		if b.exit.end.Load() == nil || n == 0 && !b.exit.overdue() {
			return n, err
		}
		b.held = append(b.held, p[:n]...)
		b.over = b.judge()
		if b.over == nil && err != nil && b.exit.overdue() {
			b.over = errSilence
		}
	}
	n := copy(p, b.held[:b.passes])
	b.held = b.held[n:]
	b.passes -= n
	return n, nil
}

// dateBeginning takes what has just been read. No heartbeat is read before it is written.
// One that is older than its request proves nothing.
func (b *exitBody) dateBeginning(read []byte) {
	for block := range bytes.SplitAfterSeq(read, []byte("\n\n")) {
		if age, ok := heartbeatAge(block); ok && time.Since(b.begun) < age && age <= time.Since(b.asked) {
			b.begun = time.Now().Add(-age)
		}
	}
}

// clientGivesUp waits a little, since a busy generator may have yet to run the client's timer.
func (b *exitBody) clientGivesUp() bool {
	select {
	case <-b.gaveUp:
		return true
	case <-time.After(promised):
		return false
	}
}

// judge decides how much of what is held counts, and whether that ends the stream.
func (b *exitBody) judge() (over error) {
	length, overdue := 0, b.exit.overdue()
	for block := range bytes.SplitAfterSeq(b.held, []byte("\n\n")) {
		length += len(block)
		age, isHeartbeat := heartbeatAge(block)
		if isHeartbeat && b.exit.past(b.begun.Add(age), Linger) {
			return errGap
		}
		if isHeartbeat || !overdue {
			b.passes = length
		}
		if isHeartbeat && b.exit.past(b.asked.Add(age), promised) {
			return errAllRead
		}
	}
	return nil
}

// heartbeatAge overlooks one whose beginning has been passed on already. Another follows within a second.
func heartbeatAge(block []byte) (age time.Duration, ok bool) {
	rest, isComment := bytes.CutPrefix(block, []byte(": "))
	digits, whole := bytes.CutSuffix(rest, []byte("\n\n"))
	if !isComment || !whole {
		return 0, false
	}
	digits, _, _ = bytes.Cut(digits, []byte(" ")) // the end of a lease may follow
	ms, err := strconv.Atoi(string(digits))
	return time.Duration(ms) * time.Millisecond, err == nil
}
