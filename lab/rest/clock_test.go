package rest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAttemptIsDatedFromWhenTheLastAnswerWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock clusterClock
		expect := func(header string) {
			t.Helper()
			if got, want := string(clock.date([]byte("GET / HTTP/1.1\r\n\r\n"))), "GET / HTTP/1.1\r\n"+header+"\r\n"; got != want {
				t.Errorf("sent %q, not %q", got, want)
			}
		}
		clock.learn(nil, time.Now())
		expect("")

		sent := time.Now()
		time.Sleep(30 * time.Millisecond)
		clock.learn([]byte("5000"), sent)
		time.Sleep(1500 * time.Microsecond)
		expect("Fletch-Sent: 5032\r\n")

		time.Sleep(trustedFor)
		expect("")
	})
}
