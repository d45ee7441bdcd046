package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
)

// Clients that come back as soon as they are refused would otherwise keep the oldest from ever being told.
func TestAFloodHoldsNoRefusalBackForEver(t *testing.T) {
	const poll, crowd = 50 * time.Millisecond, 2000
	v := &visitors{t: t}
	v.arrive(object.Low, crowd)
	for v.now < 4*DefaultTimeout {
		v.poll(poll)
		v.arrive(object.Low, 2*refusalsPerPoll)
	}
	if first := slices.Index(v.told[:crowd], false); first >= 0 {
		t.Errorf("after %v, request %d is still untold", v.now, first)
	}
}

// A crowd comes a little faster than it can be refused, for a minute. Each request has the default timeout.
func TestAFloodHoldsNoRefusalBackPastItsTimeout(t *testing.T) {
	const poll = 50 * time.Millisecond
	v := &visitors{t: t}
	var came []time.Duration
	for v.now < time.Minute {
		v.arrive(object.Low, refusalsPerPoll*5/4)
		for len(came) < len(v.told) {
			came = append(came, v.now)
		}
		v.poll(poll)
	}
	late, longest := 0, time.Duration(0)
	for request, told := range v.told {
		if waited := v.now - came[request]; !told && waited > DefaultTimeout+time.Second {
			late++
			longest = max(longest, waited)
		}
	}
	if late > 0 {
		t.Errorf("%d requests with a timeout of %v are still unanswered after it, the oldest after %v", late, DefaultTimeout, longest)
	}
}

// surge offers a doorway some multiple of its capacity for ten seconds, and returns the part of that time which goes to
// work. Its proxy has a third of a core. Reading and refusing a crowd then makes every poll too long, whatever the quotas are.
func (v *visitors) surge(priority object.Priority, times float64) (useful float64) {
	const reading, answering, work, round = 45 * time.Microsecond, 75 * time.Microsecond, 1050 * time.Microsecond, 10 * time.Millisecond
	const whole, length = reading + work + answering, 10 * time.Second
	for took, end := round, v.now+length; v.now < end; v.poll(took) {
		came := int(times * float64(took) / float64(whole))
		v.arrive(priority, came)
		useful += float64(len(v.started)) * float64(whole) / float64(length)
		took = round + time.Duration(came)*reading + time.Duration(len(v.started))*(work+answering) + time.Duration(len(v.refused))*answering
	}
	return useful
}

func TestACrowdThatMustBeRefusedLeavesMostOfTheTimeForWork(t *testing.T) {
	for _, priority := range []object.Priority{object.Normal, Unverified} {
		for _, times := range []float64{2, 5} {
			if useful := (&visitors{t: t, now: time.Hour}).surge(priority, times); useful < 0.5 {
				t.Errorf("offered %v times its capacity at entrance %d, it answers %.0f%% of that", times, priority, 100*useful)
			}
		}
	}
}

// The aim is 70% of the capacity. At five times that, refusing the rest takes so long that no door has over 58% left.
func TestInASurgeADoorWorksAndRefusesTheRestQuickly(t *testing.T) {
	for _, c := range []struct {
		times, least float64
		symptom      string
	}{{2, 0.7, `it answers \d+%`}, {3, 0.7, `it answers \d+%`}, {5, 0.54, `refusals are overdue`}} {
		t.Run(fmt.Sprint(c.times, " times its capacity"), func(t *testing.T) {
			if knownbug.Fails(t, 1012, c.symptom) {
				return
			}
			v := &visitors{t: t, now: time.Hour}
			useful, overdue := v.surge(Unverified, c.times), 0
			for _, w := range v.doorway.untold {
				if v.now-w.Since > time.Second {
					overdue++
				}
			}
			if useful < c.least {
				t.Errorf("it answers %.0f%% of its capacity", 100*useful)
			}
			if overdue > 0 {
				t.Errorf("%d refusals are overdue", overdue)
			}
		})
	}
}

func TestTheStartsThatACrowdEarnsGoToTheHighestPriorityThatWaits(t *testing.T) {
	v := &visitors{t: t, now: time.Hour}
	for range 50 {
		v.arrive(object.Normal, refusalsPerPoll/2)
		v.arrive(Unverified, refusalsPerPoll/2)
		v.poll(60 * time.Millisecond)
	}
	const earned = (2*refusalsPerPoll - fewestPerPoll) / 11 // all that the crowd earns, of which those who start count half
	if known, unknown := v.doorway.entrances[object.Normal].quota(), v.doorway.entrances[Unverified].quota(); known < earned || unknown != fewestPerPoll {
		t.Errorf("verified writes have a quota of %v, and unverified requests one of %v", known, unknown)
	}
}

func TestASurgeIsRefusedBeforeItHasProvedToBeARush(t *testing.T) {
	const poll, perPoll = 50 * time.Millisecond, 150
	v := &visitors{t: t, now: time.Hour}
	for end := v.now + DoorPatience - poll; v.now < end; v.poll(poll) {
		if v.arrive(Unverified, perPoll); len(v.refused) > 0 {
			return
		}
	}
	t.Errorf("%d wait, most of them in vain", v.doorway.entrances[Unverified].line.Len())
}

func TestABurstThatShortPollsWillServeIsNotRefused(t *testing.T) {
	v := &visitors{t: t, now: time.Hour}
	v.poll(time.Second) // one stall is no pace
	for range 3 {
		if v.arrive(object.Normal, 1000); len(v.refused) > 0 {
			t.Fatalf("%d were refused", len(v.refused))
		}
		v.poll(5 * time.Millisecond)
	}
}

func TestRefusalsWithoutAWaitKeepToThePollsBound(t *testing.T) {
	v := &visitors{t: t, now: time.Hour, rush: true}
	v.quota(object.Low, pollMemory, DoorPatience)
	v.arrive(object.Low, PerPoll)
	refused := len(v.refused)
	for range 2 * refusalsPerPoll {
		if v.doorway.TurnsAway(admission.Claim{Priority: object.Low}, v.now).Refused {
			refused++
		}
	}
	if refused != refusalsPerPoll {
		t.Errorf("a poll has %d refusals", refused)
	}
}

func TestAtFourTimesItsCapacityADoorRefusesAsFastAsTheCrowdComes(t *testing.T) {
	v := &visitors{t: t, now: time.Hour}
	if v.surge(Unverified, 4); len(v.doorway.untold) > 0 {
		t.Errorf("%d refusals are held back", len(v.doorway.untold))
	}
}

func TestAPollWithRoomStartsThoseWhoseRefusalsAreHeldBack(t *testing.T) {
	v := &visitors{t: t, now: time.Hour, rush: true}
	v.quota(object.Low, pollMemory, DoorPatience)
	v.arrive(object.Low, 3*refusalsPerPoll)
	inLine := v.doorway.entrances[object.Low].line.Len()
	if v.poll(time.Millisecond); len(v.started) < PerPoll || inLine >= PerPoll {
		t.Errorf("%d were in line, and %d start", inLine, len(v.started))
	}
}

func TestABurstIsNotJudgedByThePollsThatReadIt(t *testing.T) {
	v := &visitors{t: t, now: time.Hour}
	for range 4 {
		if v.arrive(object.Normal, 750); len(v.refused) > 0 {
			t.Fatalf("%d were refused at once", len(v.refused))
		}
		v.poll(40 * time.Millisecond)
	}
	for v.doorway.KeepsWaiting() {
		if v.poll(5 * time.Millisecond); len(v.refused) > 0 {
			t.Fatalf("%d have waited in vain", len(v.refused))
		}
	}
}
