package admit

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// manualAlarm rings only when a test says so.
type manualAlarm struct{ set atomic.Bool }

func (a *manualAlarm) After(time.Duration) { a.set.Store(true) }
func (a *manualAlarm) Close()              {}

// helpers is a crew with a goroutine for each job, and a core whose rounds come when a function returns.
type helpers struct {
	round, catchUp, hurry func()
	spare                 time.Duration
	ration                float64
}

func newHelpers() *helpers { return &helpers{round: func() {}, catchUp: func() {}, hurry: func() {}} }

func (h *helpers) Do(job func())           { go job() }
func (h *helpers) CatchUp()                { h.catchUp() }
func (h *helpers) AwaitRound()             { h.round() }
func (h *helpers) NoteCrowd(time.Duration) {}
func (h *helpers) Hurry()                  { h.hurry() }
func (h *helpers) Overflows() bool         { return false }
func (h *helpers) Ration() float64         { return h.ration }

func (h *helpers) SpendSpare(cost time.Duration) bool {
	h.spare -= cost
	return h.spare >= 0
}

// openGate lets everybody through.
func openGate() *Gatekeeper {
	k := NewGatekeeper(newHelpers(), newHelpers(), 1)
	k.Close()
	return k
}

// forecourt is a gate, and what has become of those who came to it.
type forecourt struct {
	*helpers
	keeper           *Gatekeeper
	alarm            manualAlarm
	started, refused atomic.Int64
}

// perSlice is how many start in one, when nothing takes any time but what it is charged.
const perSlice = int64((Slice + passCost - 1) / passCost)

func inForecourt(t *testing.T, test func(*testing.T, *forecourt)) {
	synctest.Test(t, func(t *testing.T) {
		f := &forecourt{helpers: newHelpers()}
		f.keeper = NewGatekeeper(f.helpers, f.helpers, 1)
		f.keeper.alarm = &f.alarm
		defer f.keeper.Close()
		test(t, f)
	})
}

func (f *forecourt) arrive(count int64) {
	for range count {
		go func() {
			if _, refused := f.keeper.Pass(shoppers, DefaultTimeout); refused {
				f.refused.Add(1)
			} else {
				f.started.Add(1)
			}
		}()
		synctest.Wait()
	}
}

func (f *forecourt) ring(t *testing.T) {
	if !f.alarm.set.Swap(false) {
		t.Fatal("operations wait, and no alarm is set")
	}
	go f.keeper.rang()
	synctest.Wait()
}

func TestReadingTheRequestsThatATrunkKeepsIsNoChore(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		k := f.keeper
		read := &Visit{Step: Step[Visitor]{Task: Read, Since: k.now(), shared: true}}
		k.latest, k.began, k.queued = read, k.now(), true
		for i := range 4 {
			part := read.For(newSleeper(0))
			if k.TurnsAway(&part, shoppers); i == 0 {
				k.Wait(&part, shoppers, DefaultTimeout)
			}
			time.Sleep(time.Millisecond)
		}
		if k.settle(k.now()); k.gate.used != time.Millisecond || k.gate.credit != -3*time.Millisecond {
			t.Errorf("of 4 ms for four requests, one of which is kept, the slice has paid %v and the chores %v", k.gate.used, -k.gate.credit)
		}
	})
}

func TestOperationsStartAFewAtATimeBetweenPolls(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		if f.arrive(4 * perSlice); f.started.Load() != perSlice {
			t.Errorf("%d started before the poller had its turn", f.started.Load())
		}
		if f.ring(t); f.started.Load() != 2*perSlice {
			t.Errorf("after one poll, %d have started", f.started.Load())
		}
		if time.Sleep(2 * GatePatience); f.refused.Load() != 2*perSlice {
			t.Errorf("%d of the %d that had waited too long were refused", f.refused.Load(), 2*perSlice)
		}
	})
}

func TestAPollIncludesTheCrewsJobsAndARoundOfTheCore(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		done := make(chan struct{})
		defer close(done)
		f.round, f.catchUp = func() { <-done }, func() { <-done }
		f.arrive(perSlice + 1)
		f.ring(t)
		for part := range 2 {
			if f.started.Load() != perSlice {
				t.Fatalf("the next slice began after %d parts of the poll", part)
			}
			done <- struct{}{}
			synctest.Wait()
		}
		if f.started.Load() != perSlice+1 {
			t.Error("the next slice has not begun")
		}
	})
}

func TestTheCoreRestsUntilSomebodyWaits(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		hurried := make(chan struct{}, 1)
		f.round, f.hurry = func() { <-hurried }, func() { hurried <- struct{}{} }
		f.arrive(perSlice)
		f.ring(t)
		if time.Sleep(time.Second); !f.keeper.polling {
			t.Fatal("the core was hurried, though nobody waited")
		}
		if f.arrive(perSlice); f.started.Load() != 2*perSlice {
			t.Errorf("%d have started after the rest", f.started.Load())
		}
	})
}

func TestACoresRestPaysForRequestsBeyondTheSlice(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		f.spare = Slice
		if f.arrive(4 * perSlice); f.started.Load() < 2*perSlice-1 || f.started.Load() > 2*perSlice {
			t.Errorf("%d have started", f.started.Load())
		}
	})
}

// openapi.yaml: Fletch-Timeout is "the longest wait ... of which a full proxy spends at most half before it starts the request".
// TestALongRoundOutlastsNoTimeout shows that behind the gate. At the gate no poll ends while a round lasts.
func TestALongRoundKeepsNobodyAtTheGatePastHerTimeout(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		const timeout, round = 200 * time.Millisecond, 5 * time.Second
		f.round = func() { time.Sleep(round) }
		f.arrive(perSlice)
		f.ring(t)
		began := time.Now()
		f.keeper.Pass(Claim{Priority: object.Normal}, timeout)
		if waited := time.Since(began); waited > timeout {
			t.Errorf("a request with a timeout of %v waited at the gate for %v", timeout, waited)
		}
		time.Sleep(round)
	})
}

func TestAClosedGateLetsEveryoneThrough(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		f.arrive(3 * perSlice)
		f.keeper.Close()
		if f.arrive(3 * perSlice); f.started.Load() != 6*perSlice {
			t.Errorf("%d have started", f.started.Load())
		}
	})
}

func TestAGatesOwnAlarmKeepsItsLineMoving(t *testing.T) {
	k := NewGatekeeper(newHelpers(), newHelpers(), 1)
	k.patience = time.Hour
	defer k.Close()
	for range 10 * perSlice {
		k.Pass(Claim{}, 2*time.Hour) // it would hang
	}
}

// blocker is a connection whose read waits, as for the throttle.
type blocker chan struct{}

func (b blocker) Take(*Visit) { <-b }

func TestAStepThatBlocksHoldsUpNoOther(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		b := make(blocker)
		defer close(b)
		for range 100 {
			f.keeper.Notice(b, Users, 0)
		}
		synctest.Wait()
		time.Sleep(time.Second)
		if f.arrive(perSlice); f.started.Load() != perSlice {
			t.Errorf("%d have started", f.started.Load())
		}
	})
}

// A crowded gate refuses a client that has closed its half of the connection.
func TestAGateIsCrowdedOnlyIfManyWait(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		f.arrive(perSlice + 1)
		if f.ring(t); f.keeper.Crowded() {
			t.Error("it is crowded by one")
		}
		f.arrive(2 * perSlice)
		if f.ring(t); !f.keeper.Crowded() {
			t.Error("it is not crowded by a slice's worth")
		}
	})
}

func TestAProxyThatIsShortOfTimeRationsHandshakes(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		const cores, length = 0.5, 2 * time.Second
		f.arrive(perSlice)                                         // and no poll ends
		f.ration, f.keeper.gate.creditedAt = cores, f.keeper.now() // with nothing saved up
		lobby, began := newLobby(100_000), time.Now()
		var spent time.Duration
		for ; time.Since(began) < length; spent += HandshakeCost {
			must(t, lobby.Enter(&Connection{Socket: Socket{Account: Account{Credit: HandshakeCost}}}, f.keeper))
		}
		if share := spent.Seconds() / (length.Seconds() * cores); share < choreShare*0.9 || share > choreShare*1.1 {
			t.Errorf("handshakes got %.2f of its time", share)
		}
	})
}

// reader is a connection with a request, which counts what becomes of it.
type reader struct{ *forecourt }

func (r reader) Take(v *Visit) {
	time.Sleep(100 * time.Microsecond)
	if r.keeper.Enters(v) {
		r.started.Add(1)
	} else {
		r.refused.Add(1)
	}
}

func TestSpareCoresReadWhatTheShareCannotAndStartNothing(t *testing.T) {
	const crowd = 1000
	for _, c := range []struct {
		cores  int
		ration float64
		read   int64
	}{{4, 0, crowd}, {3, 0, 0}, {4, 2, 0}} {
		inForecourt(t, func(t *testing.T, f *forecourt) {
			f.ration, f.keeper.clerks = c.ration, clerksFor(c.cores)
			f.keeper.gate.credit, f.keeper.gate.creditedAt = -time.Hour, f.keeper.now()
			f.arrive(perSlice) // and no poll ends
			stuck := make(blocker)
			for range mostClerks {
				f.keeper.Notice(stuck, Users, 0)
			}
			for range crowd {
				f.keeper.Notice(reader{f}, Users, 0)
			}
			time.Sleep(shortWait)
			if f.refused.Load() != c.read || f.started.Load() != perSlice {
				t.Errorf("with %d cores and a ration of %v, %d were read and %d started", c.cores, c.ration, f.refused.Load(), f.started.Load()-perSlice)
			}
			close(stuck)
			f.keeper.Close()
			time.Sleep(3 * clerksStay)
		})
	}
}

func TestAHandshakeWaitsUntilItsTimeIsUp(t *testing.T) {
	inForecourt(t, func(t *testing.T, f *forecourt) {
		f.arrive(perSlice)
		f.keeper.mu.Lock()
		f.keeper.queued = true // as if its crew never came to it
		f.keeper.mu.Unlock()
		began := time.Now()
		if err := newLobby(1).Enter(new(Connection), f.keeper); !errors.Is(err, ErrNoRoom) || time.Since(began) != longestInLine {
			t.Errorf("after %v a handshake got %v", time.Since(began), err)
		}
	})
}
