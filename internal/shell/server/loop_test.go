package server

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/transport"
)

// puppet is a core that does only what a test tells it in a call.
type puppet struct {
	now       node.Clock
	received  int
	synced    atomic.Uint64
	wake, gap time.Duration
	woken     chan struct{}
	swamped   bool
}

func (p *puppet) Begin(now node.Clock) {
	if p.now = now; now.Mono >= p.wake {
		p.wake = math.MaxInt64
		p.woken <- struct{}{}
	}
}
func (p *puppet) Receive(object.ProxyID, wire.Message) { p.received++ }
func (p *puppet) Synced(serial uint64)                 { p.synced.Store(serial) }
func (p *puppet) Finish() *node.Output {
	return &node.Output{Wake: p.wake, Gap: p.gap, Swamped: p.swamped}
}

func startLoop(t *testing.T) (*loop, *puppet) {
	p := &puppet{wake: math.MaxInt64, woken: make(chan struct{}, 1)}
	l, err := newLoop(p, &atlas.Atlas{}, new(wallClock), new(clock.Stopwatch))
	if err != nil {
		t.Fatal(err)
	}
	go l.run(func(*node.Output) {})
	t.Cleanup(l.stop)
	return l, p
}

func TestARoundsClockIsReadAfterItsInputsArrived(t *testing.T) {
	l, p := startLoop(t)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 1000 {
				sent := clock.Mono()
				if at, _ := ask(l, unlimited, func(done func(time.Duration)) { done(p.now.Mono) }); at < sent {
					t.Errorf("a request of %v ran at %v", sent, at)
					return
				}
			}
		})
	}
	callers.Wait()
}

// A process can be paused just before it takes its inputs. Holding the queue's lock
// stops the loop at that point.
func TestAnInputThatArrivesWhileTheLoopIsHeldUpGetsALaterClock(t *testing.T) {
	l, p := startLoop(t)
	for range 5 {
		ask(l, unlimited, func(done func(bool)) { done(true) })
		ranAt := make(chan time.Duration, 1)
		l.mu.Lock()
		l.nudge()
		time.Sleep(20 * time.Millisecond) // for the loop to reach the lock
		arrived := clock.Mono()
		l.queue.calls = append(l.queue.calls, func() { ranAt <- p.now.Mono })
		l.mu.Unlock()
		if at := <-ranAt; at < arrived {
			t.Fatalf("an input's round has a clock from %v before it arrived", arrived-at)
		}
	}
}

func TestTheCoreIsWokenWhetherItsTimeMovesUpOrBack(t *testing.T) {
	l, p := startLoop(t)
	for _, waits := range [][]time.Duration{{0}, {time.Hour, time.Millisecond}, {5 * time.Millisecond, 20 * time.Millisecond}, {-time.Hour}} {
		for _, wait := range waits {
			ask(l, unlimited, func(done func(bool)) { p.wake = p.now.Mono + wait; done(true) })
		}
		for pending := true; pending; {
			select {
			case <-p.woken:
			case <-time.After(time.Minute):
				t.Fatalf("never woken after %v", waits)
			}
			pending, _ = ask(l, unlimited, func(done func(bool)) { done(p.wake != math.MaxInt64 || len(p.woken) > 0) })
		}
	}
}

func TestAFullQueueRefusesClientsAndHoldsPeersBack(t *testing.T) {
	l, p := startLoop(t)
	inside, release := make(chan struct{}), make(chan struct{})
	l.enqueue(func() { close(inside); <-release }, unlimited)
	<-inside
	for range maxRequests {
		l.enqueue(func() {}, maxRequests)
	}
	if _, status := ask(l, maxRequests, func(func(bool)) { t.Error("a refused request ran") }); status != object.Unavailable {
		t.Errorf("got status %d", status)
	}
	l.receive(make([]transport.Envelope, maxMessages))
	passed := make(chan struct{})
	go func() { l.receive(make([]transport.Envelope, 1)); close(passed) }()
	select {
	case <-passed:
		t.Error("a peer was not held back")
	case <-time.After(20 * time.Millisecond):
	}
	close(release)
	<-passed
	if got, _ := ask(l, unlimited, func(done func(int)) { done(p.received) }); got != maxMessages+1 {
		t.Errorf("%d messages arrived", got)
	}
}

func TestAStopNeverRefusesWhatTheCoreHasSeen(t *testing.T) {
	l, _ := startLoop(t)
	if _, status := ask(l, unlimited, func(func(bool)) { go l.stop() }); status != object.TimedOut {
		t.Errorf("a request under way got status %d", status)
	}
	if _, status := ask(l, unlimited, func(func(bool)) {}); status != object.Unavailable {
		t.Errorf("a later request got status %d", status)
	}
}

func TestALongRoundOutlastsNoTimeout(t *testing.T) {
	l, _ := startLoop(t)
	release := make(chan struct{})
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	time.AfterFunc(time.Minute, free)
	if _, status := askWithin(l, unlimited, time.Second, func(done func(bool)) { <-release; done(true) }); status != object.TimedOut {
		t.Errorf("a request under way got status %d", status)
	}
	if _, status := askWithin(l, unlimited, time.Millisecond, func(func(bool)) { t.Error("a refused request ran") }); status != object.Unavailable {
		t.Errorf("a request in the queue got status %d", status)
	}
	free()
	if _, status := ask(l, unlimited, func(done func(bool)) { done(true) }); status != object.Succeeded {
		t.Errorf("after the round, a request got status %d", status)
	}
}

func TestLagWeighsRoundsByTheirLength(t *testing.T) {
	for _, c := range []struct{ round, idle, want time.Duration }{
		{100 * time.Microsecond, 0, 100 * time.Microsecond},
		{4 * time.Millisecond, 0, 4 * time.Millisecond},
		{time.Millisecond, 3 * time.Millisecond, 250 * time.Microsecond},
	} {
		var meter LagMeter
		var lag time.Duration
		for now := time.Duration(0); now < time.Second; now += c.idle + c.round {
			meter.Advance(now+c.idle, 0)
			lag = meter.Advance(now+c.idle+c.round, c.round)
		}
		if (lag - c.want).Abs() > c.want/20 {
			t.Errorf("rounds of %v with pauses of %v: lag %v, want %v", c.round, c.idle, lag, c.want)
		}
	}
}

func TestJoiningGetsPastDeadAndSilentSeedsButNotARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		ask := func(ctx context.Context, seed string) (*atlas.Atlas, error) {
			switch {
			case seed == "silent":
				<-ctx.Done()
			case seed == "strict":
				return nil, pki.ErrRefused
			case seed == "late" && asked.Add(1) > 3:
				return &atlas.Atlas{}, nil
			}
			return nil, errors.New("no answer")
		}
		config := &Config{Seeds: []string{"dead", "silent", "late"}, Log: slog.New(slog.DiscardHandler)}
		began := time.Now()
		if a, err := askSeeds(t.Context(), config, ask); a == nil || time.Since(began) >= joinAttempt {
			t.Errorf("got %v after %v of simulated time", err, time.Since(began))
		}
		config.Seeds = []string{"dead", "strict"}
		if _, err := askSeeds(t.Context(), config, ask); !errors.Is(err, pki.ErrRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func TestJoiningEndsForAnotherAuthorityOnlyIfEverySeedHasOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		ask := func(_ context.Context, seed string) (*atlas.Atlas, error) {
			switch {
			case seed != "late":
				return nil, pki.ErrOtherAuthority
			case asked.Add(1) > 3:
				return &atlas.Atlas{}, nil
			}
			return nil, errors.New("no answer")
		}
		config := &Config{Seeds: []string{"behind", "late"}, Log: slog.New(slog.DiscardHandler)}
		if _, err := askSeeds(t.Context(), config, ask); err != nil {
			t.Errorf("beside a seed that admits it: %v", err)
		}
		config.Seeds = []string{"behind", "foreign", "foreign"}
		if _, err := askSeeds(t.Context(), config, ask); !errors.Is(err, pki.ErrRefused) {
			t.Errorf("with no such seed: %v", err)
		}
	})
}

func TestSpacingRoundsDoesNotLoseTheCoresAlarm(t *testing.T) {
	t.Run("on several processors", spaceRounds)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	t.Run("on one", spaceRounds)
}

func spaceRounds(t *testing.T) {
	l, p := startLoop(t)
	for range 1000 {
		l.enqueue(func() { p.wake, p.gap = p.now.Mono+20*time.Millisecond, 4*time.Millisecond }, unlimited)
	}
	select {
	case <-p.woken:
	case <-time.After(time.Minute):
		t.Fatal("never woken")
	}
}

func TestPausesAreNoBacklog(t *testing.T) {
	var pausing, saturated LagMeter
	for now := time.Duration(0); now < 3*time.Second; now += 100 * time.Millisecond {
		pausing.Advance(now+50*time.Millisecond, 0)
		pausing.Advance(now+100*time.Millisecond, 50*time.Millisecond)
		saturated.Advance(now+50*time.Millisecond, 50*time.Millisecond)
		saturated.Advance(now+100*time.Millisecond, 50*time.Millisecond)
	}
	if got := pausing.Backlog(); got != 0 {
		t.Errorf("a loop that is idle half of the time has a backlog of %v", got)
	}
	if got := saturated.Backlog(); got < 45*time.Millisecond {
		t.Errorf("a loop with nothing but rounds of 50 ms has a backlog of %v", got)
	}
}

// After a freeze, a request may come before the core has had a round.
func TestTheLeaseOnTheAtlasEndsByTheWallClockToo(t *testing.T) {
	l := &loop{wall: new(wallClock)}
	b, now := backend{loop: l}, node.Clock{Mono: clock.Mono(), Wall: l.wall.now()}
	l.freshness.Store(uint32(node.CaughtUp))
	l.freshUntil.set(now.Mono+time.Hour, now)
	l.completeUntil.set(now.Mono+time.Hour, now)
	if b.Freshness() != node.CaughtUp || !b.Complete() {
		t.Fatal("the lease has ended an hour early")
	}
	l.wall.skew.Store((2 * time.Hour).Milliseconds())
	if b.Freshness() == node.CaughtUp || b.Complete() {
		t.Error("the lease outlasts a jump of the wall clock")
	}
}

func TestASyncThatHasEndedWaitsForNoGap(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	l, p := startLoop(t)
	l.enqueue(func() { p.gap = time.Hour; l.synced(7) }, unlimited)
	for began := time.Now(); p.synced.Load() != 7 || !l.spendSpare(time.Hour/2); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the core has heard of sync %d, and rests for %v", p.synced.Load(), time.Duration(l.spare.Load()))
		}
	}
	if l.spendSpare(time.Hour / 2) {
		t.Error("a rest has paid for more than its length")
	}
}
