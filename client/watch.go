package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

const (
	// watchSilence is how long a stream may be silent. A proxy sends a heartbeat every second.
	watchSilence = 3 * time.Second
	// realWait without a heartbeat shows that it was not at hand, so that it is not the caller who made it late.
	realWait = 100 * time.Millisecond
	// A watch leaves a proxy at which a key stays stale, after a patience that doubles. The holder
	// may be at fault, and all its watchers should not then go round the proxies.
	firstPatience, longestPatience = 3 * time.Second, 30 * time.Second
	// longestLine has room for the largest value.
	longestLine = 1 << 20
)

// EventKind says what an Event tells.
type EventKind string

// The kinds of events.
const (
	// Changed gives a key's state. Version 0 means absent.
	Changed EventKind = "object"
	// Stale says that a key's last state may be old, since its holder is out of reach or the watch has fallen behind.
	Stale EventKind = "stale"
	// Live takes that back.
	Live EventKind = "live"
)

// Event is news of a watched key. Only Changed has more of the Object than its key.
type Event struct {
	Kind EventKind
	Object
}

// Watch follows up to 512 keys. For each key it yields committed states in their order. It may
// skip some, and always reaches the newest. The first is at least as new as every write that was
// acknowledged before the call. There is no order between keys.
//
// It reconnects by itself, at other proxies if need be, and never goes back. Its keys are stale
// meanwhile, and while a slow network or a slow caller keeps it 2 s behind, or its proxy stands still. It ends when the context does, and with an error only if a proxy refuses
// it for good, as when the token has expired and there is no newer one, or if balancers at all its URLs find it too long.
// A token source that fails is asked again.
func (c *Client) Watch(ctx context.Context, keys ...string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		w := watch{client: c, keys: map[string]*watchedKey{}, patience: firstPatience, losses: make(losses, len(c.proxies.urls)), tooLongFor: map[int]bool{}}
		w.tell = func(e Event) {
			if ctx.Err() == nil && !yield(e, nil) {
				cancel()
			}
		}
		for _, key := range keys {
			if w.keys[key] == nil {
				w.keys[key] = &watchedKey{}
				w.names = append(w.names, key)
			}
		}
		w.openings = openings{client: c, path: watchPath(w.names), pending: map[int]*opening{}, answered: make(chan *opening)}
		if err := w.run(ctx); err != nil && ctx.Err() == nil {
			yield(Event{}, err)
		}
	}
}

// watch makes one sequence of events out of many streams.
type watch struct {
	client   *Client
	names    []string
	keys     map[string]*watchedKey
	tell     func(Event)
	patience time.Duration
	openings openings
	// losses are forgotten once a stream has given the state of every key.
	losses losses
	// tooLongFor has the URLs at which a server on the way has turned down the request itself, since the last stream.
	tooLongFor map[int]bool
	// refuge is the proxy whose stream ended last with a key live, and leftAt is when the search for a better one began.
	// The watch goes back there once if that search gives no state for watchSilence, and leftAt is then zero.
	refuge int
	leftAt time.Time
	// heardAt is when the present stream last completed an event or a heartbeat.
	heardAt time.Time
	// behind is set from an event or a wait beyond the end of the lease, until a heartbeat renews that on time. After a proxy's
	// clock has stood still, all its heartbeats are late and their leases short, and only a new stream helps.
	behind bool
	// leaveAt is when its patience with the present stream ends, if it has a reason to leave.
	leaveAt time.Time
}

type watchedKey struct {
	// What the caller has been told.
	known, stale bool
	version      uint64
	// What the present stream has said: anything at all, a state, and that the key is stale.
	mentioned, stated, doubted bool
	// value is that of the last state, for changes to apply to. The caller has a copy of her own.
	value []byte
}

// returnSpread is the time over which the watchers of a proxy that has ended come to the next. Operations, which do not wait, go ahead of them.
const returnSpread = 500 * time.Millisecond

func (w *watch) run(ctx context.Context) *Error {
	began := time.Now()
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		proxy, returning := w.choose()
		opened := time.Now()
		w.heardAt = time.Time{}
		end := w.client.tokens.use(ctx, func(token string) result {
			o, failed := w.openings.await(ctx, proxy, token)
			if failed != nil {
				return result{err: failed}
			}
			defer o.close()
			proxy = o.proxy
			return result{err: failure(Refused, w.read(o))}
		})
		if ctx.Err() != nil {
			break
		}
		live := w.liveKeys()
		if tooLong(end.err) {
			w.tooLongFor[proxy] = true
		}
		switch {
		case lacksToken(end.err): // no fault of the proxy, and the source may have one soon
		case permanent(end.err):
			return end.err
		case len(w.tooLongFor) == len(w.client.proxies.urls):
			return &Error{Outcome: Refused, Status: end.err.Status, Detail: end.err.Detail + "; the watch's keys may be too long for a server on the way"}
		default:
			w.client.proxies.avoid(proxy)
		}
		for _, name := range w.names {
			if w.keys[name].known || time.Since(began) > time.Second {
				w.setStale(name, true)
			}
		}
		var spread time.Duration
		if time.Since(opened) > watchSilence {
			pause = firstPause
			if live > 0 {
				spread = rand.N(returnSpread)
			}
		}
		if len(w.client.proxies.urls) > 1 && end.err.Status != http.StatusTooManyRequests {
			end.err.RetryAfter = 0 // it speaks for that proxy alone
		}
		sleep(ctx, spread+backoff(pause, end.err.RetryAfter, 0))
		if !lacksToken(end.err) && (live > 0 || !returning) { // a vain return is the same outage, and counts once
			w.leave(proxy, opened, live)
		}
	}
	return nil
}

// tooLong reports whether a failure has one of the statuses that balancers give to a long URL.
func tooLong(e *Error) bool {
	return e.Status == http.StatusBadRequest || e.Status == http.StatusRequestURITooLong || e.Status == http.StatusRequestHeaderFieldsTooLarge
}

func (w *watch) choose() (proxy int, returning bool) {
	if !w.leftAt.IsZero() && time.Since(w.leftAt) >= watchSilence {
		w.leftAt = time.Time{}
		return w.refuge, true
	}
	proxy, _ = w.client.proxies.choose("", w.losses, func(int) bool { return true })
	return proxy, false
}

// liveKeys counts the keys that a stream served up to its end, or until it fell silent.
func (w *watch) liveKeys() (live int) {
	if w.heardAt.IsZero() {
		return 0
	}
	for _, key := range w.keys {
		if key.stated && !key.doubted {
			live++
		}
	}
	return live
}

// leave notes what a stream was worth. One that served only some keys is a loss, or a few such proxies would hide the rest.
func (w *watch) leave(proxy int, opened time.Time, live int) {
	lostSince := opened
	if live > 0 {
		w.refuge, w.leftAt = proxy, time.Now()
	}
	if live == len(w.keys) && !w.behind {
		lostSince = w.heardAt
	}
	w.losses[proxy] += min(time.Since(lostSince), watchSilence) // a long stream was not all loss
}

// read follows one stream to its end, which is always a failure.
func (w *watch) read(o *opening) error {
	clear(w.tooLongFor)
	for _, key := range w.keys {
		key.mentioned = false
		key.stated = false
		key.doubted = false
	}
	last := newLease(o.began, o.headAt)
	w.behind = last.late
	w.leaveAt = time.Time{}
	reader := newTimedReader(o, last, func() { w.setBehind(true) })
	defer reader.close()
	lines := bufio.NewScanner(reader)
	lines.Buffer(nil, longestLine)
	var e Event
	var changes []byte
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := bufio.ScanLines(data, atEOF)
		if advance == 0 && e.Kind != "" { // an event that trickles in holds up all that follows
			w.setBehind(w.behind || last.ended())
		}
		return advance, line, err
	})
	for lines.Scan() {
		switch field, value, _ := bytes.Cut(lines.Bytes(), []byte(": ")); string(field) {
		case "event":
			e.Kind = kindOf(value)
		case "data":
			if e.Kind == changesKind {
				changes = append(changes[:0], value...)
			} else if err := parseObject(value, &e.Object); err != nil {
				return err
			}
		case "":
			if len(value) > 0 { // a comment
				w.takeHeartbeat(value, last)
			} else if e.Kind == changesKind {
				if err := w.takeChanges(changes, last); err != nil {
					return err
				}
				e = Event{}
			} else if e.Kind != "" {
				w.setBehind(w.behind || last.ended())
				w.take(e)
				e = Event{}
			}
		}
		if len(lines.Bytes()) > 0 {
			continue // it never leaves in the middle of an event, or a slow link would get none
		}
		w.heardAt = time.Now()
		switch {
		case !w.behind && !w.doubts(): // even at the same URL a new stream sheds a backlog, and a balancer may give it another proxy
			w.leaveAt = time.Time{}
		case w.leaveAt.IsZero():
			w.leaveAt = time.Now().Add(w.patience + rand.N(w.patience/2))
		case time.Now().After(w.leaveAt):
			w.patience = min(2*w.patience, longestPatience)
			return errors.New("a key stays stale")
		}
	}
	return errors.Join(errors.New("the stream has ended"), lines.Err())
}

// kindOf does not allocate for the usual kind.
func kindOf(name []byte) EventKind {
	if string(name) == string(Changed) {
		return Changed
	}
	return EventKind(name)
}

// parseObject takes a state's value as it stands, because to scan it would be most of a watcher's work.
// A proxy writes the value last. Whatever looks different is parsed in full.
func parseObject(data []byte, o *Object) error {
	rest, hasKey := bytes.CutPrefix(data, []byte(`{"key":"`))
	key, rest, _ := bytes.Cut(rest, []byte(`","version":`))
	digits, rest, _ := bytes.Cut(rest, []byte(`,"value":`))
	value, closed := bytes.CutSuffix(rest, []byte("}"))
	version, err := strconv.ParseUint(string(digits), 10, 64)
	if !hasKey || !closed || err != nil || bytes.ContainsAny(key, `"\`) {
		var parsed Object
		err := json.Unmarshal(data, &parsed)
		*o = parsed
		return err
	}
	*o = Object{Key: string(key), Version: version, Value: bytes.Clone(value)}
	return nil
}

func (w *watch) takeHeartbeat(text []byte, last *lease) {
	if last.renew(string(text)) {
		waited := time.Since(w.heardAt) > realWait // or a slow caller would be told stale and live for ever
		w.setBehind(w.behind && last.late || (w.behind || waited) && last.ended())
	}
}

func (w *watch) setBehind(behind bool) {
	if w.behind == behind {
		return
	}
	w.behind = behind
	for _, name := range w.names {
		if key := w.keys[name]; behind || key.mentioned {
			w.setStale(name, behind || key.doubted)
		}
	}
}

func (w *watch) doubts() bool {
	for _, key := range w.keys {
		if key.doubted {
			return true
		}
	}
	return false
}

func (w *watch) served() bool {
	for _, key := range w.keys {
		if !key.stated {
			return false
		}
	}
	return true
}

func (w *watch) take(e Event) {
	key := w.keys[e.Key]
	if key == nil {
		return
	}
	switch e.Kind {
	case Stale:
		key.doubted = true
	case Live:
		key.doubted = false
		w.patience = firstPatience
	case Changed:
		// A new stream begins with the present state, which may be no news. It may also come from another cluster, where the same version has another value.
		news := !key.known || key.version != e.Version || !bytes.Equal(key.value, e.Value)
		key.known, key.version, key.value = true, e.Version, append(key.value[:0], e.Value...)
		if !key.stated { // a new stream would begin with the same keys again, and might never get to the last
			key.stated = true
			w.leaveAt = time.Time{}
			w.leftAt = time.Time{}
			if w.served() {
				clear(w.losses)
			}
		}
		if news {
			w.tell(e)
		}
	default:
		return
	}
	key.mentioned = true
	w.setStale(e.Key, key.doubted || w.behind)
}

func (w *watch) setStale(name string, stale bool) {
	if w.keys[name].stale == stale {
		return
	}
	w.keys[name].stale = stale
	kind := Live
	if stale {
		kind = Stale
	}
	w.tell(Event{Kind: kind, Object: Object{Key: name}})
}
