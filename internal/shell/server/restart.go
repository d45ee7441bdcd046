package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/shell/restart"
)

// ErrRestart ends Run once the proxy has stepped aside, and asks its caller to execute the program anew.
var ErrRestart = errors.New("asked to restart")

func (s *server) newRestarts() *restart.Service {
	return restart.New(restart.Config{Self: s.self, Atlas: s.Atlas, Obstacle: s.restartObstacle, WarmAt: time.Now().Add(restart.WarmUp)})
}

// restartObstacle asks what the manual has an operator ask: fletch status, and fletch safe-to-stop.
func (s *server) restartObstacle() string {
	if err := s.config.checkCertificate(); err != nil {
		return fmt.Sprintf("it could not start again: %v", err)
	}
	if len(s.Atlas().Cuts) > 0 { // which may still send an erased value through a proxy that has restarted
		return "a backup or a snapshot is under way"
	}
	if status := s.Status(replicasTimeout); status == nil || !status.Settled {
		return "the cluster has not settled"
	}
	stats := s.Stats()
	if strands := slices.Concat(stats.Fragile, diagnosis.Restart(s.Atlas(), s.self, &stats, s.AskReplicas)); len(strands) > 0 {
		return fmt.Sprintf("its restart would strand the shelves %v", strands)
	}
	return ""
}
