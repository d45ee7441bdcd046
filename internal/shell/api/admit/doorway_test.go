package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

// visitors numbers the requests that come to a doorway, and notes what each is told.
type visitors struct {
	t                *testing.T
	doorway          Doorway[int]
	now              time.Duration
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
		if v.doorway.Enters(priority, v.now) {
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

// quota lets polls of one length pass, and counts how many of a priority can start after them.
func (v *visitors) quota(priority object.Priority, polls int, each time.Duration) (count int) {
	for range polls {
		v.poll(each)
	}
	for count <= PerPoll && v.doorway.Enters(priority, v.now) {
		count++
	}
	return count
}

func TestEachPrioritysQuotaFollowsTheLengthOfPolls(t *testing.T) {
	for i, rules := range doorRules {
		priority, v := object.Priority(i), &visitors{t: t}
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
		v := &visitors{t: t}
		if higher, got := v.quota(lower-1, 100, doorRules[lower-1].longestPoll), v.quota(lower, 0, 0); higher != PerPoll || got != fewestPerPoll {
			t.Errorf("%d of %v start beside %d of %v", got, lower, higher, lower-1)
		}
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
