package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// execServices implements exec.Node: it is what the executors of one proxy share.
type execServices struct {
	*dispatcher
	clock       *Clock // of the round under way
	modules     modules
	calls       *callTallies
	throttles   *budget.Throttles
	memoryLimit *int
}

func (s *execServices) Lag() time.Duration { return max(s.clock.Lag, s.queue.wait()) }

func (s *execServices) Throttles() *budget.Throttles { return s.throttles }

func (s *execServices) Share() int { return *s.memoryLimit }

func (s *execServices) Module(name string, version uint64) *procedure.Module {
	if module, have := s.modules.find(s.env, name, s.Share()); have >= version {
		return module
	}
	return nil
}

func (s *execServices) Called(call *object.Call, status object.Status, fault string) {
	s.calls.count(call, status, fault)
}
