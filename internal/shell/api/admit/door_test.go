package admit

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

// manualAlarm rings only when a test says so.
type manualAlarm struct{ set bool }

func (a *manualAlarm) After(time.Duration) { a.set = true }
func (a *manualAlarm) Close()              {}

// rounds is a core whose rounds come when a function returns.
type rounds func()

func (r rounds) AwaitRound() { r() }
func (rounds) Hurry()        {}

func (rounds) SpendSpare(time.Duration) bool { return false }

// sleeper is a core with some time to spare.
type sleeper struct {
	rounds
	spare time.Duration
}

func (s *sleeper) SpendSpare(cost time.Duration) bool {
	s.spare -= cost
	return s.spare >= 0
}

// doorstep is a door, and what has become of those who came to it.
type doorstep struct {
	t     *testing.T
	door  Door
	alarm manualAlarm

	mu          sync.Mutex
	started     map[object.Caller]int
	retryAfters []time.Duration
}

func onDoorstep(t *testing.T, test func(*testing.T, *doorstep)) {
	synctest.Test(t, func(t *testing.T) {
		l := &doorstep{t: t, started: map[object.Caller]int{}}
		l.door.alarm, l.door.core = &l.alarm, rounds(func() {})
		l.door.made = time.Now()
		defer l.door.Close()
		test(t, l)
	})
}

func (l *doorstep) arrive(who object.Caller, priority object.Priority, count int) {
	for range count {
		go func() {
			v, _ := l.door.Pass(admission.Claim{Priority: priority, Caller: who, User: true, Cost: admission.ReadCost}, DefaultTimeout)
			l.mu.Lock()
			defer l.mu.Unlock()
			if v.Refused {
				l.retryAfters = append(l.retryAfters, v.RetryAfter)
			} else {
				l.started[who]++
			}
		}()
	}
	synctest.Wait()
}

// poll rings the alarm, some time after it was set.
func (l *doorstep) poll(after time.Duration) {
	if !l.alarm.set {
		l.t.Fatal("operations wait, and no alarm is set")
	}
	l.alarm.set = false
	l.door.polled(l.door.pressedAt + after)
	synctest.Wait()
}

const flood, modest object.Caller = 1, 2

func TestOperationsStartAFewAtATimeBetweenPolls(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.arrive(flood, object.Normal, 4*PerPoll)
		l.arrive(modest, object.Normal, 3)
		if l.started[flood] != PerPoll {
			t.Errorf("%d started before the poller had its turn", l.started[flood])
		}
		l.poll(0)
		if l.started[flood] != 2*PerPoll-3 || l.started[modest] != 3 {
			t.Errorf("after one poll, %d of the flood and %d of the others have started", l.started[flood], l.started[modest])
		}
		l.poll(2 * DoorPatience)
		if left := 4*PerPoll - l.started[flood]; left < PerPoll || len(l.retryAfters) != left {
			t.Errorf("%d of the %d that had waited too long were refused", len(l.retryAfters), left)
		}
		if slices.Sort(l.retryAfters); len(slices.Compact(l.retryAfters)) < PerPoll {
			t.Errorf("they are asked back after %v", l.retryAfters)
		}
	})
}

func TestBuyersPassBrowsersAtTheDoor(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.arrive(flood, object.Low, 3*PerPoll)
		l.arrive(modest, object.High, PerPoll)
		if l.started[modest] != PerPoll {
			t.Errorf("%d buyers have started while browsers wait", l.started[modest])
		}
		for range 2 { // each halves the quota of browsers
			l.arrive(flood, object.Low, PerPoll)
			l.arrive(modest, object.High, PerPoll)
			clear(l.started)
			l.poll(60 * time.Millisecond)
		}
		if browsers := l.started[flood]; browsers == 0 || browsers > PerPoll/4 || l.started[modest] != PerPoll {
			t.Errorf("%d browsers have started beside %d buyers", browsers, l.started[modest])
		}
	})
}

func TestAHandshakeWaitsAtTheDoorUntilThereIsRoomOrItsTimeIsUp(t *testing.T) {
	for busyFor, want := range map[time.Duration]error{2 * DoorPatience: nil, DefaultTimeout * 3 / 4: nil, longestInLine + 2*DefaultTimeout: ErrNoRoom} {
		onDoorstep(t, func(t *testing.T, l *doorstep) {
			lobby, ended := newLobby(1000), make(chan error, 2*PerPoll)
			l.arrive(flood, object.Normal, 2*PerPoll)
			for range cap(ended) {
				go func() {
					ended <- lobby.Enter(&Connection{Socket: Socket{Account: Account{Credit: HandshakeCost}}}, &l.door)
				}()
			}
			if synctest.Wait(); len(ended) > 0 {
				t.Fatalf("%d handshakes passed a full door", len(ended))
			}
			time.Sleep(busyFor)
			for l.poll(busyFor); len(ended) < cap(ended); synctest.Wait() {
				if l.alarm.set {
					l.poll(0)
				}
				time.Sleep(Leeway)
			}
			for range cap(ended) {
				if err := <-ended; !errors.Is(err, want) {
					t.Fatalf("after %v a handshake got %v, and not %v", busyFor, err, want)
				}
			}
		})
	}
}

func TestAClosedDoorLetsEveryoneThrough(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.arrive(flood, object.Low, 3*PerPoll)
		l.door.Close()
		l.arrive(flood, object.Low, 3*PerPoll)
		if l.started[flood] != 6*PerPoll {
			t.Errorf("%d have started", l.started[flood])
		}
	})
}

func TestADoorsOwnAlarmKeepsItsLineMoving(t *testing.T) {
	d := NewDoor(rounds(func() {}))
	defer d.Close()
	for range 10 * PerPoll {
		d.Pass(admission.Claim{}, DefaultTimeout) // it would hang
	}
}

func TestAPollIncludesARoundOfTheCore(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		round := make(chan struct{})
		l.door.core = rounds(func() { <-round })
		l.arrive(flood, object.High, PerPoll+1)
		go l.door.rang()
		synctest.Wait()
		before := l.started[flood]
		close(round)
		synctest.Wait()
		if before != PerPoll || l.started[flood] != PerPoll+1 {
			t.Errorf("%d had started before the round, and %d after it", before, l.started[flood])
		}
	})
}

// restingCore begins a round only when it is hurried.
type restingCore chan struct{}

func (restingCore) SpendSpare(time.Duration) bool { return false }

func (c restingCore) AwaitRound() { <-c }
func (c restingCore) Hurry()      { c <- struct{}{} }

func TestTheCoreRestsUntilSomebodyWaitsAndThatShrinksNoQuota(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.door.core = make(restingCore, 1)
		l.arrive(flood, object.Low, PerPoll)
		polled := make(chan bool, 1)
		go func() { l.door.rang(); polled <- true }()
		if time.Sleep(time.Second); len(polled) > 0 {
			t.Fatal("the core was hurried, though nobody waited")
		}
		l.arrive(modest, object.Low, 1)
		l.arrive(modest, object.Low, PerPoll-1)
		if l.started[modest] != PerPoll {
			t.Errorf("%d have started after the rest", l.started[modest])
		}
	})
}

// openapi.yaml: Fletch-Timeout is "the longest wait ... of which a full proxy spends at most half before it starts the request".
// TestALongRoundOutlastsNoTimeout shows that behind the door. At the door no poll comes while a round lasts.
func TestALongRoundKeepsNobodyAtTheDoorPastHerTimeout(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		const timeout, round = 200 * time.Millisecond, 5 * time.Second
		l.door.core = rounds(func() { time.Sleep(round) })
		l.arrive(flood, object.Normal, PerPoll)
		go l.door.rang()
		began := time.Now()
		l.door.Pass(admission.Claim{Priority: object.Normal, Caller: modest, Cost: admission.WriteCost}, timeout)
		if waited := time.Since(began); waited > timeout+250*time.Millisecond {
			t.Errorf("a request with a timeout of %v waited at the door for %v", timeout, waited)
		}
		time.Sleep(round)
		synctest.Wait()
	})
}

func TestACoresRestPaysForRequestsBeyondTheQuota(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.door.core = &sleeper{func() {}, 100 * leastCost}
		l.arrive(flood, object.Low, 4*PerPoll)
		if l.started[flood] != 100+PerPoll {
			t.Errorf("%d have started", l.started[flood])
		}
	})
}
