package api

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestALedgerNamesTheRichestOwnerOfTheRichestGroup(t *testing.T) {
	var (
		l       ledger[owner]
		entries []entry
		owners  []owner
	)
	random := rand.New(rand.NewPCG(1, 1))
	for step := 0; step < 2000 || len(entries) > 0; step++ {
		if step < 2000 && (len(entries) == 0 || random.IntN(5) < 3) {
			o := owner{fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(20))}
			owners = append(owners, o)
			entries = append(entries, l.add(o, o, class(random.IntN(int(classes))), 1+random.IntN(3)))
		} else {
			i, last := random.IntN(len(entries)), len(entries)-1
			l.remove(&entries[i])
			entries[i], owners[i] = entries[last], owners[last]
			entries, owners = entries[:last], owners[:last]
		}
		total, groups, amounts := 0, map[string]int{}, map[owner]int{}
		for i, o := range owners {
			total += entries[i].amount
			groups[o.group] += entries[i].amount
			amounts[o] += entries[i].amount
		}
		first := l.first(&l.all, anything)
		for _, o := range owners {
			if groups[o.group] > groups[first.group] || o.group == first.group && amounts[o] > amounts[first] || total != l.total() {
				t.Fatalf("at step %d %v gives way, of %v, whose total is taken for %d", step, first, amounts, l.total())
			}
		}
	}
	if len(l.all.byName)+len(l.all.ranked)+l.total() > 0 {
		t.Errorf("an empty ledger keeps %+v", l.all)
	}
}
