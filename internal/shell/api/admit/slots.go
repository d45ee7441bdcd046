package admit

import (
	"sync"
	"time"
)

// Slots bounds how much of some work each service token has under way. The zero value is ready.
type Slots struct {
	byToken sync.Map // of chan struct{}
}

// Take waits for one of a token's few slots. It reports false if the deadline, unless that is zero, comes first, or unwanted is closed.
func (s *Slots) Take(token string, few int, deadline time.Time, unwanted <-chan struct{}) (release func(), taken bool) {
	found, _ := s.byToken.LoadOrStore(token, make(chan struct{}, few))
	select {
	case found.(chan struct{}) <- struct{}{}:
		return func() { <-found.(chan struct{}) }, true
	case <-after(deadline):
	case <-unwanted:
	}
	return nil, false
}
