package admit

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestALedgerNamesTheRichestOwnerOfTheRichestGroup(t *testing.T) {
	var (
		l       Ledger[Caller]
		entries []Entry
		owners  []Caller
	)
	random := rand.New(rand.NewPCG(1, 1))
	for step := 0; step < 2000 || len(entries) > 0; step++ {
		if step < 2000 && (len(entries) == 0 || random.IntN(5) < 3) {
			o := Caller{Group: fmt.Sprint(random.IntN(3)), Name: fmt.Sprint(random.IntN(20))}
			owners = append(owners, o)
			entries = append(entries, l.Add(o, o, Class(random.IntN(int(classes))), 1+random.IntN(3)))
		} else {
			i, last := random.IntN(len(entries)), len(entries)-1
			entries[i].Remove()
			entries[i], owners[i] = entries[last], owners[last]
			entries, owners = entries[:last], owners[:last]
		}
		total, groups, amounts := 0, map[string]int{}, map[Caller]int{}
		for i, o := range owners {
			total += entries[i].Amount
			groups[o.Group] += entries[i].Amount
			amounts[o] += entries[i].Amount
		}
		first := l.First(&l.All, Anything)
		for _, o := range owners {
			if groups[o.Group] > groups[first.Group] || o.Group == first.Group && amounts[o] > amounts[first] || total != l.Total() {
				t.Fatalf("at step %d %v gives way, of %v, whose total is taken for %d", step, first, amounts, l.Total())
			}
		}
	}
	if len(l.All.byName)+len(l.All.byAmount)+l.Total() > 0 {
		t.Errorf("an empty ledger keeps %+v", l.All)
	}
}
