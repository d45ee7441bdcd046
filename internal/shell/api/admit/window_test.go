package admit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// slowBackend takes a second over every operation.
type slowBackend struct{}

func (slowBackend) Submit(*object.Operation, time.Duration) node.Answer {
	time.Sleep(time.Second)
	return node.Answer{}
}

func TestLargeRequestsTakeTurnsAndHoldUpNoSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, statuses := NewWindow(), make(chan object.Status)
		put := func(size int) object.Status {
			op := &object.Operation{Txn: &object.Txn{Put: []object.Put{{Value: make([]byte, size)}}}}
			return w.Submit(slowBackend{}, op, 3*time.Second).Outcome.Status
		}
		for range 20 {
			go func() { statuses <- put(object.MaxValueBytes) }()
		}
		synctest.Wait()
		began := time.Now()
		if status := put(64 << 10); status != object.Succeeded || time.Since(began) != time.Second {
			t.Errorf("a smaller request got status %d after %v", status, time.Since(began))
		}
		counts := map[object.Status]int{}
		for range 20 {
			counts[<-statuses]++
		}
		if counts[object.Succeeded] != 8 || counts[object.Overloaded] != 12 {
			t.Errorf("two turns of four fit into half of the timeout, but the statuses are %v", counts)
		}
	})
}
