package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// modelOrigin always has more to send.
type modelOrigin struct {
	Window
	priority object.Priority
	oneWay   time.Duration
	answers  int
}

type modelRequest struct {
	from               *modelOrigin
	left, arrived, ran time.Duration
}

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
	for i := range origins {
		oneWay := time.Duration(1+119*i/max(origins-1, 1)) * time.Millisecond
		m.origins = append(m.origins, &modelOrigin{Window: NewWindow(FirstSize), priority: object.Normal, oneWay: oneWay})
	}
	return m
}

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
			for at := m.now + o.oneWay; o.HasRoom(o.priority); {
				o.Enter()
				m.arriving[at] = append(m.arriving[at], modelRequest{from: o, left: m.now, arrived: at})
			}
		}
		m.queue = append(m.queue, m.arriving[m.now]...)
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

// expectSettled demands that the holder is kept busy, with a queue near Target.
func (m *model) expectSettled(t *testing.T) {
	t.Helper()
	const length = 5000
	waits := m.run(length * time.Millisecond)
	median, longest := waits[len(waits)/2], waits[len(waits)-1]
	t.Logf("the median wait is %v, and the longest %v", median, longest)
	if len(waits) < length*m.capacity*98/100 || median < Target/2 || median > 3*Target || longest > Patience/3 {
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
	w := NewWindow(FirstSize)
	for range 10 {
		for range fill(&w, object.Normal) {
			w.Answered(time.Millisecond, 0, start)
		}
	}
	for range 200 {
		w.Tick(start)
	}
	if room := fill(&w, object.Normal); room < FirstSize || room > 2*FirstSize {
		t.Errorf("there is room for %d", room)
	}
}

// fill sends all that a window has room for.
func fill(w *Window, priority object.Priority) (sent int) {
	for ; w.HasRoom(priority); sent++ {
		w.Enter()
	}
	return sent
}

func TestOnlyHighPriorityOverdrawsAWindowAndNotWithoutEnd(t *testing.T) {
	w := NewWindow(FirstSize)
	if low, normal, high := fill(&w, object.Low), fill(&w, object.Normal), fill(&w, object.High); low != FirstSize || normal != 0 || high == 0 {
		t.Errorf("%d, %d and %d have left", low, normal, high)
	}
}

func TestASilentHolderGetsEverFewerButNeverNone(t *testing.T) {
	w, now := NewWindow(FirstSize), start
	var sent []int
	for range 20 {
		sent = append(sent, fill(&w, object.Normal))
		now += Patience
		for range sent[len(sent)-1] {
			w.Lost(now)
		}
	}
	if slices.Reverse(sent); !slices.IsSorted(sent) || sent[0] != 1 || sent[len(sent)-2] > Probes || w.Gap(now) != 0 {
		t.Errorf("it got %v, the last first", sent)
	}
}

func TestAHolderThatWasOnlyStoppedSoonGetsMoreAgain(t *testing.T) {
	w := NewWindow(FirstSize)
	for range fill(&w, object.Normal) {
		w.Lost(start)
	}
	w.Heard(Patience, 0, start)
	if sent := fill(&w, object.Normal); sent < FirstSize/2 {
		t.Errorf("it got %d", sent)
	}
}
