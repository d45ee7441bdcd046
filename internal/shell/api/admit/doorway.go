package admit

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// PerPoll is how many operations of one priority may at first start between two polls, and fewestPerPoll the least.
	PerPoll       = 64
	fewestPerPoll = 4
	// smallBatch is the quota of normal priority up to which a read costs much more than its refusal, since it shares no packets.
	smallBatch = PerPoll / 4
	// A quota is at most halved by one long poll, and grows by a quarter after a short one.
	deepestCut, fastestGrowth = 0.5, 1.25
	// refusalsPerPoll keeps polls short when clients come faster than they can even be refused.
	refusalsPerPoll = 320
	// DoorPatience is the longest that one waits at the door. It leaves time for an answer before its client sends a copy.
	DoorPatience = admission.Patience / 2
	// burstTime is long enough to read all of a burst that can be served within DoorPatience.
	burstTime = DoorPatience * 3 / 4
	// pollMemory is about how many polls their length is averaged over.
	pollMemory = 8
)

// Unverified stands in a claim for the priority of a request whose token has yet to be checked. That costs as much as
// an operation, and so must come after the door. But until then anybody may have sent it, so it waits apart from all priorities.
const Unverified = object.Priority(len(object.Priorities))

const entrances = Unverified + 1

// doorRules says how each priority fares at the door. A checkout waits for about ten polls, at several proxies. Very short
// polls would make small batches, and so cost more for each operation.
var doorRules = [entrances]struct {
	// most is its largest quota. Together those must make batches as large as a busy
	// proxy's gap does, or a proxy would get less done as soon as anybody waits.
	most float64
	// longestPoll is the length of a poll beyond which its quota shrinks in a rush.
	longestPoll time.Duration
	// inRush is how long it may wait in a rush.
	inRush time.Duration
	// For every refusalsPerStart that are read and refused, one starts. Work then keeps about half of the time.
	// With more, a crowd of three times the capacity could not be refused as fast as it comes, and would send copies.
	refusalsPerStart int
}{
	object.High:   {PerPoll, time.Hour, DoorPatience, 5},
	object.Normal: {2 * PerPoll, 50 * time.Millisecond, admission.Target, 5},
	object.Low:    {5 * PerPoll, 30 * time.Millisecond, admission.Target, 5},
	Unverified:    {2 * PerPoll, 30 * time.Millisecond, admission.Target, 8},
}

// Verdict is what becomes of a request at the door.
type Verdict struct {
	Refused    bool
	RetryAfter time.Duration
	// Unpaced is set if the request has left at its timeout, and no poll has told it anything.
	Unpaced bool
}

// Doorway decides which requests start between two polls, which wait and which are refused. It has no clock and
// no lock, so that the lab's timed simulator can use it too. The zero value is ready.
//
// Each priority has a quota for a poll, which follows how long polls take. With fewer the polls come sooner, and a proxy
// at which anybody waits is never idle. But reading and refusing a crowd makes polls long too, and no cut shortens those.
// So the crowd earns starts in proportion to its size, which go to the highest priorities that use them.
//
// Low priority gives way to normal only in a rush. Most of it is reads, which cost little more than their refusals. If they
// alone made up for a stall, they would wait several times as long as it had lasted, be refused, and return at twice the cost.
//
// Invariants:
//   - Requests wait in a line only while its quota is used up.
//   - Refusals are held back only while theirs is.
type Doorway[T any] struct {
	entrances [entrances]entrance[T]
	poll      time.Duration // how long one has lately taken
	lastPolls [2]time.Duration
	turns     admission.Turns
	freeReads int                   // that writes have earned, and that count against no quota
	waits     int                   // that have begun since the last poll
	refusals  int                   // since the last poll
	untold    []admission.Waiter[T] // refused, but held back; the newest last
}

// entrance is the part of a Doorway for one priority.
type entrance[T any] struct {
	line     admission.Line[T]
	since    time.Duration // when its line was last empty
	lastTurn admission.LastTurn
	started  int     // since the last poll
	added    float64 // to PerPoll, for its quota; it may be negative
}

func (e *entrance[T]) quota() float64 { return PerPoll + e.added }

func (e *entrance[T]) hasRoom() bool { return float64(e.started) < e.quota() }

// gap is the time in which its line moves up by one, given the length of a poll.
func (e *entrance[T]) gap(poll time.Duration) time.Duration {
	return time.Duration(float64(poll) / e.quota())
}

// adapt moves the quota toward polls of the longest length. Only a backlog shows whether there is time for more than PerPoll.
func (e *entrance[T]) adapt(took, longest time.Duration, least, most float64) {
	if e.line.Len() == 0 || took == 0 {
		most = max(e.quota(), PerPoll)
	}
	change := min(max(float64(longest)/float64(max(took, 1)), deepestCut), fastestGrowth)
	e.added = min(max(e.quota()*change, least), most) - PerPoll
}

func (d *Doorway[T]) inRush(now time.Duration) bool {
	for i := range d.entrances {
		if d.entrances[i].line.InRush(now) {
			return true
		}
	}
	return false
}

// Enters starts a request, if there is room for it in this poll.
func (d *Doorway[T]) Enters(claim admission.Claim, now time.Duration) bool {
	if !d.entrances[claim.Priority].hasRoom() {
		return false
	}
	d.count(claim, now)
	return true
}

// count notes a request that starts.
//
// In a rush, each write takes along reads of the same cost. In large batches a read costs no more than its wait and its refusal,
// and one that was served does not come back. So refusing them all would leave writes less time, and not more.
func (d *Doorway[T]) count(claim admission.Claim, now time.Duration) {
	d.turns.Count(now)
	if claim.Priority == object.Low && claim.Cost == admission.ReadCost && d.freeReads > 0 {
		d.freeReads--
		return
	}
	d.entrances[claim.Priority].started++
	isWrite := claim.Priority != object.Low && claim.Cost >= admission.WriteCost && !claim.Patient
	if isWrite && d.entrances[object.Normal].quota() > smallBatch && d.inRush(now) {
		d.freeReads = min(d.freeReads+int(admission.WriteCost), refusalsPerPoll)
	}
}

// Wait takes a request that found no room. It is told its verdict once, now or by a later call.
// It keeps half of its timeout for the work.
func (d *Doorway[T]) Wait(claim admission.Claim, request T, timeout, now time.Duration, tell func(T, Verdict)) {
	d.waits++
	w := admission.Waiter[T]{Claim: claim, Since: now, Deadline: now + timeout/2, Request: request}
	if d.isHopeless(claim, now) {
		d.untold = append(d.untold, w)
		d.refuse(now, tell)
		return
	}
	e := &d.entrances[claim.Priority]
	if e.line.Len() == 0 {
		e.since = now
	}
	e.line.Add(w)
}

// TurnsAway refuses a request that found no room, if it would wait in vain and can be told so in this poll.
func (d *Doorway[T]) TurnsAway(claim admission.Claim, now time.Duration) Verdict {
	if d.refusals >= refusalsPerPoll || !d.isHopeless(claim, now) {
		return Verdict{}
	}
	d.waits++
	d.refusals++
	return d.refusal(claim, now)
}

// isHopeless does not wait for a surge to prove a rush. Every request that waits makes its client open another
// connection, and a second of those costs more than refusing all.
//
// Until then it goes by the more hopeful of two paces. Polls alone would condemn a stall's backlog, and the recent rate alone a burst at an idle proxy.
// Both are too slow while a burst is being read, so a new line is not judged.
func (d *Doorway[T]) isHopeless(claim admission.Claim, now time.Duration) bool {
	e := &d.entrances[claim.Priority]
	return e.line.TurnsAway(claim, doorRules[claim.Priority].inRush, e.gap(d.poll), now) ||
		now-e.since >= burstTime && e.line.Overflows(claim, DoorPatience, min(e.gap(min(d.lastPolls[0], d.lastPolls[1])), d.turns.Gap()), now)
}

func (d *Doorway[T]) refusal(claim admission.Claim, now time.Duration) Verdict {
	return Verdict{Refused: true, RetryAfter: d.turns.GiveSparingly(&d.entrances[claim.Priority].lastTurn, claim.Priority, claim.Caller, now)}
}

// WantsPoll reports whether half of some quota is used. It is whenever anybody waits.
func (d *Doorway[T]) WantsPoll() bool {
	for i := range d.entrances {
		if e := &d.entrances[i]; float64(2*e.started) >= e.quota() {
			return true
		}
	}
	return 2*d.refusals >= refusalsPerPoll
}

// KeepsWaiting reports whether anybody waits for the next poll.
func (d *Doorway[T]) KeepsWaiting() bool {
	for i := range d.entrances {
		if d.entrances[i].line.Len() > 0 {
			return true
		}
	}
	return len(d.untold) > 0
}

// Polled renews the quotas, given for how long this poll has kept anybody waiting.
func (d *Doorway[T]) Polled(took, now time.Duration, tell func(T, Verdict)) {
	d.poll += (took - d.poll) / pollMemory
	d.lastPolls = [2]time.Duration{took, d.lastPolls[0]}
	crowd := (d.waits + d.refusals) / 2 // a refused request counts as both
	d.waits = 0
	for i, rules := range doorRules {
		e, longest := &d.entrances[i], rules.longestPoll
		if object.Priority(i) == object.Normal && !d.inRush(now) {
			longest = doorRules[object.Low].longestPoll
		}
		owed := crowd / rules.refusalsPerStart
		e.adapt(took, longest, float64(max(owed, fewestPerPoll)), rules.most)
		crowd -= e.started * rules.refusalsPerStart
		e.started = 0
		for e.line.Len() > 0 && e.hasRoom() {
			next := e.line.Next()
			d.count(next.Claim, now)
			tell(next.Request, Verdict{})
		}
		patience := DoorPatience
		if e.line.InRush(now) {
			patience = rules.inRush
		}
		d.untold = append(d.untold, e.line.Expire(patience, false, now)...)
	}
	d.refusals = 0
	d.reprieve(now, tell)
	d.refuse(now, tell)
}

// reprieve starts those whose refusals are still held back, if their lines have run dry.
// A crowd is read in bursts, and polls between those would otherwise only refuse.
func (d *Doorway[T]) reprieve(now time.Duration, tell func(T, Verdict)) {
	from := max(len(d.untold)-refusalsPerPoll, 0)
	left := slices.DeleteFunc(d.untold[from:], func(w admission.Waiter[T]) bool {
		starts := now < min(w.Since+DoorPatience, w.Deadline) && d.Enters(w.Claim, now)
		if starts {
			tell(w.Request, Verdict{})
		}
		return starts
	})
	d.untold = d.untold[:from+len(left)]
}

// refuse tells the newest first. Their clients will then send no copy, and those of the oldest have sent one already.
// But all that have waited for DefaultTimeout go before, whatever the quota. That is one refusal for each connection in that time.
func (d *Doorway[T]) refuse(now time.Duration, tell func(T, Verdict)) {
	for ; len(d.untold) > 0; d.refusals++ {
		w := &d.untold[0]
		switch last := len(d.untold) - 1; {
		case now-w.Since >= DefaultTimeout:
			d.untold = d.untold[1:]
		case d.refusals < refusalsPerPoll:
			w, d.untold = &d.untold[last], d.untold[:last]
		default:
			return
		}
		tell(w.Request, d.refusal(w.Claim, now))
		*w = admission.Waiter[T]{}
	}
}

// Open lets in all who wait.
func (d *Doorway[T]) Open(tell func(T, Verdict)) {
	for i := range d.entrances {
		for line := &d.entrances[i].line; line.Len() > 0; {
			tell(line.Next().Request, Verdict{})
		}
	}
	for _, w := range d.untold {
		tell(w.Request, Verdict{})
	}
	d.untold = nil
}
