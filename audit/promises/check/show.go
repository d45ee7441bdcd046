package check

import (
	"maps"
	"slices"
	"time"

	"promisecheck/record"
)

const mostTickets = 4

func (c *checker) checkShow(s *record.Show) {
	c.checkSeats(s)
	c.checkMoney(s)
	c.checkDoor(s)
}

// checkSeats compares the orders with the seat map, once all holds have expired.
func (c *checker) checkSeats(s *record.Show) {
	taken := map[string]string{}
	for name, account := range s.Accounts {
		tickets := 0
		for _, order := range account.Orders {
			state, stands := map[string]string{"unpaid": "held", "paid": "sold"}[order.Status]
			if !stands {
				continue
			}
			for _, ticket := range order.Tickets {
				c.expect("SHOP-1", taken[ticket.Seat] == "", s.Ended, "seat %s is in two orders", ticket.Seat)
				taken[ticket.Seat] = state
				tickets++
			}
		}
		c.expect("SHOP-1", tickets <= mostTickets, s.Ended, "%s has %d tickets", name, tickets)
	}
	c.expect("SHOP-1", maps.Equal(taken, s.Taken), s.Ended, "the orders have the seats %v, and the map has %v", taken, s.Taken)
}

func (c *checker) checkMoney(s *record.Show) {
	distinct := func(ids []string) int { return len(slices.Compact(slices.Sorted(slices.Values(ids)))) }
	unspent := map[string]int{} // by order
	for key, answers := range s.Confirmations {
		for _, told := range answers {
			c.expect("SHOP-2", told == s.Payments[key], s.Ended, "the bank was told %+v of %s, which is %+v", told, key, s.Payments[key])
		}
	}
	for key, payment := range s.Payments {
		refunds := 1
		if payment.Accepted {
			refunds = 0
			unspent[payment.Order] += payment.Amount
		}
		c.expect("SHOP-2", distinct(s.Refunds[key]) == refunds, s.Ended, "%s is %+v, and has the refunds %v", key, payment, s.Refunds[key])
	}
	paid := 0
	for _, account := range s.Accounts {
		for _, order := range account.Orders {
			if order.Status == "paid" {
				paid++
				unspent[order.ID] -= order.Total
				c.expect("SHOP-2", distinct(s.Deliveries[order.ID]) == 1, s.Ended, "order %s is paid, and has the deliveries %v", order.ID, s.Deliveries[order.ID])
			}
		}
	}
	c.expect("SHOP-2", len(s.Deliveries) <= paid, s.Ended, "%d orders were delivered, and %d paid", len(s.Deliveries), paid)
	for order, amount := range unspent {
		c.expect("SHOP-2", amount == 0, s.Ended, "the money that was kept for order %s is off by %d", order, amount)
	}
}

func (c *checker) checkDoor(s *record.Show) {
	c.expect("SHOP-3", s.Door.Joined == len(s.Accounts) && s.Door.Admitted == len(s.Accounts), s.Ended, "there are %d shoppers, and the door says %+v", len(s.Accounts), s.Door)
	places := map[int]bool{}
	for name, account := range s.Accounts {
		c.expect("SHOP-3", !places[account.Place], s.Ended, "two shoppers have place %d", account.Place)
		places[account.Place] = true
		if held, ok := s.FirstHolds[name]; ok {
			turn := s.Opened + time.Duration(int64(account.Place)*s.Door.Gap)*time.Millisecond
			c.expect("SHOP-3", held > turn-shelfTimeSlack, held, "%s held a seat %s before her turn", name, seconds(turn-held))
		}
	}
}
