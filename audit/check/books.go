package check

import (
	"encoding/json"
	"strings"

	"fletchaudit/record"
)

// shopObject has the fields of the shop's carts, blocks and counter that must add up.
type shopObject struct {
	Kind                                               string
	Seats, Free, Sold, Revenue, Orders, Tickets, Spent int
}

// books checks what the owner of the data would, without any use of versions.
func (c *checker) books() {
	type seat struct {
		block  string
		number int64
	}
	owners := map[seat]*event{}
	sell := func(e *event, s seat) {
		c.Counts["seats sold"]++
		if owners[s] != nil {
			c.Broke(Books, "seat %d of %s went to %v and to %v", s.number, s.block, owners[s], e)
		}
		owners[s] = e
	}
	for _, e := range c.events {
		if strings.HasSuffix(e.op.Name, ".seat") && !e.rejected {
			block := e.op.Request.Args.Roles[1]
			sell(e, seat{block, number(e.saw[block])})
		}
		for _, line := range e.result.Lines {
			for _, n := range line.Seats {
				sell(e, seat{line.Block, int64(n)})
			}
		}
		c.bank(e)
	}
	c.shopTotals()
}

func number(o object) int64 {
	var v record.Value
	_ = json.Unmarshal(o.Value, &v) // What is no value counts as nothing, and the sums show it.
	return v.N
}

// bank checks a reading of one whole bank, whose accounts opened with 100 each.
func (c *checker) bank(e *event) {
	const size, opening = 8, 100
	if len(e.op.Request.Get) != size || e.op.Closing {
		return
	}
	c.Counts["banks added up"]++
	var sum int64
	for _, account := range e.saw {
		sum += number(account)
	}
	if sum != size*opening {
		c.Broke(Books, "%v found %d in a bank of %d", e, sum, size*opening)
	}
}

// shopTotals holds the last reading of the shop's objects against the checkouts that succeeded.
func (c *checker) shopTotals() {
	type tally struct{ orders, money int }
	told := map[string]tally{}
	for _, e := range c.events {
		if e.result.Lines != nil {
			for key := range e.wrote {
				told[key] = tally{told[key].orders + 1, told[key].money + e.result.Total}
			}
		}
	}
	for _, e := range c.events {
		for key, last := range e.saw {
			var o shopObject
			if !e.op.Closing || json.Unmarshal(last.Value, &o) != nil {
				continue
			}
			// Every checkout buys one seat.
			if t := told[key]; o.Kind == "cart" && (o.Orders != t.orders || o.Tickets != t.orders || o.Spent != t.money) ||
				o.Kind == "block" && (o.Sold != t.orders || o.Free != o.Seats-t.orders) ||
				o.Kind == "counter" && (o.Sold != t.orders || o.Revenue != t.money) {
				c.Broke(Books, "clients were told of %d checkouts for %d, but %s ends as %s", t.orders, t.money, key, last.Value)
			}
		}
	}
}

// shopSoldOut reports whether key is a block that had sold all its seats, one to a version, by version.
func (c *checker) shopSoldOut(key string, version uint64) bool {
	states := c.keys[key].states
	var first shopObject
	return len(states) > 1 && json.Unmarshal(states[1].value, &first) == nil &&
		first.Kind == "block" && version == states[1].rank/2+uint64(first.Seats)
}
