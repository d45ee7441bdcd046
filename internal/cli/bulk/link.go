package bulk

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/halden-market/fletch/client"
)

// link bounds the requests under way to as many as cross in time. After a timeout, one goes alone.
// Each answer then makes room for one more, up to a limit that each such setback lowers.
type link struct {
	mu                 sync.Mutex
	room               sync.Cond
	size, most, flying int
	setbacks           int // requests that began before the last of these say nothing new
}

func newLink(most int) *link {
	l := &link{size: most, most: most}
	l.room.L = &l.mu
	return l
}

// enter waits for room for a request. Its caller then tells how that ended, and learns whether it might do better with less company.
func (l *link) enter() (leave func(error) (again bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.flying >= l.size {
		l.room.Wait()
	}
	l.flying++
	setbacks, alone := l.setbacks, l.size == 1
	return func(err error) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		late := timedOut(err)
		switch {
		case setbacks != l.setbacks:
		case late:
			l.size, l.most = 1, max(l.flying/2, min(l.most/2, leastWindow), 1)
			l.setbacks++
		case l.size < l.most:
			l.size++
			l.room.Signal()
		}
		l.flying--
		l.room.Signal()
		return late && !alone
	}
}

// timedOut reports whether a request, or its answer, did not arrive in time.
func timedOut(err error) bool {
	e, failed := errors.AsType[*client.Error](err)
	return failed && (e.Status == http.StatusRequestTimeout || e.Status == 0 && errors.Is(err, context.DeadlineExceeded))
}
