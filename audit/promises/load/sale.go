package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"promisecheck/record"
	"promisecheck/rig"
)

// baskets is how many each region has in a sale. One that is used often would move to the sale, and be no guest's.
const baskets = 100

func basket(region string) string { return fmt.Sprintf("basket/%d@%s", rand.IntN(baskets), region) }

// drawSale makes a call on the hot block and on a basket of some region, which can run as a guest.
func (l *Load) drawSale(own string) *record.Op {
	switch n := rand.IntN(100); {
	case n < 20:
		return Call("add", 1, []string{own, l.Hot})
	case n < 40:
		_, region, _ := strings.Cut(own, "@")
		return Call("find", 1, slices.Compact([]string{own, rig.Any([]string{own, basket(region)}), l.Hot}))
	case n < 70:
		return Call("checkout", 1+rand.Int64N(4), []string{own, l.Hot, l.counters[0]}, l.books[0])
	case n < 78:
		return Call("transfer", 1+rand.Int64N(400), []string{own, l.Hot}) // which is often rejected
	case n < 86:
		return Call("follow", 0, []string{own}, l.Hot)
	case n < 90:
		return Call("toggle", 1, []string{own}, l.Hot) // a host declines the half that delete
	default:
		op := Schedule(own, rand.Int64N(4), rand.N[time.Duration](4)*500*time.Millisecond, rig.Any(l.regions))
		op.Read = []string{l.Hot}
		return op
	}
}

// drawMeddling makes an operation that wants a basket while its guest is out.
func (l *Load) drawMeddling(key string) *record.Op {
	switch rand.IntN(8) {
	case 0:
		return Get(key)
	case 1:
		return &record.Op{Kind: record.Txn, Read: []string{key, l.Hot}}
	case 2:
		return Put(key, 100)
	case 3:
		return &record.Op{Kind: record.Txn, ID: NewID(), Read: []string{key}, Remove: []string{key}}
	case 4:
		op := Put(key, 100)
		op.If = l.known(key)
		return op
	case 5:
		return Call("add", 1, []string{rig.Any(l.accounts), key})
	default:
		return l.drawSale(key)
	}
}
