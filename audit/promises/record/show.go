package record

import "time"

// Show is a sale of the example storefront: what its shoppers, its bank and its warehouse were told, and the objects that it left.
type Show struct {
	Opened, Ended time.Duration
	FirstHolds    map[string]time.Duration // when each shopper was first told of one
	Confirmations map[string][]Payment     // the answers for each payment
	Deliveries    map[string][]string      // the messages' IDs for each order
	Refunds       map[string][]string      // and for each payment

	Door     Door
	Accounts map[string]Account
	Taken    map[string]string // "held" or "sold", by seat
	Payments map[string]Payment
}

// Door is the waiting room.
type Door struct {
	Gap              int64 `json:"gap_ms"`
	Joined, Admitted int
}

// Account is one shopper's.
type Account struct {
	Place  int
	Orders []Order
}

// Order is one of an Account.
type Order struct {
	ID, Status string
	Total      int
	Tickets    []Ticket
}

// Ticket is one of an Order.
type Ticket struct{ Seat string }

// Payment says what became of one.
type Payment struct {
	Order    string
	Amount   int
	Accepted bool
}
