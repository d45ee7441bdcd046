package crowd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/watchcursor"
)

const (
	// opening is how many shoppers wait for their first states at a time.
	opening = 256
	// Beside the crowd, so many watch with the Go client. So many of the crowd take whole states, for the rest to be compared with.
	realClients, wholeStreams = 4, 4
	// lagSample is for how many of the crowd the lag of every write is worked out.
	lagSample = 500
)

// Watching is a spell in which the whole crowd watched all blocks.
type Watching struct {
	Spell
	Watchers  int     `json:"watchers"`
	Blocks    int     `json:"blocks"`
	OpenedIn  float64 `json:"opened_in_s"`
	Lag       Waits   `json:"lag"` // from a write's answer until a watcher has that version or a later one
	BytesPerS float64 `json:"bytes_per_watcher_per_s"`
	// Stales counts the stale events, and the leases that ended.
	Stales int `json:"stales"`
	RSSMiB int `json:"proxy_rss_mib"`
}

func (w *Watching) String() string {
	if w == nil {
		return ""
	}
	return fmt.Sprintf("watching:  %d of %d blocks, opened in %.1f s; lag %v; %.1f kB/s each; %d times stale; proxy %d MiB\n           %v\n",
		w.Watchers, w.Blocks, w.OpenedIn, w.Lag, w.BytesPerS/1e3, w.Stales, w.RSSMiB, w.Spell)
}

// audience is the watchers of a scene. The views of the real clients follow those of the tapes.
type audience struct {
	keys   []string
	blocks map[string]int
	tapes  []tape
	views  []*view
}

func newAudience(shoppers, blocks int) *audience {
	a := &audience{blocks: map[string]int{}, tapes: make([]tape, shoppers)}
	for i := range blocks {
		a.keys = append(a.keys, blockKey(i))
		a.blocks[blockKey(i)] = i
	}
	all := make(shown, blocks)
	for i := range shoppers + realClients {
		a.views = append(a.views, newView(all))
		if i >= shoppers || i%max(shoppers/lagSample, 1) == 0 {
			a.views[i].seen = make([][]sighting, blocks)
		}
	}
	return a
}

// watch turns each shopper's connection into a stream, and has the buyers buy meanwhile.
func (s *scene) watch(ctx context.Context, r *Report) error {
	if s.Watch == 0 {
		return nil
	}
	a, w := newAudience(len(s.crowd), s.Blocks), &Watching{Watchers: len(s.crowd), Blocks: s.Blocks}
	var streams errgroup.Group
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for _, v := range a.views[len(a.tapes):] {
		streams.Go(func() error { return a.follow(watching, s.office, v) })
	}
	began := time.Now()
	opened := s.profile(ctx, "opening", 2*time.Second)
	err := each(len(s.crowd), opening, func(i int) error {
		return a.open(watching, s.crowd[i], i, i >= wholeStreams && !s.WholeStates, &streams)
	})
	w.OpenedIn = time.Since(began).Seconds()
	if err = errors.Join(err, opened()); err != nil {
		return err
	}
	began = time.Now()
	profiled := s.profile(ctx, "watching", s.Watch)
	if w.Spell, err = s.buying(r, func() error { return errors.Join(sleep(ctx, s.Watch), profiled()) }); err != nil {
		return err
	}
	w.RSSMiB = int(s.proxy.Usage().RSS >> 20)
	err = sleep(ctx, watchcursor.LiveFor) // by when all must have the last write
	stop()
	if ended := streams.Wait(); ended != nil {
		r.violate("a watcher failed: %v", ended)
	}
	r.Watching = w
	w.BytesPerS = float64(a.bytesWithin(began, s.Watch)) / float64(len(a.tapes)) / s.Watch.Seconds()
	return errors.Join(err, a.judge(ctx, s.office, r))
}

// open returns once a shopper has a state of each block. Her stream lasts as long as the context.
func (a *audience) open(ctx context.Context, s *shopper, i int, changes bool, streams *errgroup.Group) error {
	response, err := s.ask(http.MethodGet, a.path(changes), "") //nolint:bodyclose // it ends with the connection
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return statusError(response.StatusCode)
	}
	conn := s.conn
	_ = conn.SetDeadline(time.Time{})
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	waiting, served := context.WithTimeout(ctx, patience)
	streams.Go(func() error {
		defer served()
		a.tapes[i].record(s.in, len(a.keys), served)
		if ctx.Err() == nil {
			return errors.New("her stream ended")
		}
		return nil
	})
	<-waiting.Done()
	return nil
}

func (a *audience) path(changes bool) string {
	path := fmt.Sprintf("/v1/watch?lease=true&changes=%t", changes)
	if len(a.keys) <= 64 { // as the first release needs them
		return path + "&key=" + strings.Join(a.keys, "&key=")
	}
	numbers := make([]string, len(a.keys))
	for i := range numbers {
		numbers[i] = strconv.Itoa(i)
	}
	return path + "&keys=" + strings.Replace(a.keys[0], "/0@", "/("+strings.Join(numbers, ",")+")@", 1)
}

func (a *audience) follow(ctx context.Context, fletch *client.Client, v *view) error {
	for e, err := range fletch.Watch(ctx, a.keys...) {
		switch e.Kind {
		case client.Changed:
			err = v.see(a.blocks[e.Key], e.Version, e.Value, time.Now())
		case client.Stale:
			v.stales++
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *audience) bytesWithin(from time.Time, length time.Duration) (total int) {
	for _, t := range a.tapes {
		for _, p := range t.parts {
			if at := t.began.Add(p.age).Sub(from); at >= 0 && at < length {
				total += len(p.text.Value()) + len("\n\n")
			}
		}
	}
	return total
}

// judge checks every state that any watcher was shown, and that all have ended on what a read gives.
func (a *audience) judge(ctx context.Context, office *client.Client, r *Report) error {
	final := make([]client.Object, len(a.keys))
	err := each(len(final), 16, func(i int) (err error) {
		final[i], err = office.Get(ctx, a.keys[i])
		return err
	})
	if err != nil {
		return err
	}
	if wrong := each(len(a.tapes), runtime.GOMAXPROCS(0), func(i int) error { return a.tapes[i].play(a.views[i], a.blocks) }); wrong != nil {
		r.violate("%v", wrong)
	}
	var lags []time.Duration
	behind := 0
	for _, v := range a.views {
		if !v.endsOn(final) {
			behind++
		}
		r.Watching.Stales += v.stales
		lags = v.appendLags(lags, r.Watching.calls)
	}
	if behind > 0 {
		r.violate("%d watchers did not end on the final values", behind)
	}
	if r.Watching.Stales > 0 {
		r.violate("watchers were stale %d times, though nothing had failed", r.Watching.Stales)
	}
	r.Watching.Lag = sumUp(lags)
	return nil
}

func (v *view) endsOn(final []client.Object) bool {
	for block, o := range final {
		if v.versions[block] != o.Version || !bytes.Equal(v.values[block], o.Value) {
			return false
		}
	}
	return true
}

// appendLags gives a write that she never got the lag of patience.
func (v *view) appendLags(lags []time.Duration, calls []call) []time.Duration {
	if v.seen == nil {
		return lags
	}
	for _, c := range calls {
		seen := v.seen[c.Block]
		switch i, _ := slices.BinarySearchFunc(seen, c.Version, func(s sighting, version uint64) int { return cmp.Compare(s.version, version) }); {
		case c.Version == 0:
		case i == len(seen):
			lags = append(lags, patience)
		default:
			lags = append(lags, max(seen[i].at.Sub(c.Answered), 0))
		}
	}
	return lags
}
