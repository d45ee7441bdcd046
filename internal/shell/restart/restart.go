// Package restart has proxies execute themselves anew, one at a time. Only a new process is sure to have no erased value in its memory.
//
// It promises that a proxy restarts only when an operator who follows the manual would restart it: the cluster has settled, the
// restart strands nothing, and every other proxy runs. That holds however many commands ask at once. Each proxy first marks
// itself as busy, and then goes ahead only if all others say that they are not. Of two that try together, at least one sees the other's mark.
package restart

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// QuestionPrefix begins the questions that are for Service.Reply. The run to end may follow it.
const QuestionPrefix = "restart:"

const (
	// WarmUp lets balancers and clients find that a proxy is back, before its neighbour goes.
	WarmUp         = 5 * time.Second
	answerPatience = 2 * time.Second
	asksAtOnce     = 64
)

// Config is what a service runs with.
type Config struct {
	Self  object.ProxyID
	Atlas func() *atlas.Atlas
	// Ask is transport.Asker.Ask.
	Ask func(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error)
	// Obstacle says why this proxy should not stop now, or returns "". It may take some seconds.
	Obstacle func() string
	// WarmAt is when this run no longer holds up the others.
	WarmAt time.Time
}

// Service is one run's.
type Service struct {
	Config
	// Due is closed once the proxy is to restart.
	Due chan struct{}

	run      string
	marked   atomic.Bool
	obstacle atomic.Value // the string that has ended the last try
}

// State is what a proxy says of itself. A release that knows no such question leaves it empty.
type State struct {
	// Run names its process, until that executes itself anew.
	Run string `json:"run"`
	// Busy says that it may be about to stop, or has only just started.
	Busy bool `json:"busy"`
	// Obstacle is why it has not restarted when it was last asked to.
	Obstacle string `json:"obstacle"`
}

// New names the run.
func New(config Config) *Service {
	return &Service{Config: config, Due: make(chan struct{}), run: rand.Text()}
}

// Reply takes another proxy's question, without its prefix. If that names this run, the proxy tries to restart.
func (s *Service) Reply(run []byte) []byte {
	if string(run) == s.run && s.marked.CompareAndSwap(false, true) {
		go s.try()
	}
	obstacle, _ := s.obstacle.Load().(string)
	text, _ := json.Marshal(State{Run: s.run, Busy: s.marked.Load() || time.Now().Before(s.WarmAt), Obstacle: obstacle}) // it has only strings and a flag
	return text
}

func (s *Service) try() {
	obstacle := s.othersObstacle()
	if obstacle == "" { // last, so that it speaks of a time when no other can have begun
		obstacle = s.Obstacle()
	}
	s.obstacle.Store(obstacle)
	if obstacle == "" {
		close(s.Due)
	} else {
		s.marked.Store(false)
	}
}

func (s *Service) othersObstacle() string {
	a := s.Atlas()
	states := s.States(context.Background(), a)
	for _, p := range a.Proxies {
		switch state, answered := states[p.ID]; {
		case p.ID == s.Self || p.State == atlas.Removed:
		case !answered:
			return p.Name + " does not answer"
		case state.Busy:
			return p.Name + " is restarting"
		}
	}
	return ""
}

// States asks all proxies of an atlas, and leaves out those that give no answer.
func (s *Service) States(ctx context.Context, a *atlas.Atlas) map[object.ProxyID]State {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(asksAtOnce)
	states := map[object.ProxyID]State{}
	for _, p := range a.Proxies {
		if p.State == atlas.Removed {
			continue
		}
		asking.Go(func() error {
			if state, err := s.End(ctx, p.ID, ""); err == nil {
				mu.Lock()
				defer mu.Unlock()
				states[p.ID] = state
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return states
}

// End has a proxy try once to restart, if it is still in some run.
func (s *Service) End(ctx context.Context, id object.ProxyID, run string) (state State, err error) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	var text []byte
	if id == s.Self {
		text = s.Reply([]byte(run))
	} else if text, err = s.Ask(ctx, id, []byte(QuestionPrefix+run)); err != nil {
		return state, err
	}
	err = json.Unmarshal(text, &state)
	return state, err
}
