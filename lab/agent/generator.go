package agent

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/rest"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// Plan is a generator's share of a run.
type Plan struct {
	Run string
	// Number tells the generators of a run apart, which may share a folder.
	Number int
	Access
	// Layout is a workload.Layout as JSON, which unlike gob tells 0 from nothing.
	Layout []byte
	// Share has the proxies whose shoppers it plays, and WatcherShare those whose watchers. Either may have none.
	Share, WatcherShare workload.Share
	Directory           load.Directory
	NoDelays, HTTP2     bool
	Rules               load.Rules
	// IssuerKey, if set, is an issuer.Key as JSON, with which to sign each shopper a token.
	IssuerKey []byte
}

// Generator plays a share of the shoppers, and keeps their history in a file.
type Generator struct {
	agent *Agent

	mu   sync.Mutex
	work *work // nil until Prepare
}

// work is a generator that has its plan.
type work struct {
	plan     Plan
	layout   *workload.Layout
	shoppers *workload.Shoppers
	client   *rest.Client
	driver   *load.Driver
	crowd    *watchers.Crowd
	idlers   idlers
	history  *history.Writer
	file     string
	limit    int // of connections
	tune     bool
	untune   func() // at the end of Disperse

	mu      sync.Mutex
	state   State
	running sync.WaitGroup
}

// Stage is a step of a run. All generators finish one before any starts the next.
type Stage int

// The stages, in order.
const (
	Load Stage = iota + 1
	Warm
	Play
	Disperse // the watchers and the idle shoppers
	Resolve
	Audit
	Seal // closes the history
)

func (s Stage) String() string {
	return [...]string{"idle", "load", "warm", "play", "disperse", "resolve", "audit", "seal"}[s]
}

// Cue starts a stage.
type Cue struct {
	Stage Stage
	At    time.Duration // when Play starts, on the generator's clock
}

// State is how far a generator has come.
type State struct {
	Stage Stage
	Done  bool
	Error string
	load.Progress
	Failures []report.Failure
	Idle     report.Idle // from the end of Disperse
}

// Prepare takes the plan. It does nothing the second time.
func (g *Generator) Prepare(plan Plan, _ *None) error {
	dir, err := g.agent.folder(plan.Run)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil && g.work == nil {
		g.work, err = newWork(plan, filepath.Join(dir, "history-"+strconv.Itoa(plan.Number)), g.agent.config.Tune)
	}
	return err
}

// mostSharedAttempts bounds a generator's memory, where files do not.
const mostSharedAttempts = 1 << 18

func newWork(plan Plan, file string, tune bool) (*work, error) {
	w := &work{plan: plan, file: file, limit: connectionLimit(), tune: tune, untune: func() {}}
	trust, err := plan.Trust()
	if err == nil {
		err = json.Unmarshal(plan.Layout, &w.layout)
	}
	if err == nil {
		w.history, err = history.Create(file)
	}
	if err != nil {
		return nil, err
	}
	w.shoppers = w.layout.ShoppersOf(plan.Share)
	if err := w.gatherCrowd(trust); err != nil {
		return nil, errors.Join(err, w.history.Close())
	}
	w.client = rest.New(plan.Bundle.AdminToken, trust, w.limit)
	w.client.Direct, w.client.HTTP2 = w.layout.Direct, plan.HTTP2
	attempts := w.limit * 3 / 4 // some connections are always idle at the wrong proxy
	if plan.HTTP2 {
		attempts = mostSharedAttempts
	}
	w.driver = load.New(load.Config{
		System: w.client, Shoppers: w.shoppers, Directory: plan.Directory,
		History: w.history, Attempts: attempts, Delays: !plan.NoDelays, Rules: plan.Rules,
		Receipts: plan.Bundle.Settings.Receipts, Answered: w.crowd.Recorder.Answered, Direct: w.layout.Direct, Batches: true,
	})
	return w, nil
}

// gatherCrowd makes the share's watchers, and sets their connections aside.
func (w *work) gatherCrowd(trust *tls.Config) (err error) {
	all := w.layout.Watchers()
	recorder := watchers.NewRecorder(all, func(read history.Record) { w.history.Write(&read) })
	own := slices.DeleteFunc(all, func(other workload.Watcher) bool {
		return !slices.Contains(w.plan.WatcherShare[other.Region], other.Proxy)
	})
	streams := watchers.Connections(w.layout, own)
	if most := w.limit * 3 / 4; streams > most {
		return fmt.Errorf("this generator has files for %d watchers, and was dealt %d: use more generators", most, streams)
	}
	w.limit -= streams
	w.crowd, err = watchers.NewCrowd(watchers.Config{
		Layout: w.layout, Watchers: own, Recorder: recorder, Directory: w.plan.Directory,
		Token: w.plan.Bundle.AdminToken, TLS: trust, Now: func() time.Duration { return w.driver.Now() },
	})
	return err
}

// connectionLimit leaves a tenth of the process's files for everything else.
func connectionLimit() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 1<<17)) * 9 / 10
}

// with runs a call that needs the plan.
func (g *Generator) with(call func(*work) error) error {
	g.mu.Lock()
	w := g.work
	g.mu.Unlock()
	if w == nil {
		return errors.New("this generator has no plan: if it has restarted, its history is lost")
	}
	return call(w)
}

// Now reads the clock of the generator's history.
func (g *Generator) Now(_ None, now *time.Duration) error {
	return g.with(func(w *work) error { *now = w.driver.Now(); return nil })
}

// Route tells the shoppers that proxies have come or gone.
func (g *Generator) Route(directory load.Directory, _ *None) error {
	return g.with(func(w *work) error { w.driver.Route(directory); return nil })
}

// Cut has Play offer no more operations.
func (g *Generator) Cut(None, *None) error {
	return g.with(func(w *work) error { w.driver.Cut(); return nil })
}

// Begin starts a stage, unless it has been started already.
func (g *Generator) Begin(cue Cue, _ *None) error {
	return g.with(func(w *work) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if cue.Stage > w.state.Stage {
			w.state = State{Stage: cue.Stage}
			w.running.Go(func() { w.finish(w.perform(g.agent.ctx, cue)) })
		}
		return nil
	})
}

func (w *work) perform(ctx context.Context, cue Cue) error {
	switch cue.Stage {
	case Load:
		var both errgroup.Group
		both.Go(w.logIn)
		both.Go(func() error { return w.driver.Load(ctx) })
		return both.Wait()
	case Warm:
		return errors.Join(w.idlers.gather(ctx, w.plan, w.layout), w.crowd.Gather(ctx), w.warm())
	case Play:
		if w.tune {
			w.untune = w.driver.Tune(len(w.crowd.Watchers))
		}
		w.crowd.Play(cue.At)
		return w.driver.Play(ctx, cue.At)
	case Disperse:
		defer w.untune()
		w.crowd.Disperse(ctx)
		return errors.Join(w.idlers.disperse(), ctx.Err())
	case Resolve:
		return w.driver.Resolve(ctx)
	case Audit:
		return w.driver.Audit(ctx)
	case Seal:
		return errors.Join(w.history.Close(), w.client.Garbled())
	}
	return fmt.Errorf("no stage %d", int(cue.Stage))
}

func (w *work) logIn() (err error) {
	if w.plan.IssuerKey == nil {
		return nil
	}
	key := new(issuer.Key)
	if err := json.Unmarshal(w.plan.IssuerKey, key); err != nil {
		return err
	}
	if w.client.Tokens, err = rest.SignTokens(key, w.shoppers); err != nil {
		return err
	}
	return w.crowd.LogIn(func(subject string) (string, error) { return rest.SignToken(key, subject) })
}

func (w *work) finish(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.state.Done = true
	if err != nil {
		w.state.Error = err.Error()
	}
}

// warm opens as many connections as each proxy's shoppers will use if a usual
// operation takes 50 ms, and one of a sale 300 ms. With TLS a new one is costly, and real
// shoppers have theirs already. So there are enough for a hiccup of a second, as far as files allow.
// Streams need no files, so HTTP/2 gets enough for a whole surge to hang.
func (w *work) warm() error {
	const strays = 0.2 // of a proxy's operations may go to the others of its region
	hiccup, room := 0.0, w.limit*3/4
	if w.plan.HTTP2 {
		hiccup, room = 5, mostSharedAttempts
	} else if w.plan.TLS {
		hiccup = 1
	}
	wanted, total := map[string]float64{}, 0.0
	for _, seat := range w.shoppers.Seats() {
		urls := w.plan.Directory[seat.Region]
		n := (0.05+hiccup)*seat.Usual + max(0.3, hiccup)*seat.Sales
		wanted[urls[seat.Proxy]] += n
		for _, url := range urls {
			wanted[url] += n * strays / float64(len(urls))
		}
		total += n * (1 + strays)
	}
	least := min(8, room/max(len(wanted), 1))
	scale := min(1, float64(room-least*len(wanted))/(total+1))
	var all errgroup.Group
	var warmed atomic.Int32
	for url, n := range wanted {
		all.Go(func() error {
			err := w.client.Warm(url, least+int(n*scale))
			if err == nil {
				warmed.Add(1)
			}
			return err
		})
	}
	if err := all.Wait(); int(warmed.Load()) <= len(wanted)/2 {
		return err
	}
	return nil // the shoppers of a sick proxy connect during the play, and that counts in their waits
}

// Poll says how far the generator has come.
func (g *Generator) Poll(_ None, state *State) error {
	return g.with(func(w *work) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		*state = w.state
		state.Progress, state.Failures = w.driver.Progress(), w.driver.Failures()
		state.Idle = w.idlers.counted()
		return nil
	})
}

// Samples returns a page of measurements, which is empty after the last.
func (g *Generator) Samples(page int, samples *[]report.Sample) error {
	return g.with(func(w *work) error {
		if pages := w.driver.Samples(); 0 <= page && page < len(pages) {
			*samples = pages[page]
		}
		return nil
	})
}

// Watched returns a page of the notes on watchers, which is empty after the last.
func (g *Generator) Watched(page int, notes *watchers.Notes) error {
	return g.with(func(w *work) error { *notes = w.crowd.Recorder.Notes().Page(max(page, 0)); return nil })
}

// History returns a piece of the sealed history, which is empty after the last.
func (g *Generator) History(offset int64, piece *[]byte) error {
	return g.with(func(w *work) error {
		file, err := os.Open(w.file)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		*piece, err = io.ReadAll(io.NewSectionReader(file, offset, 2<<20))
		return err
	})
}

func (g *Generator) close() {
	_ = g.with(func(w *work) error {
		w.running.Wait()
		w.crowd.Close()
		w.client.Close()
		return w.history.Close()
	})
}
