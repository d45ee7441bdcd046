package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// manualAlarm rings only when a test says so.
type manualAlarm struct{ set bool }

func (a *manualAlarm) After(time.Duration) { a.set = true }
func (a *manualAlarm) Close()              {}

func TestOperationsStartAFewAtATimeBetweenPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		alarm := &manualAlarm{}
		gate := &turnstile{alarm: alarm}
		var flood, modest, refused atomic.Int64
		arrive := func(token string, count int, started *atomic.Int64) {
			for range count {
				go func() {
					if gate.pass(caller{token: token}) {
						started.Add(1)
					} else {
						refused.Add(1)
					}
				}()
			}
			synctest.Wait()
		}
		poll := func() {
			if !alarm.set {
				t.Fatal("operations wait, and no alarm is set")
			}
			alarm.set = false
			gate.polled()
			synctest.Wait()
		}

		arrive("flood", 4*perPoll, &flood)
		arrive("modest", 3, &modest)
		if flood.Load() != perPoll {
			t.Errorf("%d started before the poller had its turn", flood.Load())
		}
		poll()
		if flood.Load() != 2*perPoll-3 || modest.Load() != 3 {
			t.Errorf("after one poll, %d of the flood and %d of the others have started", flood.Load(), modest.Load())
		}
		time.Sleep(longestTurn + 1)
		poll()
		if refused.Load() != perPoll {
			t.Errorf("%d of those that had waited too long were refused", refused.Load())
		}
		gate.close()
	})
}

func TestATurnstilesOwnAlarmKeepsItTurning(t *testing.T) {
	gate := &turnstile{}
	defer gate.close()
	for range 10 * perPoll {
		gate.pass(caller{}) // it would hang
	}
}
