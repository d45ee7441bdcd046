package raftlog

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// pulse shows the watchdog one kind of work, of which one piece is under way at a time.
// It is odd while that waits for the disk, and never goes back.
type pulse struct{ atomic.Uint64 }

func (p *pulse) during(work func() error) error {
	p.Add(1)
	defer p.Add(1)
	return work()
}

// watchdogTicks make up a SyncTimeout. A pause of the process counts as one, however
// long it is. They are many, since a starved process may be paused often in one commit.
const watchdogTicks = 400

func (s *Store) runWatchdog() {
	ticker := time.NewTicker(s.config.SyncTimeout / watchdogTicks)
	defer ticker.Stop()
	s.watchCommits(ticker.C)
}

// watchCommits fails the disk when one piece of work outlasts SyncTimeout. It counts ticks
// and not the time, so a process that was paused does not blame its disk.
func (s *Store) watchCommits(ticks <-chan time.Time) {
	pulses := [...]*pulse{&s.beat, &s.recording, &s.checkpointing, &s.removing}
	var seen, same [len(pulses)]uint64
	for slices.Max(same[:]) < watchdogTicks {
		select {
		case <-ticks:
		case <-s.failed:
			return
		case <-s.closed:
			return
		}
		for i, p := range pulses {
			if beat := p.Load(); beat%2 == 1 && beat == seen[i] {
				same[i]++
			} else {
				seen[i], same[i] = beat, 0
			}
		}
	}
	s.fail(fmt.Errorf("%w: a sync has taken over %v", ErrStuck, s.config.SyncTimeout))
}
