package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Kind is what a shopper does.
type Kind uint8

// The kinds. OpenCart creates a cart for a passing visitor, and AbandonCart
// deletes the oldest such cart of the region. AbandonHold holds seats, and leaves them to expire.
const (
	ReadBlock Kind = iota
	ReadPrice
	ReadCart
	EditCart
	Reprice
	HoldSeats
	ReleaseSeats
	Checkout
	OpenCart
	AbandonCart
	AbandonHold
	kinds

	// Create loads objects before the first phase, and Audit reads one after the last.
	Create
	Audit
	// FollowUp is a call that a procedure has scheduled. It is never sent: the lab asks for its outcome.
	FollowUp
)

var kindNames = []string{
	"read_block", "read_price", "read_cart", "edit_cart", "reprice", "hold_seats", "release_seats", "checkout",
	"open_cart", "abandon_cart", "abandon_hold", "", "create", "audit", "follow_up",
}

func (k Kind) String() string { return kindNames[k] }

// MarshalText gives the name used in workload files.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads the name used in workload files.
func (k *Kind) UnmarshalText(name []byte) error {
	i := slices.Index(kindNames[:kinds], string(name))
	if i < 0 {
		return fmt.Errorf("no operation %q: try one of %v", name, kindNames[:kinds])
	}
	*k = Kind(i)
	return nil
}

// Scope is where an operation's event is, as the workload sees it: never where
// its objects happened to be.
type Scope uint8

// The scopes.
const (
	Regional Scope = iota
	Remote
	OnSale
)

// Activity groups the kinds as the report does.
type Activity uint8

// The activities.
const (
	Buying Activity = iota
	Holding
	Reading
	Other
)

// Class is a row of the report, such as regional_checkout.
type Class struct {
	Scope    Scope
	Activity Activity
}

func (c Class) String() string {
	return [...]string{"regional_", "remote_", "sale_"}[c.Scope] + [...]string{"checkout", "hold", "read", "other"}[c.Activity]
}

func (k Kind) activity() Activity {
	switch k {
	case Checkout:
		return Buying
	case HoldSeats, AbandonHold:
		return Holding
	case ReadBlock, ReadPrice, ReadCart, Audit:
		return Reading
	default:
		return Other
	}
}

// Op is one thing that a shopper asks for.
type Op struct {
	// Operation has no ID yet. A read has one key, and neither Call nor Txn.
	object.Operation
	Kind  Kind
	Class Class
	// Region and Proxy say where the shopper sends it first.
	Region, Proxy int
	// Usual is the proxy that it would have gone to, had the shopper not roamed.
	Usual int
	// Duplicate asks for it to be sent to two proxies at once.
	Duplicate bool
	// Floor is the least wait that the network allows a write at its event's home, and
	// RegionalFloor a write in the shopper's own region.
	Floor, RegionalFloor time.Duration
	// Crowded is set if it needed a fresh cart and had to share one.
	Crowded bool
	// Earliest, once it is set, is a time of the history's clock before which it cannot have run.
	Earliest time.Duration
	// Due is a time of that clock by which a FollowUp has fallen due, and Allowance is its allowance.
	Due       time.Duration
	Allowance uint16

	cart      int32 // its position in the region, or noCart
	claim     claim // what it holds, or goes on with
	continues bool
	queue     *queue[hold]  // where its hold waits
	holdFor   time.Duration // how long its hold lasts; 0 for ever
	heldSince time.Duration // when the hold that it continues was granted
	lends     bool          // its event has allotments
	finds     bool          // see AsSent

	exact  *object.Operation // what to ask of the exact shop if this, at an allotment, is in vain
	paused time.Duration     // before it was asked, after "try again"
}

const noCart = -1

// Scheduled describes a call that the operation has scheduled.
func (op *Op) Scheduled(f *object.FollowUp, earliest, due time.Duration) *Op {
	return &Op{
		Operation: *f.Operation(), Kind: FollowUp, Class: Class{Regional, Other}, Region: op.Region, Proxy: op.Proxy,
		Earliest: earliest, Due: due, Allowance: f.Allowance, cart: noCart,
	}
}

// IsRead reports whether it only reads: one object, or in an Audit several.
func (op *Op) IsRead() bool { return op.Writes == 0 && op.Kind != FollowUp }

// Outlasted reports whether it is a checkout whose hold ran out before an answer that came at a time of the play.
func (op *Op) Outlasted(at time.Duration) bool {
	return op.Kind == Checkout && op.holdFor > 0 && at >= op.heldSince+op.holdFor-thinking
}

// Cart is a number that is the same for all of one shopper's operations, or -1.
func (op *Op) Cart() int { return int(op.cart) }

func readOf(key string) object.Operation {
	return object.Operation{Keys: []object.Key{object.Key(key)}}
}
