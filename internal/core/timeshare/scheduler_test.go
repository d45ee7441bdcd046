package timeshare

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/wire"
)

// holder runs calls through a scheduler, by a clock that only its calls move.
type holder struct {
	*Scheduler
	module   *procedure.Module
	now, cpu time.Duration
	lap      time.Duration // what each reading of the clock adds
	tickets  uint64
	finished map[object.Caller]int
}

func newHolder(t *testing.T) *holder {
	module, err := procedure.Compile("m", "def loop(objects, n):\n    for _ in range(n):\n        pass\n")
	if err != nil {
		t.Fatal(err)
	}
	h := &holder{module: module, now: time.Minute, finished: map[object.Caller]int{}}
	h.Scheduler = New(func() time.Duration {
		h.cpu += h.lap
		return h.cpu
	})
	return h
}

const cheap, middling, endless = "100", "20000", "1000000000"

func (h *holder) request(caller object.Caller, args string) *wire.OpRequest {
	h.tickets++
	op := &object.Operation{Keys: []object.Key{"k"}, Caller: caller, Call: &object.Call{Module: "m", Function: "loop", Args: []byte(args)}}
	return &wire.OpRequest{ReplyTo: wire.ReplyTo{RequestID: h.tickets}, Op: op, Left: 10 * time.Second}
}

func (h *holder) run(e *wire.OpRequest) bool {
	_, finished := h.Run(e, Call{Module: h.module, Op: e.Op}, make([]object.Value, 1), h.now)
	if finished {
		h.finished[e.Op.Caller]++
	}
	return finished
}

func (h *holder) flood(caller object.Caller, calls int) {
	for range calls {
		h.run(h.request(caller, endless))
	}
}

// pass lets time go by, and calls serve for each request whose turn comes.
func (h *holder) pass(d time.Duration, serve func(*wire.OpRequest) bool) {
	for end := h.now + d; h.now < end; h.now += time.Millisecond {
		h.BeginRound()
		h.Tick(h.now)
		for e := h.Next(h.now); e != nil; e = h.Next(h.now) {
			serve(e)
		}
	}
}

func TestCostlyCallsGetAQuarterAndTakeTurns(t *testing.T) {
	h := newHolder(t)
	for caller := range object.Caller(5) {
		h.flood(caller, 10+int(caller)*50)
	}
	h.pass(time.Second, h.run)
	for caller := range object.Caller(5) {
		if n := h.finished[caller]; n < 5 || n > 7 { // each takes 10 ms
			t.Errorf("the callers have finished %v calls", h.finished)
		}
	}
}

func TestACheapCallPassesItsCallersCostlyOnes(t *testing.T) {
	h := newHolder(t)
	h.flood(1, 10)
	if !h.run(h.request(1, cheap)) {
		t.Error("it was deferred")
	}
}

func TestCheapCallsLeaveNoAccounts(t *testing.T) {
	h := newHolder(t)
	for caller := range object.Caller(1000) {
		h.run(h.request(caller, cheap))
	}
	if len(h.accounts) > 0 || h.Deferred > 0 {
		t.Errorf("%d accounts, and %d calls deferred", len(h.accounts), h.Deferred)
	}
}

func TestLongCallsWaitLongerAndOthersPassThem(t *testing.T) {
	h := newHolder(t)
	h.lap = 100 * time.Microsecond
	h.flood(1, 10)
	h.lap = 0
	h.run(h.request(2, middling))
	h.pass(time.Second, h.run)
	if h.finished[1] != 1 || h.finished[2] != 1 {
		t.Errorf("the callers have finished %v calls", h.finished)
	}
}

func TestATurnIsPaidForEvenIfTheCallRunsElsewhere(t *testing.T) {
	h, elsewhere := newHolder(t), newHolder(t)
	h.flood(1, 100)
	elsewhere.flood(2, 10)
	h.pass(time.Second, elsewhere.run)
	if n := elsewhere.finished[1]; n < 15 || n > 25 {
		t.Errorf("%d calls of 10 ms were let go in a second, and ran", n)
	}
}

func TestDeferredCallsAreBoundedAndForgotten(t *testing.T) {
	h := newHolder(t)
	h.flood(1, 3)
	e, before := h.request(1, endless), h.Deferred
	h.run(e)
	h.run(e)
	if h.Deferred != before+1 {
		t.Error("a repeat was queued too")
	}
	large := string(make([]byte, 1<<20))
	for caller := range object.Caller(10) {
		for range 10 {
			h.enqueue(h.request(caller, large), h.now)
		}
		if h.accounts[AccountOf(h.request(0, "").Op)].bytes > maxAccountBytes || h.bytes > maxBytes {
			t.Fatalf("%d bytes are queued", h.bytes)
		}
	}
	h.Tick(h.now + time.Minute)
	if _, needed := h.Wake(); needed || h.bytes != 0 || len(h.accounts)+len(h.replyTos) > 0 {
		t.Errorf("%d bytes and %d accounts are left", h.bytes, len(h.accounts))
	}
}

func TestWorkThatNoMeterSeesEndsARound(t *testing.T) {
	h := newHolder(t)
	for range 2 {
		h.BeginRound()
		operations := 0
		for ; !h.RoundFull() && operations < 100; operations++ {
			h.cpu += roundTime / 4
			h.Worked(0)
		}
		if operations != 5 { // the clock is first read after the first
			t.Errorf("a round took %d operations", operations)
		}
	}
}

// fill runs a caller's operations of 0.1 ms for as long as the round has room for them.
func (h *holder) fill(caller object.Caller) (operations int) {
	for ; h.HasRoomFor(caller) && operations < 1000; operations++ {
		h.cpu += 100 * time.Microsecond
		h.Worked(caller)
	}
	return operations
}

func TestAFullRoundHasALittleRoomForEachCallerButNotForAll(t *testing.T) {
	h := newHolder(t)
	for range 2 {
		h.BeginRound()
		var got []int
		for caller := range object.Caller(12) {
			got = append(got, h.fill(caller))
		}
		if want := []int{211, 10, 10, 10, 10, 10, 10, 10, 10, 10, 0, 0}; !slices.Equal(got, want) {
			t.Errorf("the callers ran %v operations", got)
		}
	}
}

// A write that is refused after its run, as for want of memory, leaves no receipt for its copies to find.
func TestCopiesThatRunAfterAllAreCharged(t *testing.T) {
	finished := func(writes uint8) int {
		h := newHolder(t)
		for range 200 {
			r := h.request(1, endless)
			r.Op.Writes = writes
			h.run(r)
		}
		h.pass(time.Second, h.run)
		return h.finished[1]
	}
	if copies, others := finished(1), finished(0); copies > others+1 {
		t.Errorf("%d copies of one write have run, and only %d calls that share no turn", copies, others)
	}
}

// Bug 780.
func TestTheQuarterIncludesWaitsForAProcessor(t *testing.T) {
	for lasts, want := range map[time.Duration]int{firstGuess: 50, 5 * firstGuess: 10, time.Hour: 8} {
		h := newHolder(t)
		var elapsed time.Duration
		h.Elapsed = func() time.Duration {
			elapsed += lasts
			return elapsed
		}
		for caller := range object.Caller(5) {
			h.flood(caller, 20)
		}
		ran := 0
		h.pass(2*time.Second, func(r *wire.OpRequest) bool {
			ran++
			return h.run(r)
		})
		if ran < want-1 || ran > want+1 {
			t.Errorf("in 2 s, %d calls ran that last %v each, and not %d", ran, lasts, want)
		}
	}
}
