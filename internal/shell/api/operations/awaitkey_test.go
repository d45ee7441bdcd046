package operations

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func TestTheWaitForAKeyTakesHalfOfTheTimeoutAtMost(t *testing.T) {
	const timeout = 200 * time.Millisecond
	for fetchTakes, want := range map[time.Duration]error{timeout / 4: nil, time.Hour: errNoKeyYet} {
		synctest.Test(t, func(t *testing.T) {
			x, fetched, began := &Request{Connection: new(admit.Connection), Timeout: timeout}, make(chan struct{}), time.Now()
			defer time.AfterFunc(fetchTakes, func() { close(fetched) }).Stop()
			err := x.awaitKey(fetched)
			if waited := time.Since(began); !errors.Is(err, want) || waited > timeout/2 || err == nil && x.Timeout != timeout-waited {
				t.Errorf("the wait for a fetch of %v ended after %v with %v, and left %v", fetchTakes, waited, err, x.Timeout)
			}
		})
	}
}
