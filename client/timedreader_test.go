package client

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestALateAlarmDoesNotProlongASilence(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{time.Second: watchSilence, time.Minute: time.Minute + realWait} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			stream, proxy := io.Pipe()
			r := newTimedReader(&opening{stream: stream, cancel: func() { _ = proxy.Close() }}, &lease{ends: began}, func() {})
			defer r.close()
			r.alarm.C = time.After(late)
			if _, _ = r.Read(make([]byte, 1)); time.Since(began) != want {
				t.Errorf("with an alarm after %v, it hung up after %v", late, time.Since(began))
			}
		})
	}
}
