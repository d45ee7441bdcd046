package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// The shared reads for one shelf leave a proxy nearGap apart, or farGap if they go to another region.
	nearGap = 4 * time.Millisecond
	farGap  = 10 * time.Millisecond
	// A batch leaves at once when it has batchKeys keys or batchAskers askers.
	batchKeys   = 256
	batchAskers = 1024
	// tripMemory is about how many batches a long trip is remembered for.
	tripMemory = 32
	// bypassFor is how long batches go straight to the holder, once one has been lost.
	bypassFor = 5 * time.Second
	// bypassesPerTrip is how many of those leave in a trip. If it is the holder that is slow, all proxies send them.
	bypassesPerTrip = 8
	// The values of answers are kept for seenFor, and up to seenBytes for each shelf.
	seenFor   = 10 * time.Second
	seenBytes = 4 << 20
)

// SharedReads merges the reads of a shelf that is in a rush, so that its holder gets a few hundred a second
// however many there are. They meet three times: at their origin, at its region's hub, and at the front, a
// neighbour of the holder. Each of those sends one request for all the keys that it has been asked for.
//
// A shared read is as strict as a read of one's own. An asker joins only a batch that has yet to leave.
// So at each stop the request leaves after all its askers came, and the holder's instant lies between each
// reader's question and its answer. The holder takes all values at that one instant, so any part of an answer
// is an atomic read. Nothing is ever answered from an earlier batch.
//
// No stop retries. If a batch is lost, its readers ask again, straight.
type SharedReads struct {
	env      *env.Env
	router   *locate.Router
	node     Node
	requests *tracker
	learn    func([]object.Key, *wire.Answer)

	lines []*sharedLine
}

// sharedLine is what waits to go to one shelf.
type sharedLine struct {
	shelf   object.ShelfID
	next    *sharedBatch // nil if nobody waits
	leaveAt time.Duration
	// A batch has been lost at lostAt, on its way to the holder lostFor.
	lostFor object.ProxyID
	lostAt  time.Duration
	// trip is the longest that a batch has lately taken. One that was lost counts with all its time.
	trip time.Duration

	slots     map[object.Key]int // into next's keys
	seen      map[object.Key]seenValue
	seenBytes int
}

type sharedBatch struct {
	read   wire.SharedRead // its Stop is the latest that any asker has reached
	askers []asker
}

// asker gets its part of the answer, or nil if there will be none.
type asker struct {
	slots []int
	done  func(*wire.Answer)
	// local is set if the answer is used here, and so waits for its mark to be on this proxy's disk.
	local bool
}

type seenValue struct {
	object.Value
	at time.Duration
}

// Ask reads some keys at one instant after this call. The question's ReplyTo is ignored.
func (s *SharedReads) Ask(question *wire.SharedRead, done func(*wire.Answer)) {
	s.ask(question, asker{done: done, local: true})
}

func (s *SharedReads) ask(question *wire.SharedRead, who asker) {
	l := s.line(question.Shelf)
	if l == nil {
		l = &sharedLine{shelf: question.Shelf, slots: map[object.Key]int{}, seen: map[object.Key]seenValue{}}
		s.lines = append(s.lines, l)
	}
	l.add(question, who)
	if len(l.next.read.Keys) >= s.env.Scale.Of(batchKeys) || len(l.next.askers) >= s.env.Scale.Of(batchAskers) {
		s.send(l)
	}
}

// PassOn takes another proxy's shared read, as its hub or as the front.
func (s *SharedReads) PassOn(m *wire.SharedRead) {
	s.ask(m, asker{done: func(part *wire.Answer) {
		if part != nil {
			part.RequestID = m.ReplyTo.RequestID
			s.env.Send(m.ReplyTo.Proxy, part)
		}
	}})
}

// Seen is an object's value in the last answer that passed here, and how long ago that was. It is good for a guess only.
func (s *SharedReads) Seen(shelf object.ShelfID, key object.Key) (value object.Value, age time.Duration, found bool) {
	if l := s.line(shelf); l != nil {
		seen, found := l.seen[key]
		return seen.Value, s.env.Now - seen.at, found
	}
	return value, 0, false
}

// trip is the longest that a shelf's batches have lately taken, or 0.
func (s *SharedReads) trip(shelf object.ShelfID) time.Duration {
	if l := s.line(shelf); l != nil {
		return l.trip
	}
	return 0
}

func (s *SharedReads) line(shelf object.ShelfID) *sharedLine {
	for _, l := range s.lines {
		if l.shelf == shelf {
			return l
		}
	}
	return nil
}

func (l *sharedLine) add(question *wire.SharedRead, who asker) {
	if l.next == nil {
		l.next = &sharedBatch{read: wire.SharedRead{Shelf: l.shelf}}
	}
	read, slots := &l.next.read, make([]int, len(question.Keys))
	for i, key := range question.Keys {
		slot, listed := l.slots[key]
		if !listed {
			slot = len(read.Keys)
			l.slots[key] = slot
			read.Keys = append(read.Keys, key)
			read.Uses = append(read.Uses, 0)
		}
		read.Uses[slot] += question.Uses[i]
		slots[i] = slot
	}
	read.Stop = max(read.Stop, question.Stop)
	read.Readers += question.Readers
	read.Calls += question.Calls
	who.slots = slots
	l.next.askers = append(l.next.askers, who)
}

// patience is how long a batch is given. Full proxies make its six hops slow. If it were taken for lost then, its
// answer would go to waste, and all its readers would ask again just when there is least time for that.
func (l *sharedLine) patience() time.Duration { return min(max(2*l.trip, longestTrip), lostAfter) }

// Flush sends the batches that are due.
func (s *SharedReads) Flush() {
	for _, l := range s.lines {
		if l.next != nil && s.env.Now >= l.leaveAt {
			s.send(l)
		}
	}
}

// Wake is when Flush will next have something to do, if it will.
func (s *SharedReads) Wake() (at time.Duration, needed bool) {
	for _, l := range s.lines {
		if l.next != nil && (!needed || l.leaveAt < at) {
			at, needed = l.leaveAt, true
		}
	}
	return at, needed
}

func (s *SharedReads) send(l *sharedLine) {
	b := l.next
	l.next = nil
	clear(l.slots)
	to, stop := s.nextStop(l, b.read.Stop)
	l.leaveAt = s.env.Now + farGap
	if s.env.Near(to) {
		l.leaveAt = s.env.Now + nearGap
	}
	if s.bypasses(l) {
		l.leaveAt = max(l.leaveAt, s.env.Now+l.trip/bypassesPerTrip)
	}
	if s.requests.full() {
		b.fail()
		return
	}
	holder, left := s.router.Holder(l.shelf), s.env.Now
	s.requests.start(nil, l.patience(), func(r *request) {
		r.shared, r.resendAt, r.sharedTrip = true, r.deadline, l.trip
		if r.sends == 1 {
			b.read.Stop, b.read.ReplyTo = stop, s.requests.replyTo(r)
			s.env.Send(to, &b.read)
		}
	}, func(reply wire.Message) bool {
		l.trip = max(l.trip-l.trip/tripMemory, s.env.Now-left)
		if answer, answered := reply.(*wire.Answer); answered && len(answer.Places) == len(b.read.Keys) {
			s.answered(l, b, answer)
		} else {
			l.lostFor, l.lostAt = holder, s.env.Now
			b.fail()
		}
		return true
	})
}

// nextStop is where a batch goes from a stop. It skips those that are this proxy, or out of the way.
func (s *SharedReads) nextStop(l *sharedLine, from wire.Stop) (object.ProxyID, wire.Stop) {
	holder, hub, front := s.router.Holder(l.shelf), s.router.Tree.Hub(s.env.Region), s.router.Rush(l.shelf).Front
	switch {
	case holder == s.env.Self || s.bypasses(l):
	case from < wire.AtHub && hub != s.env.Self && !s.env.Near(holder):
		return hub, wire.AtHub
	case from < wire.AtFront && front != s.env.Self && front != 0:
		return front, wire.AtFront
	}
	return holder, wire.AtHolder
}

func (s *SharedReads) bypasses(l *sharedLine) bool {
	return s.router.Holder(l.shelf) == l.lostFor && s.env.Now-l.lostAt < bypassFor
}

func (s *SharedReads) answered(l *sharedLine, b *sharedBatch, answer *wire.Answer) {
	s.learn(b.read.Keys, answer)
	for i, key := range b.read.Keys {
		if answer.Places[i].Shelf != 0 {
			l.remember(key, seenValue{answer.Outcome.Got[i], s.env.Now})
		}
	}
	for _, a := range b.askers {
		if !a.local {
			a.done(partOf(answer, a.slots))
		}
	}
	if b.askers = slices.DeleteFunc(b.askers, func(a asker) bool { return !a.local }); len(b.askers) > 0 {
		s.node.AfterSave(answer, func(saved *wire.Answer) { s.answerHere(b, saved) })
	}
}

func (s *SharedReads) answerHere(b *sharedBatch, answer *wire.Answer) {
	if answer == nil || s.env.View.IsLost(answer.Shelf) {
		b.fail()
		return
	}
	for _, a := range b.askers {
		a.done(partOf(answer, a.slots))
	}
}

func (b *sharedBatch) fail() {
	for _, a := range b.askers {
		a.done(nil)
	}
}

// partOf is an answer for some of another's keys.
func partOf(whole *wire.Answer, slots []int) *wire.Answer {
	part := *whole
	part.Outcome.Got = pick(whole.Outcome.Got, slots)
	part.Places = pick(whole.Places, slots)
	part.Rates = pick(whole.Rates, slots)
	return &part
}

func pick[T any](all []T, slots []int) []T {
	some := make([]T, len(slots))
	for i, slot := range slots {
		some[i] = all[slot]
	}
	return some
}

func (l *sharedLine) remember(key object.Key, value seenValue) {
	l.forget(key)
	if size := len(key) + len(value.JSON); l.seenBytes+size <= seenBytes {
		l.seen[key] = value
		l.seenBytes += size
	}
}

func (l *sharedLine) forget(key object.Key) {
	if old, found := l.seen[key]; found {
		l.seenBytes -= len(key) + len(old.JSON)
		delete(l.seen, key)
	}
}

func (s *SharedReads) tick() {
	s.lines = slices.DeleteFunc(s.lines, func(l *sharedLine) bool { return l.next == nil && s.env.Now-l.leaveAt > seenFor })
	for _, l := range s.lines {
		for key, value := range l.seen {
			if s.env.Now-value.at > seenFor {
				l.forget(key)
			}
		}
	}
}
