// Package shop is Halden Market's ticket shop as an application on Fletch: the
// source of its procedures, the names of its objects, their first values, and
// Go types for everything that the procedures store, take and return.
package shop

import (
	_ "embed"
	"encoding/json"
	"strconv"
	"strings"
	"time"
)

// Source is the Starlark source to deploy as Module.
//
//go:embed shop.star
var Source string

// PlainSource is the shop without time: a hold lasts for ever, and no checkout reads the clock.
var PlainSource = strings.Replace(Source, "TIMED = True", "TIMED = False", 1)

// How long a hold lasts unless its shopper asks for another time, and the most that she may ask for.
const (
	HoldTime    = 20 * time.Second
	MaxHoldTime = 10 * time.Minute
)

// Module and its procedures.
const (
	Module   = "shop"
	Hold     = "hold"
	Reserve  = "reserve"
	Expire   = "expire"
	Release  = "release"
	Checkout = "checkout"
	Basket   = "basket"
	EditCart = "edit_cart"
	Reprice  = "reprice"
)

// The rejections of a buyer who asks for more seats than a block has free. It says TryAgain
// while some of its seats may be in allotments.
const (
	SoldOut  = "sold out"
	TryAgain = "try again"
)

// Expired starts the rejection of a checkout whose hold has run out. The time follows it.
const Expired = "hold expired; the time is "

// MaxNumberedSeats is the size of the largest block that has a seat map.
const MaxNumberedSeats = 1000

// Tiers is the number of prices in a price book.
const Tiers = 4

// FacePrices are the first prices of the tiers, in cents.
func FacePrices() [Tiers]int64 { return [Tiers]int64{12000, 9000, 6500, 4000} }

// CartKey names a shopper's cart.
func CartKey(cart int, region string) string {
	return "cart/" + strconv.Itoa(cart) + "@" + region
}

// BlockKey names one block of an event's seats.
func BlockKey(event, block int, region string) string {
	return "event/" + strconv.Itoa(event) + "/block/" + strconv.Itoa(block) + "@" + region
}

// CounterKey names an event's sales counter.
func CounterKey(event int, region string) string {
	return "event/" + strconv.Itoa(event) + "/counter@" + region
}

// PricesKey names an event's price book.
func PricesKey(event int, region string) string {
	return "event/" + strconv.Itoa(event) + "/prices@" + region
}

// NewCart is the JSON of an empty cart.
func NewCart() []byte { return encode(Cart{Kind: KindCart, Holds: map[string]Held{}}) }

// NewBlock is the JSON of a block with all its seats free.
func NewBlock(event, block, seats int) []byte {
	tier := block % Tiers
	b := Block{Kind: KindBlock, Event: event, Tier: tier, Face: FacePrices()[tier], Seats: seats, Free: seats}
	if seats <= MaxNumberedSeats {
		b.Map = strings.Repeat("0", (seats+3)/4)
	}
	return encode(b)
}

// NewCounter is the JSON of the counter of an event that has sold nothing.
func NewCounter(event int) []byte { return encode(Counter{Kind: KindCounter, Event: event}) }

// NewPrices is the JSON of a price book with the face prices.
func NewPrices(event int) []byte {
	return encode(Prices{Kind: KindPrices, Event: event, Tiers: FacePrices()})
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // the shop's types hold only strings and integers
	}
	return data
}
