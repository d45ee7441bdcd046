package workload

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

// The shops.
const (
	// Exact is a real one: holds expire, checkouts read the time, and shoppers have their own tokens.
	Exact = "exact"
	// Allotted is the same, but its sales go to allotments.
	Allotted = "allotted"
	// Plain has no expiry, no time and one token for all.
	Plain = "plain"
	// Finding is the plain one, but its checkouts name only their carts, and find the rest with ctx.need.
	Finding = "finding"
)

// UsePlainShop has the shoppers use the plain shop, on the service token.
func (l *Layout) UsePlainShop() { l.Plain, l.Users = true, false }

// Shop is the one that the shoppers use.
func (l *Layout) Shop() string {
	switch {
	case l.Allotments != nil:
		return Allotted
	case l.Finding:
		return Finding
	case l.Plain:
		return Plain
	}
	return Exact
}

// ShopSource is the source of the module shop.Module.
func (l *Layout) ShopSource() string {
	if l.Finding {
		return shop.PlainSource + findingSource
	}
	if l.Plain {
		return shop.PlainSource
	}
	return shop.Source
}

// Modules has the source of each module that the shoppers call, by its name.
func (l *Layout) Modules() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if yield(shop.Module, l.ShopSource()) && l.Allotments != nil {
			yield(allot.Module, allot.SourceFor(l.ShopSource()))
		}
	}
}

// Claims are what a shopper's token says of her, besides what every token has.
func Claims(subject string) map[string]any {
	return map[string]any{"email": "shopper-" + subject + "@example.com", "email_verified": true}
}

// Running is the operation as a procedure sees it. A user's has an ID that is derived from hers.
func (op *Op) Running() *object.Operation {
	if op.User == nil || op.IsRead() {
		return &op.Operation
	}
	running := op.Operation
	running.ID = op.User.OwnID(op.ID)
	return &running
}

// Complete adds to an outcome what a replay needs, and only a service token is told: the time that
// the procedure saw, and the follow-ups that it made. The shop's own answers say both. Nothing
// is taken on trust, since the replay must give the same result and the same follow-ups.
func (op *Op) Complete(outcome *object.Outcome) error {
	if op.Call == nil || op.Kind == FollowUp || outcome.Context != nil || !outcome.Status.Ran() {
		return nil
	}
	at, timer, err := op.timesIn(outcome)
	if err != nil || at == 0 {
		return err
	}
	outcome.Context = &object.Context{Now: at}
	if timer == "" {
		return nil
	}
	expiry := &object.FollowUp{
		Call: &object.Call{Module: shop.Module, Function: shop.Expire, Args: fmt.Appendf(nil, `{"reserve":"%v"}`, op.Running().ID)},
		Keys: op.Keys, Writes: op.Writes, Allowance: object.FullAllowance,
	}
	outcome.FollowUps = []*object.FollowUp{expiry}
	expiry.ID, err = object.ParseOpID(timer)
	return err
}

// timesIn finds the time and the timer that an answer of the shop names, if it does.
func (op *Op) timesIn(outcome *object.Outcome) (at object.Millis, timer string, err error) {
	if text, expired := strings.CutPrefix(outcome.Detail, shop.Expired); expired {
		now, err := strconv.ParseInt(text, 10, 64)
		return object.Millis(now), "", err
	}
	var told struct {
		At    object.Millis `json:"at"`
		Timer string        `json:"timer"`
	}
	if activity := op.Kind.activity(); outcome.Status == object.Succeeded && (activity == Buying || activity == Holding) {
		err = json.Unmarshal(outcome.Result, &told)
	}
	return told.At, told.Timer, err
}
