package watchers

import (
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/rawio"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	// Lead is how long before its first phase a watcher connects, at the earliest.
	Lead = 3 * time.Second
	// Linger is how long after its last phase it stays. By then it must have that phase's writes, or know that it is stale.
	// A real one goes by the times in its stream: see exit.
	Linger = 3 * time.Second
	// Patience is how much longer one waits to be live again, at the end of the play.
	Patience = 30 * time.Second
	// connecting is how many of the first phase's watchers wait for their first states at once. Were all to
	// start together on a small machine, their handshakes would time out, and so would each round of retries.
	connecting = 256
)

// Arrives is when the nth of some watchers connects, in the time of the play. They spread over half of Lead.
func Arrives(w *workload.Workload, watcher *workload.Watcher, n, of int) time.Duration {
	return w.Start(watcher.First) - Lead + Lead/2*time.Duration(n)/time.Duration(of)
}

// Crowd is some watchers of a real cluster. Each has its own connection, and is Fletch's own client.
type Crowd struct {
	Config
	clients map[[2]int]*client.Client // by region and proxy

	ctx      context.Context
	stop     context.CancelFunc
	watching sync.WaitGroup
	exits    []exit       // by watcher
	waiting  atomic.Int64 // the trails of open streams that are not live
}

// Config is what a Crowd starts from.
type Config struct {
	Layout   *workload.Layout
	Watchers []workload.Watcher
	Recorder *Recorder
	// Directory has each region's proxies.
	Directory [][]string
	Token     string
	TLS       *tls.Config
	Now       func() time.Duration

	network http.RoundTripper // in place of the real one, for tests
}

// Connections is the most that some watchers have open at once.
func Connections(l *workload.Layout, watchers []workload.Watcher) (most int) {
	for phase := range l.Phases {
		at, open := l.Start(phase), 0
		for i := range watchers {
			if l.Start(watchers[i].First) <= at && at-Lead <= l.Start(watchers[i].Last+1)+Linger {
				open++
			}
		}
		most = max(most, open)
	}
	return most
}

// NewCrowd returns a crowd that has not connected yet.
func NewCrowd(config Config) (*Crowd, error) {
	c := &Crowd{Config: config, clients: map[[2]int]*client.Client{}, exits: make([]exit, len(config.Watchers))}
	c.ctx, c.stop = context.WithCancel(context.Background())
	if c.network == nil {
		c.network = &http.Transport{DialContext: dial, DisableCompression: true, TLSClientConfig: c.TLS, TLSHandshakeTimeout: 10 * time.Second}
	}
	transport := exitTransport{c.network}
	for _, w := range c.Watchers {
		if seat := [2]int{w.Region, w.Proxy}; c.clients[seat] == nil {
			fletch, err := client.New(client.Config{URLs: c.proxiesOf(w.Region, w.Proxy), Token: c.Token, Transport: transport})
			if err != nil {
				return nil, err
			}
			c.clients[seat] = fletch
		}
	}
	return c, nil
}

func dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return rawio.Conn(conn), nil
}

// LogIn gives each watcher a token of her own, in place of Config.Token. It must come before any connects.
func (c *Crowd) LogIn(sign func(subject string) (token string, err error)) (err error) {
	for i := 0; i < len(c.Watchers) && err == nil; i++ {
		c.exits[i].token, err = sign(fmt.Sprintf("watcher-%d-%d-%d", c.Watchers[i].Region, c.Watchers[i].Proxy, i))
	}
	return err
}

// proxiesOf lists a watcher's own proxy, two more of its region, and one in each of the two nearest.
func (c *Crowd) proxiesOf(region, proxy int) (urls []string) {
	add := func(region, proxy int) {
		if url := c.Directory[region][proxy%len(c.Directory[region])]; !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	for i := range 3 {
		add(region, proxy+i)
	}
	others := world.ByDistance(region, len(c.Directory))
	for _, other := range others[:min(2, len(others))] {
		add(other, proxy)
	}
	return urls
}

// Gather connects the watchers of the first phase, and returns once all are live.
func (c *Crowd) Gather(ctx context.Context) error {
	for i := range c.Watchers {
		if c.Watchers[i].First == 0 {
			if !c.awaitLive(ctx, connecting*len(c.Watchers[i].Keys)) {
				break
			}
			c.add(i, 0)
		}
	}
	if !c.awaitLive(ctx, 0) {
		return fmt.Errorf("%d of the watchers' keys have no state", c.waiting.Load())
	}
	return nil
}

// awaitLive waits until all trails are live but for some, and reports whether that came about within Patience.
func (c *Crowd) awaitLive(ctx context.Context, except int) bool {
	for end := time.Now().Add(Patience); c.waiting.Load() > int64(except); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(end) {
			return false
		}
	}
	return true
}

// Play has the watchers come and go, around a play that starts at a time of Now. It returns at once.
func (c *Crowd) Play(start time.Duration) {
	for i := range c.Watchers {
		w := &c.Watchers[i]
		if w.First > 0 {
			c.add(i, start+Arrives(&c.Layout.Workload, w, i, len(c.Watchers))-c.Now())
		}
		if w.VisitEvery > 0 {
			c.watching.Go(func() { c.sendVisitors(w, c.exits[i].token, start) })
		}
		if w.Last < len(c.Layout.Phases)-1 {
			c.exits[i].endAt(time.Now().Add(start + c.Layout.Start(w.Last+1) - c.Now()))
		}
	}
}

// Disperse returns when the last watcher has left. The writes of all generators must have had their answers.
func (c *Crowd) Disperse(ctx context.Context) {
	defer context.AfterFunc(ctx, c.stop)()
	c.awaitLive(ctx, 0)
	end := time.Now()
	for i := range c.Watchers {
		if c.Watchers[i].Last == len(c.Layout.Phases)-1 {
			c.exits[i].endAt(end)
		}
	}
	c.watching.Wait()
}

// Close ends all streams.
func (c *Crowd) Close() {
	c.stop()
	c.watching.Wait()
}

// add has a watcher connect after some time.
func (c *Crowd) add(i int, after time.Duration) {
	ctx := c.exits[i].attach(c.ctx)
	if after <= 0 {
		c.waiting.Add(int64(len(c.Watchers[i].Keys))) // at once, so that Gather waits for it
	}
	c.watching.Go(func() {
		if after > 0 {
			select {
			case <-time.After(after):
			case <-ctx.Done():
			}
			c.waiting.Add(int64(len(c.Watchers[i].Keys)))
		}
		c.watch(ctx, &c.Watchers[i])
	})
}

func (c *Crowd) events(ctx context.Context, w *workload.Watcher) iter.Seq2[client.Event, error] {
	names := make([]string, len(w.Keys))
	for i, key := range w.Keys {
		names[i] = string(key)
	}
	return c.clients[[2]int{w.Region, w.Proxy}].Watch(ctx, names...)
}

func (c *Crowd) watch(ctx context.Context, w *workload.Watcher) {
	trails := NewTrails(w, c.Now())
	exit := ctx.Value(exitKey{}).(*exit)
	lapsedOn := make([]int32, len(trails))
	places := make(map[string]int, len(trails))
	for i, key := range w.Keys {
		places[string(key)] = i
	}
	for e, err := range c.events(ctx, w) {
		if err != nil {
			c.Recorder.Violate("a watch was refused: %v", err)
			break
		}
		i := places[e.Key]
		t := trails[i]
		wasLive := t.Live()
		if e.Kind == client.Changed {
			c.Recorder.Shown(t, object.Value{Version: object.Version(e.Version), JSON: e.Value}, c.Now())
		} else {
			t.SetStale(e.Kind == client.Stale, c.Now())
			lapsedOn[i] = exit.lapse()
		}
		if wasLive && !t.Live() {
			c.waiting.Add(1)
		} else if !wasLive && t.Live() {
			c.waiting.Add(-1)
		}
	}
	for i, t := range trails {
		t.Left = fmt.Sprint(context.Cause(ctx))
		if !t.Live() {
			c.waiting.Add(-1)
		}
		if exit.fellSilent(lapsedOn[i]) && t.Stale {
			t.Left += ". Its client had said stale, but only because the lease ran out"
			t.SetStale(false, c.Now())
		}
	}
	c.Recorder.Left(trails...)
}
