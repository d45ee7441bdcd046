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
	// get every state at once, and a thousand share the states of 200 ms in one write each.
	passTime    = 200 * time.Microsecond
	longestPass = 200 * time.Millisecond
	// Above busyLoad each write is given twice as long. Such a proxy is most likely the holder of a sale,
	// whose time is precious, and whose own watchers have no distance to wait for.
	busyLoad = 0.5
	// A crowd's pass is given crowdTime for each write and changeTime for each event, and crowdedPass at most.
	// That is about twice what it takes, and changes that are sent together take fewer bytes.
	crowdTime, changeTime = 24 * time.Microsecond, time.Microsecond
	crowdedPass           = 350 * time.Millisecond
	// turnCost is that of looking at one key of a stream, and eventCost what a write takes beyond
	// admit.SyscallCost. debtLimit is how much work is paid for at once.
	turnCost  = 10 * time.Nanosecond
	eventCost = 6 * time.Microsecond
	debtLimit = admit.Burst / 4
	// compareCost is that of a byte of the values that a patch is made of.
	compareCost = 3 * time.Nanosecond
)

// PassLength is the least time from the start of a pass that made some writes of some events to the start of
// the next, in a process that has lately used so many processors.
func PassLength(writes, events int, load float64) time.Duration {
	each := passTime
	if load > busyLoad {
		each *= 2
	}
	length := min(time.Duration(writes)*each, longestPass)
	return max(length, min(time.Duration(writes)*crowdTime+time.Duration(events)*changeTime, crowdedPass))
}

// streamWriter is the state of the goroutine that writes to the streams.
type streamWriter struct {
	*streams
	all        map[*stream]struct{}
	due        []*stream  // for the next pass
	newcomers  []newcomer // in the order of their turns
	untold     []*topic
	history    history
	memory     watchedMemory
	reviewedAt time.Duration
	restedAt   time.Duration // when the next pass may begin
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
		w.takeNews()
		w.freeMemory()
		w.welcome()
		if began := monotonic.Mono(); began >= w.restedAt {
			w.fanOut()
			if began-w.reviewedAt >= reviewEvery {
				w.review(began)
			}
			sent := w.pass()
			w.restedAt = began + PassLength(int(sent.writes), int(sent.events), w.load.read(began))
		}
		w.rest(timer)
	}
}

// rest returns when there may be something to do.
func (w *streamWriter) rest(timer *time.Timer) {
	now, until := monotonic.Mono(), w.restedAt
	var news <-chan struct{}
	if until <= now && len(w.due)+len(w.untold) == 0 {
		until, news = w.reviewedAt+reviewEvery, w.published
	}
	if len(w.newcomers) > 0 {
		until = min(until, w.newcomers[0].turnAt)
	}
	timer.Reset(until - now)
	select {
	case <-news:
	case <-w.arrived:
	case <-timer.C:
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
	now := monotonic.Mono()
	w.mu.Lock()
	changed, arrivals := w.changed, w.arrivals
	w.changed, w.arrivals = nil, nil
	for _, t := range changed {
		w.history.advance(t, now)
		t.changed = false
	}
	w.mu.Unlock()
	for _, s := range arrivals {
		w.all[s] = struct{}{}
		for _, k := range s.keys {
			k.topic.audience.add(s)
			w.memory.measure(k.topic)
		}
		s.queued = true
		w.newcomers = append(w.newcomers, newcomer{s, now})
	}
	for _, t := range changed {
		w.memory.measure(t)
		if !t.untold {
			t.untold = true
			w.untold = append(w.untold, t)
		}
	}
}

// fanOut queues the streams of the topics that have changed. That may be all of them many times over, so it runs once a pass.
func (w *streamWriter) fanOut() {
	for _, t := range w.untold {
		t.untold = false
		if len(w.due)+len(w.newcomers) == len(w.all) {
			continue
		}
		for _, s := range t.audience.streams {
			if !s.queued && !s.blocked() { // a review will try those
				w.enqueue(s)
			}
		}
	}
	w.untold = nil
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
	w.history.trim(now)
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

// pass gives a turn to each stream that is due, and returns what was sent.
func (w *streamWriter) pass() (count tally) {
	due := w.due
	w.due = nil
	at := w.moment()
	for _, s := range due {
		if w.debt >= debtLimit {
			w.pay()
			w.takeNews() // the rest of a long pass should not get old states
			w.welcome()
			at = w.moment()
		}
		if more := w.turn(s, at, &count); more {
			w.due = append(w.due, s)
		} else {
			s.queued = s.ended
		}
	}
	w.count(count)
	return count
}

// moment is what the turns between two waits go by.
type moment struct {
	now   time.Duration
	wall  object.Millis
	epoch object.Epoch
}

func (w *streamWriter) moment() moment {
	return moment{monotonic.Mono(), w.server.clock.Now(), w.server.backend.Atlas().Epoch()}
}

func (w *streamWriter) count(sent tally) {
	w.events.Add(sent.events)
	w.stales.Add(sent.stales)
}

// pay waits for the throttle, if enough work has been done.
func (w *streamWriter) pay() {
	if w.debt >= debtLimit {
		_ = w.server.shares.Writers.Wait(admit.Watchers, w.debt, nil)
		w.debt = 0
	}
}

// turn serves a stream or drops it, and reports whether more is due to it.
func (w *streamWriter) turn(s *stream, at moment, count *tally) (more bool) {
	now, wall := at.now, at.wall
	if !s.valid(wall) || !w.payForAbsentKeys(s, now) {
		w.drop(s)
		return false
	}
	s.epoch = at.epoch
	more = !s.broken && w.write(s, now, count)
	if s.broken && !s.unjudged(now) { // otherwise a review brings it back
		w.drop(s)
	}
	return more
}

// write sends a stream what is due, and reports whether there is more.
func (w *streamWriter) write(s *stream, now time.Duration, count *tally) bool {
	socket := &s.conn.Socket
	socket.Credit, count.compared = 0, 0
	more, err := s.send(now, w.scratch[:], count)
	w.debt += turnCost*time.Duration(len(s.keys)) + compareCost*time.Duration(count.compared) - socket.Credit
	s.broken = err != nil
	if errors.Is(err, syscall.ETIMEDOUT) || err == nil && s.blocked() && now-s.tookAt > w.patience(s) {
		w.dropped.Add(1)
		s.broken = true
	}
	return more
}

// patience is how long a stream may take nothing.
func (w *streamWriter) patience(s *stream) time.Duration {
	if w.crowded && s.rest != nil {
		return admit.AnswerGrace
	}
	return w.server.config.Limits.Write
}

func (w *streamWriter) drop(s *stream) {
	w.payForLingering(s)
	s.ended, s.queued = true, true
	delete(w.all, s)
	s.cost.Remove()
	for _, k := range s.keys {
		k.topic.audience.lose()
		w.memory.measure(k.topic)
	}
	w.end(s)
	s.conn, s.keys, s.valid, s.rest = nil, nil, nil, nil // audiences may keep it for a while
}
