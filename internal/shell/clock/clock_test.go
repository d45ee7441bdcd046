package clock

import (
	"testing"
	"time"
)

func TestAnAlarmRingsEachTimeItIsSetUntilItIsClosed(t *testing.T) {
	alarm, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	rings, stopped := make(chan time.Duration, 1000), make(chan struct{})
	go func() {
		alarm.Run(func() { rings <- Mono() })
		close(stopped)
	}()
	await := func(due time.Duration) {
		t.Helper()
		for at := time.Duration(0); at < due; {
			select {
			case at = <-rings:
			case <-time.After(time.Minute):
				t.Fatal("it did not ring")
			}
		}
	}
	for _, d := range []time.Duration{5 * time.Millisecond, 0, -time.Second, time.Millisecond} {
		now := Mono()
		alarm.At(now + d)
		await(now + max(d, 0))
		now = Mono()
		alarm.After(d)
		await(now + max(d, 0))
	}
	alarm.Close()
	<-stopped
	alarm.After(0) // harmless, though its file is gone
}

func TestASleeperNeverWakesEarly(t *testing.T) {
	sleeper, err := NewSleeper()
	if err != nil {
		t.Fatal(err)
	}
	defer sleeper.Close()
	for _, d := range []time.Duration{0, 5 * time.Millisecond, -time.Second, time.Microsecond, 2 * time.Millisecond} {
		began := Mono()
		if sleeper.Sleep(d); Mono()-began < d {
			t.Errorf("it woke before %v", d)
		}
	}
}
