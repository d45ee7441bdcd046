package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
)

// visitors numbers the requests that come to a doorway, and notes what each is told.
type visitors struct {
	t                *testing.T
	doorway          Doorway[int]
	now              time.Duration
	rush             bool
	told             []bool
	started, refused []int
}

func (v *visitors) tell(request int, verdict Verdict) {
	if v.told[request] {
		v.t.Fatalf("request %d is told twice", request)
	}
	v.told[request] = true
	if verdict.Refused {
		v.refused = append(v.refused, request)
	} else {
		v.started = append(v.started, request)
	}
}

func (v *visitors) arrive(priority object.Priority, count int) {
	for range count {
		request := len(v.told)
		v.told = append(v.told, false)
		if v.doorway.Enters(admission.Claim{Priority: priority, Cost: admission.ReadCost}, v.now) {
			v.tell(request, Verdict{})
		} else {
			v.doorway.Wait(admission.Claim{Priority: priority, Cost: admission.ReadCost}, request, DefaultTimeout, v.now, v.tell)
		}
	}
}

// poll ends one, and forgets who had started and who was refused in it.
func (v *visitors) poll(took time.Duration) {
	v.now += took
	v.started, v.refused = nil, nil
	v.doorway.Polled(took, v.now, v.tell)
}

// keepRushing has the line of low priority refuse requests for long enough to be in a rush at some time.
func (v *visitors) keepRushing(until time.Duration) {
	line := &v.doorway.entrances[object.Low].line
	for at := until - admission.RushAfter; at <= until; at += admission.RushAfter / 2 {
		line.Add(admission.Waiter[int]{Since: at})
		line.Expire(0, false, at)
	}
}

// quota lets polls of one length pass, and counts how many of a priority can start after them.
func (v *visitors) quota(priority object.Priority, polls int, each time.Duration) (count int) {
	for range polls {
		if v.rush {
			v.keepRushing(v.now + each)
		}
		v.poll(each)
	}
	for count <= PerPoll && v.doorway.Enters(admission.Claim{Priority: priority, Cost: admission.ReadCost}, v.now) {
		count++
	}
	return count
}

func TestEachPrioritysQuotaFollowsTheLengthOfPolls(t *testing.T) {
	for i, rules := range doorRules {
		priority, v := object.Priority(i), &visitors{t: t, now: time.Hour, rush: true}
		for _, step := range []struct {
			after       string
			polls       int
			each        time.Duration
			least, most int
		}{
			{"polls that are just short enough", 100, rules.longestPoll, PerPoll, PerPoll},
			{"one very long poll", 1, 100 * rules.longestPoll, PerPoll * deepestCut, PerPoll * deepestCut},
			{"many that are a little too long", 100, rules.longestPoll * 5 / 4, fewestPerPoll, fewestPerPoll},
			{"one short poll", 1, 0, fewestPerPoll + 1, 2 * fewestPerPoll},
			{"many short polls", 100, rules.longestPoll / 2, PerPoll, PerPoll},
		} {
			if got := v.quota(priority, step.polls, step.each); got < step.least || got > step.most {
				t.Errorf("after %s, %d of %v start", step.after, got, priority)
			}
		}
	}
}

func TestALowerPrioritysQuotaShrinksFirst(t *testing.T) {
	for lower := object.Normal; lower <= object.Low; lower++ {
		v := &visitors{t: t, now: time.Hour, rush: true}
		if higher, got := v.quota(lower-1, 100, doorRules[lower-1].longestPoll), v.quota(lower, 0, 0); higher != PerPoll || got != fewestPerPoll {
			t.Errorf("%d of %v start beside %d of %v", got, lower, higher, lower-1)
		}
	}
}

func TestLowPriorityGivesWayToNormalOutsideARush(t *testing.T) {
	if knownbug.Fails(t, 1908, `of low start beside \d+ of normal`) {
		return
	}
	v := &visitors{t: t, now: time.Hour}
	if normal, low := v.quota(object.Normal, 100, doorRules[object.Normal].longestPoll), v.quota(object.Low, 0, 0); normal != PerPoll || low != fewestPerPoll {
		t.Errorf("%d of low start beside %d of normal", low, normal)
	}
}

func TestABacklogWithShortPollsEarnsLargerQuotas(t *testing.T) {
	for i, rules := range doorRules {
		v := &visitors{t: t}
		for range 30 {
			v.arrive(object.Priority(i), 2*int(rules.most))
			v.poll(time.Millisecond)
		}
		if len(v.started) != int(rules.most) {
			t.Errorf("%d of %v start in a poll", len(v.started), object.Priority(i))
		}
	}
}

func TestInARushWritesTakeReadsAlongWhileBatchesAreLarge(t *testing.T) {
	const writes = 20
	longest := doorRules[object.Normal].longestPoll
	for poll, want := range map[time.Duration]int{longest: fewestPerPoll + writes*int(admission.WriteCost), 2 * longest: fewestPerPoll} {
		v := &visitors{t: t, now: time.Hour, rush: true}
		v.quota(object.Low, 100, poll)
		v.keepRushing(v.now + poll)
		v.poll(poll)
		for range writes {
			v.doorway.Enters(admission.Claim{Priority: object.High, Cost: admission.WriteCost}, v.now)
		}
		if v.arrive(object.Low, 10*writes); len(v.started) != want {
			t.Errorf("with polls of %v, %d reads start, and not %d", poll, len(v.started), want)
		}
	}
}

// A proxy is 80% busy with the shop's mix, and a collection takes half of its core for 400 ms.
// A read costs 35 µs whether it is refused or not, and 20 more if not. A write costs 175 more.
func TestAStallOfABusyProxyRefusesNobody(t *testing.T) {
	const perSecond, exchange = 7300, 35 * time.Microsecond
	mix := [...]float64{object.High: 0.1, object.Normal: 0.25, object.Low: 0.65}
	work := [...]time.Duration{object.High: 175 * time.Microsecond, object.Normal: 175 * time.Microsecond, object.Low: 20 * time.Microsecond}
	v := &visitors{t: t}
	var priorities []object.Priority
	var came [len(mix)]int
	for v.now < 10*time.Second {
		var took time.Duration
		for i, share := range mix {
			count := int(share*perSecond*v.now.Seconds()) - came[i]
			came[i] += count
			priorities = append(priorities, slices.Repeat([]object.Priority{object.Priority(i)}, count)...)
			v.arrive(object.Priority(i), count)
			took += time.Duration(count) * exchange
		}
		for _, request := range v.started {
			took += work[priorities[request]]
		}
		if v.now > 2*time.Second && v.now < 2400*time.Millisecond {
			took *= 2
		}
		if !v.doorway.KeepsWaiting() {
			took = max(took, 24*time.Millisecond) // the gap
		}
		v.poll(took)
		if len(v.refused) > 0 {
			t.Fatalf("%d were refused after %v", len(v.refused), v.now)
		}
	}
	if v.doorway.KeepsWaiting() {
		t.Error("the backlog has not drained")
	}
}

func TestAPollHasABoundedNumberOfRefusalsAndTheNewestComeFirst(t *testing.T) {
	v := &visitors{t: t}
	v.arrive(object.Low, 2*PerPoll+3*refusalsPerPoll)
	newest := len(v.told) - 1
	for took := DoorPatience; slices.Contains(v.told, false); took = 0 {
		if !v.doorway.WantsPoll() {
			t.Fatal("refusals are held back, and no poll is wanted")
		}
		v.poll(took)
		left := slices.Contains(v.told, false)
		if len(v.refused) > refusalsPerPoll || left && len(v.refused) < refusalsPerPoll {
			t.Fatalf("a poll has %d refusals", len(v.refused))
		}
		for _, request := range v.refused {
			if request != newest {
				t.Fatalf("request %d is refused before %d", request, newest)
			}
			newest--
		}
	}
}

func TestInARushThoseWhoWouldWaitInVainAreRefusedAtOnce(t *testing.T) {
	v := &visitors{t: t}
	for range 2 * pollMemory {
		v.arrive(object.Low, PerPoll+1)
		v.poll(DoorPatience)
	}
	v.poll(0)
	v.refused = nil
	v.arrive(object.Low, 3*refusalsPerPoll)
	if len(v.refused) == 0 || len(v.refused) > refusalsPerPoll {
		t.Errorf("%d were refused before the next poll", len(v.refused))
	}

	firstBuyer := len(v.told)
	v.arrive(object.High, 2*PerPoll) // of the same caller
	v.poll(0)
	if slices.Contains(v.told[firstBuyer:], false) || slices.Max(v.refused) >= firstBuyer {
		t.Error("buyers were kept out by a rush of browsers")
	}
}

func TestEverybodyAtADoorwayIsToldOnce(t *testing.T) {
	for seed := range uint64(20) {
		random, v := rand.New(rand.NewPCG(seed, 0)), &visitors{t: t}
		for range 30 {
			if v.doorway.WantsPoll() {
				v.poll(time.Duration(random.Int64N(int64(DoorPatience))))
			}
			v.arrive(object.Priority(random.IntN(len(doorRules))), random.IntN(4*refusalsPerPoll))
		}
		if seed%2 == 0 {
			v.doorway.Open(v.tell)
		}
		for v.doorway.WantsPoll() { // one that was under way may end after the door has closed
			v.poll(time.Millisecond)
		}
		if request := slices.Index(v.told, false); request >= 0 {
			t.Errorf("with seed %d, request %d is never told", seed, request)
		}
	}
}

func TestOpeningADoorwayTellsThoseWhoseRefusalsWereHeldBack(t *testing.T) {
	v := &visitors{t: t}
	v.arrive(object.Low, 2*PerPoll+2*refusalsPerPoll)
	v.poll(DoorPatience)
	v.arrive(object.High, 2*PerPoll)
	v.doorway.Open(v.tell)
	if request := slices.Index(v.told, false); request >= 0 {
		t.Errorf("request %d is never told", request)
	}
}
