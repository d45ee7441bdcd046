package api

import (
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

// doorstep is a door, and what has become of those who came to it.
type doorstep struct {
	t     *testing.T
	door  door
	alarm manualAlarm

	mu          sync.Mutex
	started     map[object.Caller]int
	retryAfters []time.Duration
}

func onDoorstep(t *testing.T, test func(*testing.T, *doorstep)) {
	synctest.Test(t, func(t *testing.T) {
		l := &doorstep{t: t, started: map[object.Caller]int{}}
		l.door.alarm = &l.alarm
		defer l.door.close()
		test(t, l)
	})
}

func (l *doorstep) arrive(who object.Caller, priority object.Priority, count int) {
	for range count {
		go func() {
			v := l.door.pass(admission.Claim{Priority: priority, Caller: who, User: true, Cost: admission.ReadCost})
			l.mu.Lock()
			defer l.mu.Unlock()
			if v.refused {
				l.retryAfters = append(l.retryAfters, v.retryAfter)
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
	l.door.polled(l.door.setAt + after)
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
		l.poll(0)
		if browsers := l.started[flood] - PerPoll; browsers == 0 || browsers > PerPoll/4 {
			t.Errorf("%d browsers have started beside %d buyers", browsers, l.started[modest])
		}
	})
}

func TestAClosedDoorLetsEveryoneThrough(t *testing.T) {
	onDoorstep(t, func(t *testing.T, l *doorstep) {
		l.arrive(flood, object.Low, 3*PerPoll)
		l.door.close()
		l.arrive(flood, object.Low, 3*PerPoll)
		if l.started[flood] != 6*PerPoll {
			t.Errorf("%d have started", l.started[flood])
		}
	})
}

func TestADoorsOwnAlarmKeepsItsLineMoving(t *testing.T) {
	d := &door{}
	defer d.close()
	for range 10 * PerPoll {
		d.pass(admission.Claim{}) // it would hang
	}
}

func TestACallerAsksForAPriorityInAHeader(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/objects/a", "1", "Fletch-Priority: urgent"), 400, "Fletch-Priority")
	h.expectUntouched()
	for i, name := range object.Priorities {
		h.expect(h.send("PUT /v1/objects/a", "1", "Fletch-Priority: "+name), 200, "")
		h.fake.mu.Lock()
		got := h.fake.ops[i].Priority
		h.fake.mu.Unlock()
		if got.String() != name {
			t.Errorf("%s was submitted as %s", name, got)
		}
	}
}
