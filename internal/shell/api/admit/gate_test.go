package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
)

// guest is a request or a handshake, and what has become of it.
type guest struct {
	claim            Claim
	work             time.Duration // which the poll after its start takes
	came, told       time.Duration
	started, refused bool
	retryAfter       time.Duration
}

// stream is guests of one kind who come at a steady rate.
type stream struct {
	perSecond float64
	task      Task
	claim     Claim // a user's stands for a crowd, whose members each ask once
	work      time.Duration
	due       float64
	guests    []*guest
}

func (s *stream) count(is func(*guest) bool) (count int) {
	for _, g := range s.guests {
		if is(g) {
			count++
		}
	}
	return count
}

func (s *stream) started() int { return s.count(func(g *guest) bool { return g.started }) }
func (s *stream) refused() int { return s.count(func(g *guest) bool { return g.refused }) }

// model is a proxy that has nothing but a gate and the costs of its steps.
type model struct {
	t                         *testing.T
	gate                      Gate[*guest]
	reading, answering, round time.Duration
	slowdown                  time.Duration
	othersWork                time.Duration // for each unit of the poll's own
	now, came                 time.Duration
	names                     rand.PCG
	spent                     [Start + 1]time.Duration
	longestCycle              time.Duration
}

// newModel has a third of a core, on which a refusal costs 10.3% of an operation of usualWork.
func newModel(t *testing.T) *model {
	return &model{t: t, reading: 45 * time.Microsecond, answering: 75 * time.Microsecond, round: time.Millisecond, slowdown: 1, now: time.Hour, came: time.Hour}
}

const (
	usualWork = 1050 * time.Microsecond
	capacity  = float64(time.Second) / float64(usualWork+120*time.Microsecond)
)

var (
	shoppers = Claim{Priority: object.Normal, Party: Users}
	buyers   = Claim{Priority: object.High, Party: Users}
	browsers = Claim{Priority: object.Low, Reads: true, Party: Users}
)

func crowd(claim Claim, times float64) *stream {
	return &stream{perSecond: times * capacity, claim: claim, work: usualWork}
}

func (m *model) arrive(s *stream) *guest {
	g := &guest{claim: s.claim, work: s.work, came: m.now}
	if g.claim.Name == 0 {
		g.claim.Name = m.names.Uint64()
	}
	if g.claim.Caller == 0 {
		g.claim.Caller = object.Caller(g.claim.Name)
	}
	s.guests = append(s.guests, g)
	if s.task == Read {
		m.gate.Notice(g, g.claim.Party, g.claim.Caller, m.now)
	} else {
		m.gate.Add(s.task, g, m.now)
	}
	return g
}

// play makes cycles of a slice and a poll.
func (m *model) play(length time.Duration, streams ...*stream) {
	for end := m.now + length; m.now < end; m.gate.Polled(m.now) {
		began, poll := m.now, m.round
		for _, s := range streams {
			for s.due += s.perSecond * (m.now - m.came).Seconds(); s.due >= 1; s.due-- {
				m.arrive(s)
			}
		}
		m.came = m.now
		for step, found := m.gate.Next(m.now); found; step, found = m.gate.Next(m.now) {
			took := m.take(&step) * m.slowdown
			m.gate.Charge(&step, took)
			m.spent[step.Task] += took
			m.now += took
			if step.Visitor.started {
				poll += step.Visitor.work * 3 / 4
			}
		}
		m.now += poll * (m.slowdown + m.othersWork)
		m.longestCycle = max(m.longestCycle, m.now-began)
	}
}

func (m *model) take(step *Step[*guest]) (took time.Duration) {
	g, verdict, retryAfter := step.Visitor, step.Task, step.RetryAfter
	if step.Task == Read {
		took = m.reading
		if m.gate.Enters(step, m.now) {
			verdict = Start
		} else if after, refused := m.gate.TurnsAway(step, g.claim, m.now); refused {
			verdict, retryAfter = Refuse, after
		} else {
			m.gate.Wait(step, g.claim, GatePatience, m.now)
			return took
		}
	}
	if g.told != 0 {
		m.t.Fatal("a request is told twice")
	}
	g.told, g.started, g.refused, g.retryAfter = m.now, verdict == Start, verdict == Refuse, retryAfter
	switch verdict {
	case Start:
		return took + g.work/4 + m.answering
	case Refuse:
		return took + m.answering
	}
	return HandshakeCost
}

// surge offers a gate some multiple of its capacity for ten seconds, and returns the part of that time which goes to work.
func (m *model) surge(times float64) (useful float64, overdue int) {
	s := crowd(shoppers, times)
	m.play(10*time.Second, s)
	return float64(s.started()) / (10 * capacity), s.count(func(g *guest) bool { return g.told == 0 && m.now-g.came > time.Second })
}

func TestACrowdThatMustBeRefusedLeavesMostOfTheTimeForWork(t *testing.T) {
	for _, times := range []float64{2, 5, 10, 30} {
		m := newModel(t)
		s := crowd(shoppers, times)
		m.play(DefaultTimeout-time.Second, s)
		if useful := float64(s.started()) / (9 * capacity); useful < 0.7 || m.longestCycle > 10*Slice {
			t.Errorf("offered %v times its capacity, it answers %.0f%% of that, in cycles of up to %v", times, 100*useful, m.longestCycle)
		}
	}
}

// The aim is 70% of the capacity. At five times that, refusing the rest takes so long that no gate has over 58% left.
func TestInASurgeAGateWorksAndRefusesTheRestQuickly(t *testing.T) {
	for _, c := range []struct {
		times, least float64
		symptom      string
	}{{2, 0.7, `it answers 6\d%`}, {3, 0.7, `it answers 6\d%`}, {5, 0.54, `refusals are overdue`}} {
		t.Run(fmt.Sprint(c.times, " times its capacity"), func(t *testing.T) {
			if knownbug.Fails(t, 1012, c.symptom) {
				return
			}
			m := newModel(t)
			m.round = 10 * time.Millisecond
			useful, overdue := m.surge(c.times)
			if useful < c.least {
				t.Errorf("it answers %.0f%% of its capacity", 100*useful)
			}
			if overdue > 0 {
				t.Errorf("%d refusals are overdue", overdue)
			}
		})
	}
}

func TestWhileANeighbourHasRoomNobodyStaysUnread(t *testing.T) {
	m := newModel(t)
	m.gate.Overflows = true
	if useful, overdue := m.surge(3); overdue > 0 || useful < 0.6 {
		t.Errorf("%d refusals are overdue, and it answers %.0f%% of its capacity", overdue, 100*useful)
	}
}

func TestThoseWhoAreSentToANeighbourTakeNoTurns(t *testing.T) {
	m := newModel(t)
	m.gate.Overflows = true
	m.surge(2)
	m.gate.Overflows = false
	s := crowd(shoppers, 2)
	m.play(time.Second, s)
	if far := s.count(func(g *guest) bool { return g.retryAfter > 10*time.Second }); far > 0 || s.refused() == 0 {
		t.Errorf("%d of the next %d are asked back after over 10 s", far, s.refused())
	}
}

// On cores that others share, the work of a whole slice would take so long that admitted requests were sent twice.
func TestSlicesShrinkWhilePollsAreLongAndThenReturn(t *testing.T) {
	m := newModel(t)
	m.othersWork = 2
	m.play(2*time.Second, crowd(shoppers, 1))
	m.longestCycle = 0
	if m.play(2*time.Second, crowd(shoppers, 1)); m.longestCycle > 5*Slice {
		t.Errorf("a slice and a poll take up to %v", m.longestCycle)
	}
	if m.play(2*time.Second, crowd(shoppers, 0.05)); m.gate.slice() != Slice {
		t.Errorf("with time to spare, a slice is %v", m.gate.slice())
	}
}

// A trunk brings its requests in bursts, between which a short line runs empty.
func TestAFullLineStaysShortThoughItRunsEmpty(t *testing.T) {
	m := newModel(t)
	m.reading, m.answering = time.Microsecond, time.Microsecond
	var last *stream
	for range 20 {
		last = crowd(shoppers, 0)
		for range 1000 {
			m.arrive(last)
		}
		m.play(GatePatience*3/4, last)
	}
	m.play(time.Second)
	if slow := last.count(func(g *guest) bool { return g.told-g.came > 2*shortWait }); slow > 0 || last.started() == 0 {
		t.Errorf("of the last burst %d have started, and %d were told late", last.started(), slow)
	}
}

func TestOnASmallPartOfACoreASurgeIsStillRefusedInTime(t *testing.T) {
	m := newModel(t)
	m.gate.ration = 0.2
	if useful, overdue := m.surge(4); useful < 0.5 || overdue > 0 {
		t.Errorf("it answers %.0f%% of its capacity, and %d refusals are overdue", 100*useful, overdue)
	}
}

func TestNewRequestsArePromptSoonAfterASurge(t *testing.T) {
	m := newModel(t)
	m.surge(10)
	m.play(3*time.Second, crowd(shoppers, 0.6))
	later := crowd(shoppers, 0.6)
	m.play(2*time.Second, later)
	if late := later.count(func(g *guest) bool { return g.refused || g.told-g.came > shortWait }); late > 0 {
		t.Errorf("%d of %d are refused or late", late, len(later.guests))
	}
}

// A crowd comes a quarter faster than the share can refuse it, for a minute. Each request has the default timeout.
func TestAFloodHoldsNoRefusalBackPastItsTimeout(t *testing.T) {
	m, s := newModel(t), crowd(browsers, 2.7)
	m.play(time.Minute, s)
	if late := s.count(func(g *guest) bool { return g.told == 0 && m.now-g.came > DefaultTimeout+time.Second }); late > 0 {
		t.Errorf("%d requests are still unanswered after their timeout", late)
	}
	if late := s.count(func(g *guest) bool { return g.started && g.told-g.came > GatePatience }); late > 0 {
		t.Errorf("%d requests started after their clients may have sent copies", late)
	}
}

func TestInARushThoseWhoWouldWaitInVainAreRefusedAtOnce(t *testing.T) {
	m := newModel(t)
	m.play(2*time.Second, crowd(browsers, 1.5))
	browsing, buying := crowd(browsers, 1.5), crowd(buyers, 0.2)
	m.play(5*time.Second, browsing, buying)
	if slow := browsing.count(func(g *guest) bool { return g.refused && g.told-g.came > shortWait }); slow > browsing.refused()/20 || browsing.refused() == 0 {
		t.Errorf("%d of %d refusals took long", slow, browsing.refused())
	}
	if buying.refused() > 0 {
		t.Errorf("%d buyers were kept out by a rush of browsers", buying.refused())
	}
}

func TestALowerPriorityGivesWayFromTheFirstSliceAndNeverStarves(t *testing.T) {
	for _, length := range []time.Duration{GatePatience / 2, 5 * time.Second} {
		m := newModel(t)
		m.reading, m.answering = 0, time.Microsecond
		var streams [len(object.Priorities)]*stream
		for priority := range streams {
			streams[priority] = crowd(Claim{Priority: object.Priority(priority), Party: Users}, 2)
		}
		m.gate.used = Slice
		for range 200 {
			for _, s := range streams {
				m.arrive(s)
			}
		}
		m.play(length, streams[:]...)
		high, normal, low := streams[object.High].started(), streams[object.Normal].started(), streams[object.Low].started()
		if high < 4*(normal-1) || normal < 16*(low-1) || low == 0 {
			t.Errorf("in %v, %d of low start beside %d of normal and %d of high", length, low, normal, high)
		}
	}
}

func TestCallersAndPartiesGetEqualShares(t *testing.T) {
	service := func(caller object.Caller) Claim {
		return Claim{Priority: object.Normal, Party: Services, Caller: caller}
	}
	m := newModel(t)
	greedy, modest, users := crowd(service(1), 5), crowd(service(2), 0.1), crowd(shoppers, 1)
	m.play(10*time.Second, greedy, modest, users)
	if modest.refused() > 0 {
		t.Errorf("%d of a modest service's requests are refused", modest.refused())
	}
	if share := float64(greedy.started()+modest.started()) / float64(users.started()); share < 0.9 || share > 1.1 {
		t.Errorf("the services get %.2f of what the users do", share)
	}
}

func TestAServicesCrowdLeavesNoOtherUnread(t *testing.T) {
	m := newModel(t)
	greedy, modest := &stream{claim: Claim{Party: Services, Caller: 1}, work: usualWork}, &stream{claim: Claim{Party: Services, Caller: 2}, work: usualWork}
	for range 100 {
		m.arrive(modest)
		for range 500 {
			m.arrive(greedy)
		}
		m.play(1)
	}
	if m.play(GatePatience); modest.started() < len(modest.guests) {
		t.Errorf("%d of a modest service's %d requests start", modest.started(), len(modest.guests))
	}
}

func TestACallersRequestPassesAnothersBacklog(t *testing.T) {
	m := newModel(t)
	greedy := crowd(Claim{Party: Services, Caller: 1}, 1.5)
	modest := crowd(Claim{Party: Services, Caller: 2}, 0.02)
	for range 100 {
		m.play(1, greedy, modest)
	}
	// It may be read just after one slice has ended, and then starts in the next.
	if late := modest.count(func(g *guest) bool { return g.told-g.came > m.longestCycle+Slice }); late > 0 || modest.started() == 0 {
		t.Errorf("%d of %d waited for more than a cycle", late, len(modest.guests))
	}
}

func TestACallerWithLargeBodiesGetsFewerTurns(t *testing.T) {
	m := newModel(t)
	large := crowd(Claim{Priority: object.Normal, Party: Services, Caller: 1, Bytes: 8 << 10}, 1)
	small := crowd(Claim{Priority: object.Normal, Party: Services, Caller: 2}, 1)
	m.play(10*time.Second, large, small)
	if large.started() == 0 || 4*large.started() > small.started() {
		t.Errorf("%d large ones start beside %d small ones", large.started(), small.started())
	}
}

// Twice as many shoppers come as the gate admits, and each asks once. One in ten has a body of 300 bytes, as a
// checkout of several blocks has, and the others one of 200.
func TestACheckoutOfSeveralBlocksGetsItsShareAtAFullGate(t *testing.T) {
	m, usual, several := newModel(t), crowd(buyers, 1.8), crowd(buyers, 0.2)
	usual.claim.Bytes, several.claim.Bytes = 200, 300
	for range 1000 {
		m.play(1, usual, several)
		m.play(1, several, usual)
	}
	if 2*several.started()*len(usual.guests) < usual.started()*len(several.guests) {
		t.Errorf("%d of %d shoppers with 200 bytes got in, and %d of %d with 300", usual.started(), len(usual.guests), several.started(), len(several.guests))
	}
}

func TestFirstAttemptsGoBeforeRetriesWhichDoNotStarve(t *testing.T) {
	m, first, retries := newModel(t), crowd(shoppers, 0.6), &stream{claim: shoppers, work: usualWork}
	for range 200 {
		for range 30 {
			m.gate.refused.add(m.arrive(retries).claim.Name)
		}
		m.play(1, first)
	}
	if first.refused() > 0 || retries.refused() == 0 || retries.started() < first.started()/retryStride {
		t.Errorf("%d first attempts and %d retries start, and %d first ones are refused", first.started(), retries.started(), first.refused())
	}
}

func TestTheRefusedAreAskedBackMoreSlowlyThanRequestsStart(t *testing.T) {
	m, s := newModel(t), crowd(shoppers, 2)
	m.play(10*time.Second, s)
	returns := map[time.Duration]int{}
	for _, g := range s.guests {
		if g.refused {
			returns[(g.told+g.retryAfter).Truncate(time.Second)]++
		}
	}
	for second, count := range returns {
		if float64(count) > 0.7*capacity {
			t.Errorf("%d are asked back at %v", count, second-time.Hour)
		}
	}
}

// A proxy is 80% busy with the shop's mix, and a collection takes half of its core for 400 ms.
// A read costs 35 µs whether it is refused or not, and 20 more if not. A write costs 175 more.
func TestAStallOfABusyProxyRefusesNobody(t *testing.T) {
	const perSecond = 7300
	m := newModel(t)
	m.reading, m.answering = 10*time.Microsecond, 25*time.Microsecond
	streams := []*stream{
		{perSecond: 0.1 * perSecond, claim: buyers, work: 175 * time.Microsecond},
		{perSecond: 0.25 * perSecond, claim: shoppers, work: 175 * time.Microsecond},
		{perSecond: 0.65 * perSecond, claim: browsers, work: 20 * time.Microsecond},
	}
	m.play(2*time.Second, streams...)
	m.slowdown = 2
	m.play(400*time.Millisecond, streams...)
	m.slowdown = 1
	m.play(7600*time.Millisecond, streams...)
	for _, s := range streams {
		if s.refused() > 0 {
			t.Errorf("%d of %v were refused", s.refused(), s.claim.Priority)
		}
	}
	if m.gate.Waiting() > 0 {
		t.Error("the backlog has not drained")
	}
}

func TestABuyerWhoWasLongUnreadStartsUnlessSheHasSentACopy(t *testing.T) {
	for unread, starts := range map[time.Duration]bool{GatePatience: true, 2 * GatePatience: false} {
		m, browsing := newModel(t), &stream{claim: browsers, work: usualWork}
		for range 100 {
			m.arrive(browsing)
		}
		buyer := m.arrive(&stream{claim: buyers, work: usualWork})
		m.now += unread
		if m.play(time.Second); buyer.started != starts || browsing.refused() == 0 {
			t.Errorf("after %v, that she starts is %v, and %d others are refused", unread, buyer.started, browsing.refused())
		}
	}
}

func TestAStallOfAnIdleProxyRefusesNobody(t *testing.T) {
	m, s := newModel(t), &stream{claim: shoppers, work: usualWork}
	for range 3 {
		m.arrive(s)
	}
	m.now += 2 * GatePatience
	if m.play(time.Second); s.started() != len(s.guests) {
		t.Errorf("%d are refused", s.refused())
	}
}

func TestABurstThatCanBeServedInTimeIsNotRefused(t *testing.T) {
	m, s := newModel(t), &stream{claim: shoppers, work: 50 * time.Microsecond}
	m.reading, m.answering = 10*time.Microsecond, 25*time.Microsecond
	for range 3000 {
		m.arrive(s)
	}
	if m.play(time.Second); s.started() != len(s.guests) {
		t.Errorf("%d start, and %d are refused", s.started(), s.refused())
	}
}

func TestHandshakesKeepToTheShareOnlyWhileRequestsWait(t *testing.T) {
	const length = 5 * time.Second
	m, handshakes := newModel(t), &stream{perSecond: 5000, task: Handshake}
	m.play(length, handshakes, crowd(shoppers, 5))
	if share := float64(m.spent[Handshake]) / float64(length); share > choreShare || share < choreShare/10 {
		t.Errorf("in a surge, handshakes get %.2f of the time", share)
	}
	m.play(length, handshakes)
	m.spent[Handshake] = 0
	if m.play(length, handshakes); m.spent[Handshake] < length*3/4 {
		t.Errorf("after it, they get %v of %v", m.spent[Handshake], length)
	}
}

func TestEverybodyAtAGateIsToldOnce(t *testing.T) {
	for seed := range uint64(20) {
		random, m, s := rand.New(rand.NewPCG(seed, 0)), newModel(t), &stream{work: usualWork}
		for range 30 {
			s.claim = Claim{Priority: object.Priority(random.IntN(3)), Party: Party(random.IntN(3)), Caller: object.Caller(random.IntN(3)), Name: random.Uint64N(3)}
			for range random.IntN(1280) {
				m.arrive(s)
			}
			m.play(1)
			m.now += time.Duration(random.Int64N(int64(GatePatience)))
		}
		m.gate.open = seed%2 == 0
		m.play(5 * time.Second)
		if request := slices.IndexFunc(s.guests, func(g *guest) bool { return g.told == 0 }); request >= 0 {
			t.Errorf("with seed %d, request %d is never told", seed, request)
		}
		for i := range m.gate.lines {
			if l := &m.gate.lines[i]; l.len()+len(l.waiting) > 0 {
				t.Errorf("with seed %d, line %d still counts some", seed, i)
			}
		}
	}
}
