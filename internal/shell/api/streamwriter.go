package api

import (
	"errors"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	monotonic "github.com/halden-market/fletch/internal/shell/clock"
)

const (
	// reviewEvery is how often all streams are looked over for what is due without news.
	reviewEvery = 50 * time.Millisecond
	// A pass is given passTime for each of its writes, and longestPass at most. So a few watchers
	// get every state at once, and hundreds share the states of 100 ms in one write each.
	passTime    = 200 * time.Microsecond
	longestPass = 100 * time.Millisecond
	// Above busyLoad a pass is given twice as long. Such a proxy is most likely the holder of a sale,
	// whose time is precious, and whose own watchers have no distance to wait for.
	busyLoad = 0.5
	// turnCost is that of looking at one key of a stream, and eventCost what a write takes beyond
	// admit.SyscallCost. debtLimit is how much work is paid for at once.
	turnCost  = 50 * time.Nanosecond
	eventCost = 6 * time.Microsecond
	debtLimit = admit.Burst / 4
)

// PassLength is the least time from the start of a pass that made some writes to the start of
// the next, in a process that has lately used so many processors.
func PassLength(writes int, load float64) time.Duration {
	length := min(time.Duration(writes)*passTime, longestPass)
	if load > busyLoad {
		return 2 * length
	}
	return length
}

// streamWriter is the state of the goroutine that writes to the streams.
type streamWriter struct {
	*streams
	all        map[*stream]struct{}
	due        []*stream // for the next pass
	memory     watchedMemory
	reviewedAt time.Duration
	// crowded is set while the events that blocked streams have begun exceed Limits.AnswerBytes.
	crowded bool
	debt    time.Duration // work that the throttle has yet to be told of
	load    loadMeter
	scratch [writeBytes + 2*object.MaxKeyBytes]byte
}

// loadMeter measures the processors that the process uses.
type loadMeter struct {
	at, used time.Duration
	load     float64
}

func (m *loadMeter) read(now time.Duration) float64 {
	if now-m.at >= time.Second {
		used := monotonic.ProcessTime()
		*m = loadMeter{now, used, float64(used-m.used) / float64(now-m.at)}
	}
	return m.load
}

func (w *streamWriter) run() {
	timer := time.NewTimer(reviewEvery)
	defer timer.Stop()
	for w.stay() {
		began := monotonic.Mono()
		w.takeNews()
		w.freeMemory()
		if began-w.reviewedAt >= reviewEvery {
			w.review(began)
		}
		writes := w.pass()
		time.Sleep(began + PassLength(int(writes), w.load.read(began)) - monotonic.Mono())
		if len(w.due) == 0 {
			timer.Reset(w.reviewedAt + reviewEvery - monotonic.Mono())
			select {
			case <-w.wake:
			case <-timer.C:
			}
		}
	}
}

// stay reports whether there are streams, and otherwise makes way for another writer.
func (w *streamWriter) stay() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = len(w.all)+len(w.arrivals) > 0
	return w.writing
}

func (w *streamWriter) takeNews() {
	w.mu.Lock()
	changed, arrivals := w.changed, w.arrivals
	w.changed, w.arrivals = nil, nil
	for _, t := range changed {
		if t.latest.Version != t.shown.Version {
			t.encoded = nil
		}
		t.shown = t.latest
		t.changed = false
	}
	w.mu.Unlock()
	for _, s := range arrivals {
		w.all[s] = struct{}{}
		for _, k := range s.keys {
			k.topic.streams[s] = struct{}{}
			w.memory.measure(k.topic)
		}
		w.enqueue(s)
	}
	for _, t := range changed {
		w.memory.measure(t)
		for s := range t.streams {
			if !s.blocked() { // a review will try those
				w.enqueue(s)
			}
		}
	}
}

func (w *streamWriter) enqueue(s *stream) {
	if !s.queued {
		s.queued = true
		w.due = append(w.due, s)
	}
}

// review finds the streams whose time has come.
func (w *streamWriter) review(now time.Duration) {
	w.reviewedAt = now
	kept := 0
	begun := map[*byte]bool{} // events, by their last bytes
	for s := range w.all {
		if now >= s.wakeAt {
			w.enqueue(s)
		}
		if last := len(s.rest) - 1; last >= 0 && !begun[&s.rest[last]] {
			begun[&s.rest[last]] = true
			kept += object.MaxValueBytes
		}
	}
	w.crowded = kept > w.server.config.Limits.AnswerBytes
}

// pass gives a turn to each stream that is due, and returns how many writes that took.
func (w *streamWriter) pass() (writes uint64) {
	due := w.due
	w.due = nil
	var count tally
	wall, epoch := w.server.clock.Now(), w.server.backend.Atlas().Epoch()
	began := monotonic.Mono()
	now := began
	for _, s := range due {
		if w.debt >= debtLimit {
			_ = w.server.shares.Writers.Wait(admit.Watchers, w.debt, nil)
			w.debt = 0
			w.takeNews() // the rest of a long pass should not get old states
			now = monotonic.Mono()
		}
		s.epoch = epoch
		w.turn(s, now, wall+object.Millis((now-began).Milliseconds()), &count)
	}
	w.events.Add(count.events)
	w.stales.Add(count.stales)
	return count.writes
}

func (w *streamWriter) turn(s *stream, now time.Duration, wall object.Millis, count *tally) {
	if !s.valid(wall) || !w.payForAbsentKeys(s, now) {
		w.drop(s)
		return
	}
	socket := &s.conn.Socket
	socket.Credit = 0
	more, err := s.send(now, w.scratch[:], count)
	w.debt += turnCost*time.Duration(len(s.keys)) - socket.Credit
	switch {
	case errors.Is(err, syscall.ETIMEDOUT), err == nil && s.blocked() && now-s.tookAt > w.patience(s):
		w.dropped.Add(1)
		w.drop(s)
	case err != nil:
		w.drop(s)
	case more:
		w.due = append(w.due, s)
	default:
		s.queued = false
	}
}

// patience is how long a stream may take nothing.
func (w *streamWriter) patience(s *stream) time.Duration {
	if w.crowded && s.rest != nil {
		return admit.AnswerGrace
	}
	return w.server.config.Limits.Write
}

func (w *streamWriter) drop(s *stream) {
	w.payForLingering(s, monotonic.Mono())
	delete(w.all, s)
	w.memory.costs.Remove(&s.cost)
	for _, k := range s.keys {
		delete(k.topic.streams, s)
		w.memory.measure(k.topic)
	}
	w.end(s)
}
