package admit

import (
	"net/netip"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/shell/source"
)

// suspicion is how long after the first of them all Suspects are forgotten.
const suspicion = time.Minute

// Suspects is the addresses whose new connections have lately lacked a valid token. They get no FirstRequestCredit.
// Otherwise the listener would wait for their debts, and all other addresses behind them in the kernel. The zero value is empty.
type Suspects struct {
	mu        sync.Mutex
	addresses source.Set
	until     time.Time
}

func (s *Suspects) Add(address netip.Prefix, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !now.Before(s.until) {
		s.addresses, s.until = source.Set{}, now.Add(suspicion)
	}
	s.addresses.Add(address)
}

func (s *Suspects) Has(address netip.Prefix, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.until) && s.addresses.Has(address)
}
