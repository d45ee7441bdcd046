package admit

import (
	"fmt"
	"testing"
	"time"
)

func TestACrowdCannotWipeOutADebtOrGrowTheTable(t *testing.T) {
	r := NewRates()
	now := time.Now()
	for r.Admit("greedy", 20, now) == 0 {
	}
	for i := range 5 * maxDebtors {
		if r.Admit(fmt.Sprint(i), 20, now) != 0 || len(r.paidAt) > maxDebtors {
			t.Fatalf("caller %d was refused, or the table has %d", i, len(r.paidAt))
		}
	}
	wait := r.Admit("greedy", 20, now)
	if wait != 50*time.Millisecond || r.Admit("greedy", 20, now.Add(wait)) != 0 {
		t.Errorf("after the crowd, the wait is %v", wait)
	}
}
