package origin

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// crowd applies to gates, and records what becomes of each applicant.
type crowd struct {
	gates
	now     time.Duration
	passed  []int
	refused []object.Status
}

func newCrowd() *crowd { return &crowd{gates: gates{tickedAt: time.Minute}, now: time.Minute} }

// arrive applies for operations whose IDs are dated by their numbers.
func (c *crowd) arrive(shelves []object.ShelfID, numbers ...int) {
	for _, n := range numbers {
		c.apply(&applicant{id: object.NewOpID(object.Millis(n), 0, 0), shelves: shelves, until: c.now + gateWait, done: func(refusal *wire.Answer) {
			if refusal == nil {
				c.passed = append(c.passed, n)
			} else {
				c.refused = append(c.refused, refusal.Outcome.Status)
			}
		}}, c.now)
	}
}

func (c *crowd) wait(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += 50 * time.Millisecond
		c.tick(c.now)
	}
}

func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

var one, other, both = []object.ShelfID{1}, []object.ShelfID{2}, []object.ShelfID{2, 1}

func TestASilentShelfGetsATrickleAndTheRestAreRefusedInTime(t *testing.T) {
	c := newCrowd()
	c.overdue(one, c.now)
	c.arrive(one, upTo(100)...)
	c.wait(gateWait)
	if len(c.passed) < 2 || len(c.passed) > tokensPerSecond || len(c.passed)+len(c.refused) != 100 || c.refused[0] != object.Unavailable {
		t.Errorf("%d passed, and these were refused: %v", len(c.passed), c.refused)
	}
}

func TestAStuckOperationClosesNoGateOfAShelfThatAnswers(t *testing.T) {
	c := newCrowd()
	c.answered(other, &wire.Answer{Shelf: 2}, c.now)
	c.overdue(both, c.now)
	if c.anyClosed(other) || !c.anyClosed(one) {
		t.Errorf("these are closed: %v", c.closed)
	}
}

func TestAHolderThatIsBehindGetsFewerThanItAnswersOldestFirst(t *testing.T) {
	c := newCrowd()
	behind := &wire.Answer{Shelf: 1, Behind: true}
	c.answered(one, behind, c.now)
	c.arrive(both, 9, 8, 7, 6, 5)
	for range 4 {
		c.answered(one, behind, c.now)
	}
	if !slices.Equal(c.passed, []int{9, 5, 6}) {
		t.Errorf("%v passed", c.passed)
	}
	c.arrive(one, upTo(100)...)
	c.now += gateWait
	c.answered(one, behind, c.now)
	c.tick(c.now)
	if c.waiting() > 0 || c.refused[0] != object.Overloaded {
		t.Errorf("%d wait, and these were refused: %v", c.waiting(), c.refused)
	}
}

func TestAGateOpensAsItsHolderKeepsUp(t *testing.T) {
	c := newCrowd()
	c.overdue(one, c.now)
	c.arrive(one, upTo(1000)...)
	c.newLeader(1, c.now)
	trips := 0
	for answered := 0; answered < len(c.passed); trips++ {
		for underWay := len(c.passed); answered < underWay; answered++ {
			c.answered(one, &wire.Answer{Shelf: 1}, c.now)
		}
	}
	if len(c.passed) != 1000 || trips > 6 || c.anyClosed(one) {
		t.Errorf("%d passed in %d round trips, and these are closed: %v", len(c.passed), trips, c.closed)
	}
}

func TestAGateThatNobodyNeedsOpens(t *testing.T) {
	c := newCrowd()
	c.overdue(one, c.now)
	c.wait(time.Second)
	if len(c.closed) > 0 {
		t.Error("it is still closed")
	}
}

func TestAShelfThatWasOnlyFarAwayGetsAllAtItsFirstAnswer(t *testing.T) {
	c := newCrowd()
	c.overdue(one, c.now)
	c.arrive(one, upTo(100)...)
	c.answered(one, &wire.Answer{Shelf: 1}, c.now)
	if len(c.passed) != 100 {
		t.Errorf("%d passed", len(c.passed))
	}
}

func TestAnOperationThatNoOtherGateStopsGetsTheNextToken(t *testing.T) {
	c := newCrowd()
	c.overdue(both, c.now)
	c.arrive(both, upTo(100)...)
	c.arrive(other, 100)
	c.wait(200 * time.Millisecond)
	if !slices.Contains(c.passed, 100) {
		t.Errorf("%v passed", c.passed)
	}
}
