package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyARevocationOutlastsTheLastAnswerTimeOfARevokedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHall(t, 10)
		writing, revoking := l.service("leaked"), l.service("leaked")
		writing.Commit()
		revoking.Commit()
		revoking.Revoking.Store(true)
		expectAfter := func(wait time.Duration, open ...*Connection) {
			t.Helper()
			time.Sleep(wait)
			l.Dismiss(func(Credential) bool { return true })
			if l.expectOpen("the token", open...); l.Count() != len(open) {
				t.Errorf("%d connections are open, and not %d", l.Count(), len(open))
			}
		}
		expectAfter(0, writing, revoking)
		expectAfter(lastAnswerTime/2, writing, revoking)
		expectAfter(time.Second-lastAnswerTime/2, revoking) // one of the two seconds that are promised
		revoking.Revoking.Store(false)
		expectAfter(lastAnswerTime/2, revoking)
		expectAfter(lastAnswerTime)
	})
}
