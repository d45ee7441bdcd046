package admission

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// modelOrigin has more to send whenever its window has room.
type modelOrigin struct {
	Window
	priority object.Priority
	oneWay   time.Duration
	every    time.Duration // if set, it has only one request in so long
	answers  int
}

type modelRequest struct {
	from               *modelOrigin
	left, arrived, ran time.Duration
}

// turn orders a queue as a real holder's is ordered.
func (r modelRequest) turn() time.Duration { return r.arrived + time.Duration(r.from.priority)*Step }

// model is a holder with one queue, which serves a number of requests in each millisecond.
type model struct {
	origins            []*modelOrigin
	capacity           int
	now                time.Duration
	queue              []modelRequest
	arriving, answered map[time.Duration][]modelRequest
}

// newModel spreads origins evenly over round trips from 2 to 240 ms.
func newModel(origins, capacity int) *model {
	m := &model{capacity: capacity, now: start, arriving: map[time.Duration][]modelRequest{}, answered: map[time.Duration][]modelRequest{}}
	m.add(origins, object.Normal, 0)
	return m
}

func (m *model) add(origins int, priority object.Priority, every time.Duration) {
	for i := range origins {
		oneWay := time.Duration(1+119*i/max(origins-1, 1)) * time.Millisecond
		m.origins = append(m.origins, &modelOrigin{Window: newWindow(priority), priority: priority, oneWay: oneWay, every: every})
	}
}

func newWindow(priority object.Priority) Window { return NewWindow(FirstSize, priority, new(Contact)) }

// run returns the sorted waits of the requests that were served in some time.
func (m *model) run(length time.Duration) (waits []time.Duration) {
	const tick = 50 * time.Millisecond
	for _, o := range m.origins {
		o.answers = 0
	}
	for end := m.now + length; m.now < end; m.now += time.Millisecond {
		for _, r := range m.answered[m.now] {
			r.from.Answered(m.now-r.left, r.ran-r.arrived, m.now)
			r.from.answers++
		}
		for _, o := range m.origins {
			if m.now%tick == 0 {
				o.Tick(m.now)
			}
			m.send(o)
		}
		for _, r := range m.arriving[m.now] {
			at := sort.Search(len(m.queue), func(i int) bool { return m.queue[i].turn() > r.turn() })
			m.queue = slices.Insert(m.queue, at, r)
		}
		served := min(m.capacity, len(m.queue))
		for _, r := range m.queue[:served] {
			r.ran = m.now
			waits = append(waits, r.ran-r.arrived)
			m.answered[m.now+r.from.oneWay] = append(m.answered[m.now+r.from.oneWay], r)
		}
		m.queue = m.queue[served:]
		delete(m.arriving, m.now)
		delete(m.answered, m.now)
	}
	slices.Sort(waits)
	return waits
}

func (m *model) send(o *modelOrigin) {
	if o.every > 0 && m.now%o.every != 0 {
		return
	}
	for at := m.now + o.oneWay; o.HasRoom(); {
		o.Enter(m.now)
		m.arriving[at] = append(m.arriving[at], modelRequest{from: o, left: m.now, arrived: at})
		if o.every > 0 {
			return
		}
	}
}

// answers counts those of the last run for one priority: of all its origins, and of the one with the fewest.
func (m *model) answers(priority object.Priority) (all, fewest int) {
	fewest = math.MaxInt
	for _, o := range m.origins {
		if o.priority == priority {
			all += o.answers
			fewest = min(fewest, o.answers)
		}
	}
	return all, fewest
}

// expectSettled demands that the holder is kept busy, with a queue near Target.
func (m *model) expectSettled(t *testing.T) {
	t.Helper()
	const length, longestMedian = 5000, 240 * time.Millisecond
	waits := m.run(length * time.Millisecond)
	median, longest := waits[len(waits)/2], waits[len(waits)-1]
	t.Logf("the median wait is %v, and the longest %v", median, longest)
	if len(waits) < length*m.capacity*98/100 || median < Target/2 || median > longestMedian || longest > Patience/3 {
		t.Errorf("%d of %d were served", len(waits), length*m.capacity)
	}
}

// spread is the ratio of the most answers that an origin got in the last run to the fewest.
func (m *model) spread() float64 {
	byAnswers := func(a, b *modelOrigin) int { return a.answers - b.answers }
	return float64(slices.MaxFunc(m.origins, byAnswers).answers) / float64(slices.MinFunc(m.origins, byAnswers).answers)
}

func TestAFullHoldersQueueSettlesNearTheTargetAndRatesEvenOut(t *testing.T) {
	for _, origins := range []int{3, 200} {
		t.Run(fmt.Sprint(origins), func(t *testing.T) {
			m := newModel(origins, 5)
			m.run(5 * time.Second)
			m.expectSettled(t)
			early := m.spread()
			m.run(time.Minute)
			m.expectSettled(t)
			if late := m.spread(); late > max(early/2, 1.5) {
				t.Errorf("one origin got %.1f times as many answers as another, and a minute later %.1f times", early, late)
			}
		})
	}
}

func TestHigherPrioritiesGoFirstAndNoneStarves(t *testing.T) {
	const origins = 6
	m := newModel(origins, 5)
	m.add(origins, object.High, 0)
	m.add(origins, object.Low, 0)
	m.run(10 * time.Second)
	m.run(5 * time.Second)
	high, _ := m.answers(object.High)
	normal, fewestNormal := m.answers(object.Normal)
	low, fewestLow := m.answers(object.Low)
	t.Log(high, normal, low)
	if fewestNormal == 0 || fewestLow == 0 || high < 3*normal || normal < low {
		t.Errorf("the priorities got %d, %d and %d answers", high, normal, low)
	}
}

func TestOfTwoFloodsTheHigherPriorityGetsMost(t *testing.T) {
	const origins = 6
	for _, c := range []struct{ higher, lower object.Priority }{{object.High, object.Normal}, {object.Normal, object.Low}} {
		m := newModel(0, 5)
		m.add(origins, c.higher, 0)
		m.add(origins, c.lower, 0)
		m.run(10 * time.Second)
		m.run(5 * time.Second)
		higher, _ := m.answers(c.higher)
		if lower, fewest := m.answers(c.lower); fewest == 0 || higher < 3*lower {
			t.Errorf("%+v: they got %d and %d answers", c, higher, lower)
		}
	}
}

func TestAPriorityKeepsItsRateWhileLowerOnesGiveWay(t *testing.T) {
	const origins, capacity, every, length = 6, 5, 2 * time.Millisecond, 5 * time.Second
	for _, c := range []struct{ steady, flood object.Priority }{{object.High, object.Normal}, {object.High, object.Low}, {object.Normal, object.Low}} {
		m := newModel(0, capacity)
		m.add(origins, c.steady, every) // three fifths of the capacity
		m.run(length)
		m.add(origins, c.flood, 0)
		m.run(length)
		served := len(m.run(length))
		_, fewestSteady := m.answers(c.steady)
		_, fewestFlood := m.answers(c.flood)
		if !near(float64(fewestSteady), float64(length/every), 0.02) || fewestFlood == 0 || !near(float64(served), float64(capacity*length.Milliseconds()), 0.02) {
			t.Errorf("%+v: of %d answers, a steady origin got as few as %d, and a flooding one %d", c, served, fewestSteady, fewestFlood)
		}
	}
}

func TestWindowsFollowAHoldersCapacity(t *testing.T) {
	m := newModel(20, 8)
	for _, m.capacity = range []int{8, 2, 8} {
		m.run(15 * time.Second)
		m.expectSettled(t)
	}
}

func TestAWindowSoonOpensToAFarHolderWithRoom(t *testing.T) {
	m := newModel(2, 10)
	m.origins = m.origins[1:]
	m.run(2500 * time.Millisecond)
	if served := len(m.run(time.Second)); served < 9000 {
		t.Errorf("%d were served in a second", served)
	}
}

func TestRoomThatIsNotUsedIsTakenBack(t *testing.T) {
	w := newWindow(object.Normal)
	for range 10 {
		for range fill(&w) {
			w.Answered(time.Millisecond, 0, start)
		}
	}
	for range 200 {
		w.Tick(start)
	}
	if room := fill(&w); room < FirstSize || room > 2*FirstSize {
		t.Errorf("there is room for %d", room)
	}
}

// fill sends all that a window has room for.
func fill(w *Window) (sent int) {
	for ; w.HasRoom(); sent++ {
		w.Enter(start)
	}
	return sent
}

func TestNoPriorityOverdrawsItsWindow(t *testing.T) {
	for _, priority := range []object.Priority{object.Low, object.Normal, object.High} {
		w := newWindow(priority)
		if sent := fill(&w); sent != FirstSize {
			t.Errorf("%d of priority %v have left", sent, priority)
		}
	}
}

func TestAHolderThatAnswersOnePriorityIsSilentForNone(t *testing.T) {
	var contact Contact
	high, low := NewWindow(FirstSize, object.High, &contact), NewWindow(FirstSize, object.Low, &contact)
	high.Heard(start)
	if low.Silent(start+Patience/2) || !low.Silent(start+Patience) {
		t.Error("its silence is not counted from that answer")
	}
}

func TestASilentHolderGetsOnlyProbesButNeverNone(t *testing.T) {
	w, probes := newWindow(object.Normal), 0
	fill(&w)
	now := start
	for ; now <= start+20*Patience; now += Patience / 10 {
		if w.HasRoom() || w.Stalled(now) {
			w.Enter(now)
			probes++
		}
	}
	if probes != 20 || w.Gap(now) != 0 || !w.Strained(now) {
		t.Errorf("it got %d", probes)
	}
}

func TestAFullHolderGetsNoProbes(t *testing.T) {
	w := newWindow(object.Normal)
	fill(&w)
	if w.Answered(Patience, Patience, start+Patience); w.Stalled(start + 2*Patience) {
		t.Error("it gets more than its window")
	}
}

func TestAHolderThatWasOnlyStoppedSoonGetsMoreAgain(t *testing.T) {
	w := newWindow(object.Normal)
	for range fill(&w) {
		w.Answered(2*Patience, w.WholeWait(2*Patience, 0, 0, false), start+2*Patience)
	}
	if sent := fill(&w); sent < FirstSize {
		t.Errorf("it got %d", sent)
	}
}

func TestAllOfATripCountsButWhatTheNetworkExplains(t *testing.T) {
	const slow = 3 * network
	w := newWindow(object.Normal)
	if wait := w.WholeWait(slow, idleBelow, 0, false); wait != slow-network {
		t.Errorf("behind a queue, the wait is %v", wait)
	}
	if wait := w.WholeWait(slow, 0, slow, false); wait != slow-network {
		t.Errorf("the wait for objects is %v", wait)
	}
	for range 4 * memory {
		if wait := w.WholeWait(slow, 0, 0, false); wait != 0 {
			t.Fatalf("on a slow link, the wait is %v", wait)
		}
	}
	if wait := w.WholeWait(slow, idleBelow, 0, false); wait > Target/2 {
		t.Errorf("behind a short queue on that link, the wait is %v", wait)
	}
}

func TestAFarWindowGrowsBackQuicklyOnceTheQueueHasGone(t *testing.T) {
	const trip = 400 * time.Millisecond
	w := newWindow(object.Low)
	for range 4 * memory {
		w.measure(trip, 2*Target, start)
	}
	for range FirstSize {
		for w.HasRoom() {
			w.Enter(start)
		}
		w.Answered(trip, Target/10, start+trip)
	}
	if w.size < 2*FirstSize {
		t.Errorf("in a round trip it grew from %d to %.1f", FirstSize, w.size)
	}
}

func TestInARushALongTripShowsAFullLink(t *testing.T) {
	w := newWindow(object.Normal)
	for range 4 * memory {
		if wait := w.WholeWait(2*network, 0, 0, true); wait != 0 {
			t.Fatalf("on a slow link, the wait is %v", wait)
		}
	}
	if wait := w.WholeWait(time.Second, 0, 0, true); wait <= Target {
		t.Errorf("on a full one, it is %v", wait)
	}
}
