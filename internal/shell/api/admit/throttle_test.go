package admit

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareHalfAProcessorWhateverTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Microsecond
		th, closed := ofFirstCore(halfCore), make(chan struct{})
		var all sync.WaitGroup
		stop := sync.OnceFunc(func() { close(closed); all.Wait(); time.Sleep(time.Second) })
		defer stop()
		flood := func(token string, connections int) *atomic.Int64 {
			done := new(atomic.Int64)
			for range connections {
				all.Go(func() {
					for th.Wait(Caller{Name: token}, cost, closed) == nil {
						done.Add(int64(cost))
					}
				})
			}
			return done
		}
		many, few := flood("many", 1000), flood("few", 20)
		time.Sleep(time.Second)
		for _, done := range []*atomic.Int64{many, few} {
			if got := time.Duration(done.Load()); (got - time.Second/4).Abs() > Burst {
				t.Fatalf("in a second, one of two callers got %v", got)
			}
		}
		began := time.Now()
		must(t, th.Wait(Caller{Name: "newcomer"}, cost, nil))
		if wait := time.Since(began); wait > Burst {
			t.Errorf("a newcomer waited %v", wait)
		}
		stop()
		th.mu.Lock()
		defer th.mu.Unlock()
		if len(th.queues) > 0 || th.turns.Len() > 0 {
			t.Error("closed connections are still in the queue")
		}
	})
}

func TestAHandshakePaysJustBeforeItsCryptography(t *testing.T) {
	server, client := selfSigned()
	PayForHandshakes(server)
	for credit, want := range map[time.Duration]error{HandshakeCost / 2: net.ErrClosed, 2 * HandshakeCost: nil} {
		near, far := net.Pipe()
		go func() { _ = tls.Client(far, client).Handshake(); _ = far.Close() }()
		choked := chokedFor(time.Hour)
		s := &Socket{Conn: near, Account: Account{throttle: choked, closed: make(chan struct{}), Credit: credit}}
		close(s.closed)
		if err := tls.Server(s, server).Handshake(); !errors.Is(err, want) {
			t.Errorf("with a credit of %v: %v, want %v", credit, err, want)
		}
		_ = near.Close()
	}
}

func TestWaitingForTheThrottleDoesNotMakeAnUploadSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		th := chokedFor(time.Minute)
		c := &Connection{Socket: Socket{Conn: near, Account: Account{throttle: th}}}
		u := NewUploads(100, time.Second)
		u.Grow(u.Begin("a", "", c), 50)
		must(t, c.Socket.Spend(SyscallCost))
		later := u.Begin("a", "", &Connection{})
		if u.Grow(later, 50) {
			t.Error("an upload was cut off for the throttle's delay")
		}
		time.Sleep(time.Second)
		if !u.Grow(later, 50) {
			t.Error("an upload was not cut off for its own")
		}
	})
}

func TestATurnCoversTheStepsOfOneRequestAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, crowd = Burst / 2, 100
		th, closed := ofFirstCore(halfCore), make(chan struct{})
		var all sync.WaitGroup
		defer func() { close(closed); all.Wait(); time.Sleep(time.Second) }()
		near, far := net.Pipe()
		all.Go(func() { _, _ = far.Write([]byte("ab")) })
		s := &Socket{Conn: near, Account: Account{throttle: th}}
		// waits reports whether something waits behind a crowd of newcomers that has come just before it.
		waits := func(do func()) bool {
			for range crowd {
				all.Go(func() { _ = th.Wait(Caller{Name: rand.Text()}, cost, closed) })
			}
			synctest.Wait()
			began := time.Now()
			do()
			return time.Since(began) > crowd/2*Burst
		}
		read, step := func() { _, _ = s.Read(make([]byte, 1)) }, func() { must(t, s.Spend(cost)) }
		waits(read)
		if waits(step) || !waits(read) {
			t.Fatal("a turn should cover the step after a read, and not the next read")
		}
		for i := range stepsPerTurn + 1 {
			if waits(step) != (i == stepsPerTurn) {
				t.Fatalf("a turn has %d further steps, but step %d says otherwise", stepsPerTurn, i)
			}
		}
	})
}

func TestAnOperationPaysForCheckingOneOrdinaryToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Account{throttle: ofFirstCore(halfCore)}
		// waits reports whether something that follows an operation needs the throttle.
		waits := func(spend func(time.Duration) error, costs ...time.Duration) bool {
			a.throttle.Choke(time.Second)
			a.EarnCredit()
			began := time.Now()
			for _, cost := range costs {
				must(t, spend(cost))
			}
			return time.Since(began) > 0
		}
		if waits(a.SpendOnToken, tokenCredit) {
			t.Error("an ordinary token has waited")
		}
		if !waits(a.SpendOnToken, tokenCredit, tokenCredit) || !waits(a.Spend, tokenCredit) {
			t.Error("the credit for a token has paid for more")
		}
	})
}

func TestALateTimerIsMadeUpForByOneBurstAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiters, perBurst = 100, 10
		th := chokedFor(-time.Minute)
		for range waiters {
			th.add(Caller{}, &waiter{cost: Burst / 2 / perBurst, ready: make(chan struct{})})
		}
		th.mu.Lock()
		th.release()
		released := waiters - th.first().queue.waiters.Len()
		th.mu.Unlock()
		if released != 2*perBurst {
			t.Errorf("%d were let through, where a burst is %d", released, perBurst)
		}
		time.Sleep(time.Second)
	})
}

// overwork has some connections work as fast as a throttle lets them, each step for so long though it pays for less.
// It returns the cores that they used in the second of two seconds, and the most that ever worked at once.
func overwork(th *Throttle, estimate, takes time.Duration) (cores float64, atOnce int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	working, began, closed := 0, time.Now(), make(chan struct{})
	for range 100 {
		all.Go(func() {
			a := &Account{throttle: th, closed: closed, caller: Caller{Name: rand.Text()}, timed: true}
			for ; a.Spend(estimate) == nil && time.Since(began) < 2*time.Second; a.Rest() {
				mu.Lock()
				working++
				atOnce = max(atOnce, working)
				if time.Since(began) >= time.Second {
					cores += takes.Seconds()
				}
				mu.Unlock()
				time.Sleep(takes)
				mu.Lock()
				working--
				mu.Unlock()
			}
			a.Rest()
		})
	}
	time.Sleep(2 * time.Second)
	close(closed)
	all.Wait()
	time.Sleep(3 * time.Second)
	return cores, atOnce
}

func TestStrangersGetTheirShareOfTheCoresHoweverWrongTheEstimates(t *testing.T) {
	for cores, share := range map[int]float64{1: 0.5, 2: 0.5, 3: 4. / 3, 4: 2, 64: 4} {
		for _, estimate := range []time.Duration{10 * time.Microsecond, time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				th := NewShares(cores).Arrivals
				got, atOnce := overwork(th, estimate, time.Millisecond)
				if got > 1.01*share || got < 0.95*share || float64(atOnce) >= share+1 {
					t.Errorf("of %d cores, work that was estimated at %v took %.2f, and %d at once", cores, estimate, got, atOnce)
				}
				th.mu.Lock()
				defer th.mu.Unlock()
				if th.cores != halfCore || th.borrowing || th.seated != 0 {
					t.Errorf("afterwards the throttle gives out %v cores, and %d seats are taken", th.cores, th.seated)
				}
			})
		}
	}
}

func TestTheSharesLeaveOperationsHalfACoreAtLeast(t *testing.T) {
	if s := NewShares(1); s.Arrivals != s.Other || s.Writers != s.Other || s.Other.share != halfCore {
		t.Error("a single core has more than one share")
	}
	for cores := 2; cores <= 64; cores++ {
		s := NewShares(cores)
		if left := float64(cores) - s.Arrivals.share - s.Writers.share - s.Other.share; left < 0.499 {
			t.Errorf("of %d cores, %.2f are left", cores, left)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func selfSigned() (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	client = s.Client().Transport.(*http.Transport).TLSClientConfig
	client.ServerName = "127.0.0.1"
	return s.TLS, client
}

func chokedFor(lasts time.Duration) *Throttle {
	th := ofFirstCore(halfCore)
	th.Choke(lasts)
	return th
}

func TestAStrangerWhoDripsSoonStopsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes = 100
		near, far := net.Pipe()
		go func() { _, _ = far.Write(make([]byte, bytes)) }()
		shares, c := NewShares(4), new(Connection)
		c.Open(near, c.Address, shares)
		for i := range bytes {
			if arriving := c.Socket.throttle == shares.Arrivals; i < 50 && !arriving || i > 70 && arriving {
				t.Errorf("after %d bytes, she is arriving: %v", i, arriving)
			}
			_, _ = c.Socket.Read(make([]byte, 1))
		}
	})
}
