package shop

import "strings"

// Every object says in its "kind" which of these it is, for those who read it. The
// procedures go by its key.
const (
	KindCart    = "cart"
	KindBlock   = "block"
	KindCounter = "counter"
	KindPrices  = "prices"
)

// Cart has a shopper's holds, and the totals of all that they have bought.
type Cart struct {
	Kind    string          `json:"kind"`
	Holds   map[string]Held `json:"holds"` // by the block's key
	Orders  int             `json:"orders"`
	Tickets int             `json:"tickets"`
	Spent   int64           `json:"spent"`
	Edits   int             `json:"edits"`
	Note    string          `json:"note"`
	// Released has the times at which released holds would have expired, in milliseconds since 1970.
	Released []int64 `json:"released,omitempty"`
}

// Held is what a cart holds of one block.
type Held struct {
	Count int   `json:"count"`
	Seats []int `json:"seats"` // empty for general admission
	// Reserves has the parts of it that will expire, by the IDs of the calls that reserved them.
	Reserves map[string]Held `json:"reserves,omitempty"`
	// Until is when such a part expires, in milliseconds since 1970.
	Until int64 `json:"until,omitempty"`
}

// Block is some of an event's seats. Free + Held + Sold == Seats.
type Block struct {
	Kind  string `json:"kind"`
	Event int    `json:"event"`
	Tier  int    `json:"tier"`
	Face  int64  `json:"face"` // the price in a basket, which has no price book
	Seats int    `json:"seats"`
	Free  int    `json:"free"`
	Held  int    `json:"held"`
	Sold  int    `json:"sold"`
	Map   string `json:"map,omitempty"` // empty for general admission
}

// Taken lists the seats that the map shows as held or sold. They count from 1.
func (b *Block) Taken() []int {
	var seats []int
	for at := range len(b.Map) {
		bits := strings.IndexByte("0123456789abcdef", b.Map[at])
		for place := range 4 {
			if bits&(8>>place) != 0 {
				seats = append(seats, 4*at+place+1)
			}
		}
	}
	return seats
}

// Counter totals an event's sales.
type Counter struct {
	Kind    string `json:"kind"`
	Event   int    `json:"event"`
	Sold    int    `json:"sold"`
	Revenue int64  `json:"revenue"`
}

// Prices is an event's price book.
type Prices struct {
	Kind     string       `json:"kind"`
	Event    int          `json:"event"`
	Revision int          `json:"revision"`
	Tiers    [Tiers]int64 `json:"tiers"`
}

// Args are the arguments of all the procedures.
type Args struct {
	Seats   int     `json:"seats,omitempty"`   // hold, and a checkout that buys outright
	Seconds float64 `json:"seconds,omitempty"` // hold and reserve
	Note    string  `json:"note,omitempty"`    // edit_cart
	Tiers   []int64 `json:"tiers,omitempty"`   // reprice
}

// Line is the result of a hold or a release, and one block's part of an Order.
type Line struct {
	Block string `json:"block"`
	Count int    `json:"count"`
	Price int64  `json:"price,omitempty"` // of one seat; only in an Order
	Seats []int  `json:"seats"`           // empty for general admission
}

// Reservation is the result of a hold. The plain shop gives only its Line.
type Reservation struct {
	Line
	// At is when it was made and Until when it expires, in milliseconds since 1970.
	At    int64 `json:"at,omitempty"`
	Until int64 `json:"until,omitempty"`
	// Timer is the ID of the follow-up that then gives its seats back.
	Timer string `json:"timer,omitempty"`
}

// Order is the result of a checkout.
type Order struct {
	Total int64  `json:"total"`
	Lines []Line `json:"lines"`
	At    int64  `json:"at,omitempty"` // milliseconds since 1970; the plain shop has none
}
