package load

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/invariants"
	"github.com/halden-market/fletch/lab/workload"
)

var (
	lostAnswers = flag.Int("lost.answers", 3000, "how many writes lose their answers")
	lostSeed    = flag.Uint64("lost.seed", 1, "decides which")
)

const receiptLife = 5 * time.Minute

// mute is the shop on one map, with receipts that expire. Some writes run at once, or never
// arrive, and no attempt of theirs is answered until their shoppers have given up.
type mute struct {
	module *procedure.Module
	// forgets makes it run a write again when it is asked for its outcome.
	forgets bool

	mu       sync.Mutex
	rand     *rand.Rand
	toLose   int
	lost     map[object.OpID]bool
	values   map[object.Key]object.Value
	receipts map[object.OpID]object.Outcome
}

func (m *mute) Attempt(_ string, op *workload.Op) Reply {
	outcome := m.answer(&op.Operation)
	if outcome.Status.Ran() {
		time.Sleep(20 * ms)
	} else {
		time.Sleep(10 * time.Second)
	}
	return Reply{Outcome: outcome}
}

func (m *mute) answer(op *object.Operation) object.Outcome {
	m.mu.Lock()
	defer m.mu.Unlock()
	age := time.Since(time.UnixMilli(int64(op.ID.Time())))
	receipt, known := m.receipts[op.ID]
	switch {
	case op.Writes == 0:
		return object.Outcome{Got: []object.Value{m.values[op.Keys[0]]}}
	case age > receiptLife:
		return object.Outcome{Status: object.TooOld}
	case m.lost[op.ID] && age < time.Minute:
		return object.Outcome{Status: object.TimedOut}
	case known && !m.forgets:
		return receipt
	case !m.lost[op.ID] && op.Call != nil && m.toLose > 0 && m.rand.IntN(4) > 0:
		m.toLose--
		m.lost[op.ID] = true
		if m.rand.IntN(10) > 0 {
			m.run(op)
		}
		return object.Outcome{Status: object.TimedOut}
	}
	return m.run(op)
}

func (m *mute) run(op *object.Operation) object.Outcome {
	var values []object.Value
	for _, key := range op.Keys {
		values = append(values, m.values[key])
	}
	var effects object.Effects
	if op.Txn != nil {
		effects = op.Txn.Run(op.Keys, values)
	} else {
		effects = m.module.Run(op, values)
	}
	for _, put := range effects.Puts {
		m.values[op.Keys[put.Key]] = object.Value{Version: values[put.Key].Version + 1, JSON: put.Value}
	}
	for _, key := range op.Keys {
		effects.Outcome.Versions = append(effects.Outcome.Versions, m.values[key].Version)
	}
	m.receipts[op.ID] = effects.Outcome
	return effects.Outcome
}

// loseAnswers plays a sale of one unnumbered block, where a search has only sums to go by, in
// a run that goes on for twice as long as receipts last. It returns the verdict on the history.
func loseAnswers(t *testing.T, m *mute) (verdict *invariants.Verdict) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in strand
	w, err := workload.Parse(fmt.Appendf(nil, `{"name": "mute", "seed": %d, "events": 1, "blocks_per_event": 1, "seats_per_block": 5000000, "carts": 8000,
		"phases": [{"seconds": 4, "rate": 1500, "mix": {"read_block": 20, "hold_seats": 40, "release_seats": 5, "checkout": 35, "reprice": 0.1}}]}`, *lostSeed))
	must(t, err)
	layout, err := w.Lay(1, 2)
	must(t, err)
	layout.UsePlainShop()
	m.module, err = procedure.Compile(shop.Module, shop.PlainSource)
	must(t, err)
	m.rand = rand.New(rand.NewPCG(*lostSeed, 0))
	m.lost = map[object.OpID]bool{}
	m.values = map[object.Key]object.Value{}
	m.receipts = map[object.OpID]object.Outcome{}
	var records []history.Record
	inFakeTime(t, func(t *testing.T) {
		s := new(stage)
		s.Driver = New(Config{
			System: m, Shoppers: layout.Shoppers([]int{0}), Directory: Directory{{"a", "b"}},
			History: history.NewWriter(&s.history), Receipts: receiptLife,
		})
		must(t, s.Load(t.Context()))
		playInFakeTime(t, s.Driver)
		time.Sleep(2 * receiptLife)
		must(t, s.Resolve(t.Context()))
		must(t, s.Audit(t.Context()))
		records = s.records(t)
	})
	verdict, err = invariants.Audit(shop.PlainSource, records, history.Options{})
	must(t, err)
	return verdict
}

// playInFakeTime is Play, whose own timer knows only real time.
func playInFakeTime(t *testing.T, d *Driver) {
	shoppers := d.config.Shoppers
	nobody := *shoppers.Layout
	nobody.Phases = nil
	d.config.Shoppers = nobody.Shoppers([]int{0})
	must(t, d.Play(t.Context(), d.Now()))
	d.config.Shoppers = shoppers
	p := &play{Driver: d, start: d.Now()}
	for arrival := range shoppers.Arrivals() {
		time.Sleep(p.start + arrival.Due - d.Now())
		p.offer(t.Context(), arrival)
	}
	p.waiting.Wait()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLostAnswersLeaveTheCheckerNothingToGuess(t *testing.T) {
	m := &mute{toLose: *lostAnswers}
	if verdict := loseAnswers(t, m); !verdict.OK() || verdict.Unknown > 0 || m.toLose > 0 {
		t.Errorf("%d of %d lost answers stayed unknown: %.300v", verdict.Unknown, len(m.lost), verdict.Violations)
	}
}

func TestAWriteThatRunsAgainWhenItIsAskedAboutIsCaught(t *testing.T) {
	verdict := loseAnswers(t, &mute{toLose: 300, forgets: true})
	if verdict.OK() || verdict.Violations[0].Kind != history.Phantom {
		t.Errorf("the verdict was %v", verdict.Violations)
	}
}
