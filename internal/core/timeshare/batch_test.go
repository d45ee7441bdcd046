package timeshare

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

const mixing = `
def mix(objects, n):
    seen = [o.value for o in objects]
    if n % 7 == 0:
        reject(str(seen))
    objects[0].value = None if n % 23 == 0 else {"n": (n + hash(str(seen))) % 1000}
    return [seen, objects[0].version]

def find(objects, n, ctx):
    objects[0].value = ctx.need(read = ["elsewhere"])[0].value

def take(objects, key, ctx):
    ctx.need(write = [key])[0].value += 1

def dawdle(objects, n):
    objects[0].value = len("x" * 600000)
`

func compile(t *testing.T, source string) *procedure.Module {
	module, err := procedure.Compile("m", source)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

// goroutines are real workers. Their clock passes a microsecond at each reading.
type goroutines struct {
	spare   int
	now     time.Duration
	started []int
	running sync.WaitGroup
}

func (w *goroutines) Spare() int { return w.spare }

func (w *goroutines) Elapsed() time.Duration {
	w.now += time.Microsecond
	return w.now
}

func (w *goroutines) Start(count int, work func(procedure.Clock)) {
	w.started = append(w.started, count)
	for range count {
		w.running.Go(func() { work(nil) })
	}
}

func batchOn(w Workers, accepts func(before []object.Value, effects *object.Effects) bool) *Batch {
	s := New(nil)
	s.Workers = w
	return s.NewBatch(accepts)
}

func callOf(module *procedure.Module, function string, n int, slots []Slot, writes int) Call {
	op := &object.Operation{Writes: uint8(writes), Call: &object.Call{Module: "m", Function: function, Args: fmt.Append(nil, n)}}
	for _, s := range slots {
		op.Keys = append(op.Keys, object.Key(fmt.Sprint("k", s)))
	}
	return Call{Module: module, Op: op}
}

// inTurn runs a call as a batch must seem to, on values that are indexed by slot.
func inTurn(c Call, slots []Slot, values []object.Value, accepts func(before []object.Value, effects *object.Effects) bool) (want Result) {
	for _, s := range slots {
		want.Before = append(want.Before, values[s])
	}
	effects := c.Module.Run(c.Op, want.Before)
	if want.Ran = c.Op.Call.Function == "mix" && accepts(want.Before, &effects); want.Ran {
		want.Effects = effects
	}
	for _, put := range want.Effects.Puts {
		value := &values[slots[put.Key]]
		*value = object.Value{Version: value.Version + 1, JSON: put.Value}
		if len(put.Value) == 0 {
			*value = object.Value{}
		}
	}
	for _, s := range slots {
		want.After = append(want.After, values[s])
	}
	return want
}

func TestACallInABatchWritesTheKeysThatItHasFoundAndNoOthers(t *testing.T) {
	module, b := compile(t, mixing), batchOn(&goroutines{}, nil)
	slots := []Slot{b.Slot(object.Value{Version: 1, JSON: []byte("0")}), b.Slot(object.Value{Version: 1, JSON: []byte("0")})}
	finds := []string{`"k1"`, `"k0"`, `"k2"`, `"k1"`}
	for _, key := range finds {
		c := callOf(module, "take", 0, slots, 1)
		c.Op.Found, c.Op.Call.Args = 1, []byte(key)
		b.Add(c, slots)
	}
	b.Start()
	for _, key := range finds {
		if ran := b.Next().Ran; ran != (key == `"k1"`) {
			t.Errorf("a call that has k1 and finds %s has run: %t", key, ran)
		}
	}
	if got := b.Value(slots[1]); string(got.JSON) != "2" || got.Version != 3 {
		t.Errorf("two calls have left %s, at version %d", got.JSON, got.Version)
	}
}

func TestABatchGivesTheResultsOfItsCallsInTurn(t *testing.T) {
	module := compile(t, mixing)
	accepts := func(_ []object.Value, effects *object.Effects) bool { return len(effects.Outcome.Result)%5 != 1 }
	workers := &goroutines{}
	defer workers.running.Wait()
	b := batchOn(workers, accepts)
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 0))
		workers.spare = r.IntN(5)
		b.Reset()
		values := make([]object.Value, 3+r.IntN(60))
		for i := range values {
			values[i] = object.Value{Version: 1, JSON: fmt.Append(nil, i)}
			b.Slot(values[i])
		}
		var calls []Call
		var slotsOf [][]Slot
		for range r.IntN(200) {
			var slots []Slot
			for _, s := range r.Perm(len(values))[:1+r.IntN(3)] {
				slots = append(slots, Slot(s))
			}
			function := map[int]string{0: "find", 1: "dawdle"}[r.IntN(100)]
			if function == "" {
				function = "mix"
			}
			c := callOf(module, function, r.IntN(1000), slots, 1+r.IntN(len(slots)))
			calls, slotsOf = append(calls, c), append(slotsOf, slots)
			b.Add(c, slots)
		}
		b.Start()
		for i := range min(len(calls), r.IntN(400)) { // some batches are left unfinished
			got, want := *b.Next(), inTurn(calls[i], slotsOf[i], values, accepts)
			if got.Cost = (procedure.Cost{}); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, call %d: %+v, want %+v", seed, i, got, want)
			}
		}
		for s, want := range values {
			if got := b.Value(Slot(s)); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: slot %d has %v, want %v", seed, s, got, want)
			}
		}
	}
}

// addCalls adds calls that each write one of some new objects, in rotation.
func addCalls(b *Batch, module *procedure.Module, calls, objects int) {
	for range objects {
		b.Slot(object.Value{})
	}
	for i := range calls {
		slots := []Slot{Slot(i % objects)}
		b.Add(callOf(module, "mix", 1, slots, 1), slots)
	}
}

func TestABatchWakesNoMoreWorkersThanItHasChains(t *testing.T) {
	module, workers := compile(t, mixing), &goroutines{spare: 4}
	b := batchOn(workers, nil)
	for _, size := range [][2]int{{7, 7}, {100, 1}, {100, 2}, {16, 16}, {100, 100}} {
		b.Reset()
		addCalls(b, module, size[0], size[1])
		b.Start()
		workers.running.Wait()
	}
	if want := []int{1, 2, 2, 4}; !reflect.DeepEqual(workers.started, want) {
		t.Errorf("woke %v, want %v", workers.started, want)
	}
}

func TestTheCoreDoesNotWaitForAWorkerThatIsStuck(t *testing.T) {
	module, workers := compile(t, mixing), &goroutines{spare: 1}
	began, freed := make(chan struct{}), make(chan struct{})
	stuck := true
	b := batchOn(workers, func(before []object.Value, effects *object.Effects) bool {
		if stuck {
			stuck = false
			close(began)
			<-freed
		}
		return true
	})
	addCalls(b, module, 20, 1)
	b.Start()
	<-began
	for range 20 {
		b.Next()
	}
	if got := b.Value(0).Version; got != 20 {
		t.Errorf("the object has version %d after 20 calls", got)
	}
	b.Reset() // the worker wakes up amid another batch
	workers.spare = 0
	addCalls(b, module, 20, 2)
	b.Start()
	close(freed)
	workers.running.Wait()
	for i := range 20 {
		if got := b.Next().After[0].Version; int(got) != i/2+1 {
			t.Fatalf("call %d of the next batch has left version %d", i, got)
		}
	}
}
