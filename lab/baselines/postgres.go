package baselines

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/world"
	"github.com/halden-market/fletch/lab/workload"
)

// postgres is the shop on PostgreSQL: on one primary, or on one in each region
// with the objects that are born there. The application runs beside each.
type postgres struct {
	primaries []*primary
}

type primary struct {
	region           int
	readers, writers *pgxpool.Pool
	gate             gate
	// crowded has the time at which another primary last refused a block, by key.
	crowded sync.Map
}

func (p *postgres) home(key object.Key) *primary {
	if len(p.primaries) == 1 {
		return p.primaries[0]
	}
	region, _ := world.Index(key.Region())
	return p.primaries[region]
}

func (p *postgres) loaded(ctx context.Context) error {
	for _, db := range p.primaries {
		for _, command := range []string{"VACUUM ANALYZE", "CHECKPOINT"} {
			if _, err := db.writers.Exec(ctx, command); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *postgres) serve(from int, op *workload.Op) object.Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	first, last := p.home(op.Keys[0]), p.home(op.Keys[len(op.Keys)-1])
	return travel(from, first.region, func() object.Outcome {
		switch {
		case op.IsRead():
			return first.read(ctx, op.Keys[0])
		case first != last && first.refusedLately(op.Keys[1]):
			return object.Outcome{Status: object.Overloaded, Detail: "too many wait for " + string(op.Keys[1])}
		case first != last:
			return first.gate.pass(op.Keys[:1], func() object.Outcome { return first.lend(ctx, last, op) })
		}
		return first.gate.pass(op.Keys[:op.Writes], func() object.Outcome {
			outcome, _ := first.call(ctx, op, nil)
			return outcome
		})
	})
}

// call runs an operation's stored procedure. If its cart is a guest from another
// primary, it also returns what became of that.
func (p *primary) call(ctx context.Context, op *workload.Op, guest []byte) (outcome object.Outcome, cart []byte) {
	function, args := procedureOf(op)
	var rejection *string
	err := p.writers.QueryRow(ctx, "SELECT rejection, result, versions, guest FROM "+function+"($1, $2, $3, $4)",
		[16]byte(op.ID), op.Keys, args, guest).Scan(&rejection, &outcome.Result, &outcome.Versions, &cart)
	if err != nil {
		return unknown(err), nil
	}
	if rejection != nil {
		outcome.Status = object.Rejected
		outcome.Detail = *rejection
	}
	return outcome, cart
}

func procedureOf(op *workload.Op) (function string, args []byte) {
	switch op.Kind {
	case workload.Create, workload.OpenCart:
		values := make([]json.RawMessage, len(op.Txn.Put))
		for i, put := range op.Txn.Put {
			values[i] = put.Value
		}
		args, _ = json.Marshal(values)
		return "create_objects", args
	case workload.AbandonCart:
		return "abandon_cart", nil
	case workload.Checkout:
		return "checkout", op.Call.Args // baskets too
	}
	return op.Call.Function, op.Call.Args
}

// lend runs an operation on a cart of this primary and an event of another.
//
// Two-phase commit would keep the event's rows locked across the world. Here the
// cart is durably marked as lent, the event's primary commits the operation with
// the cart's new state in its receipt, and the cart is brought up to date. After
// a failure the cart stays lent, and running the operation again finishes it.
func (p *primary) lend(ctx context.Context, host *primary, op *workload.Op) object.Outcome {
	var cart, changed []byte
	var again bool
	err := p.writers.QueryRow(ctx, "SELECT * FROM lend_cart($1, $2)", [16]byte(op.ID), op.Keys[0]).Scan(&cart, &again)
	if err != nil {
		return unknown(err)
	}
	outcome := travel(p.region, host.region, func() object.Outcome {
		return host.gate.pass(op.Keys[1:op.Writes], func() (outcome object.Outcome) {
			outcome, changed = host.call(ctx, op, cart)
			return outcome
		})
	})
	if outcome.Status == object.Overloaded {
		p.crowded.Store(op.Keys[1], time.Now())
	}
	if outcome.Status.Ran() || outcome.Status.Refused() && !again {
		if _, err := p.writers.Exec(ctx, "SELECT return_cart($1, $2, $3)", [16]byte(op.ID), op.Keys[0], changed); err != nil {
			return unknown(err)
		}
	}
	return outcome
}

// refusedLately reports whether a block was refused just now. Its queue then has work for
// some seconds, and lending carts to it would only keep this primary busy.
func (p *primary) refusedLately(block object.Key) bool {
	refused, ok := p.crowded.Load(block)
	return ok && time.Since(refused.(time.Time)) < time.Second
}

var errLent = errors.New("the cart is lent")

// read needs no quorum: a commit is invisible until the standby has it.
func (p *primary) read(ctx context.Context, key object.Key) object.Outcome {
	version, value, err := p.row(ctx, key)
	for errors.Is(err, errLent) {
		time.Sleep(5 * time.Millisecond)
		version, value, err = p.row(ctx, key)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return object.Outcome{Got: []object.Value{{}}}
	}
	if err != nil {
		return unknown(err)
	}
	encoded, _ := json.Marshal(value) // only strings and integers
	return object.Outcome{Got: []object.Value{{Version: version, JSON: encoded}}}
}

func (p *primary) row(ctx context.Context, key object.Key) (version object.Version, value any, err error) {
	scan := func(columns, table string, into ...any) error {
		query := "SELECT version, " + columns + " FROM " + table + " WHERE key = $1"
		return p.readers.QueryRow(ctx, query, key).Scan(append([]any{&version}, into...)...)
	}
	switch name := string(key); {
	case strings.Contains(name, "/block/"):
		b, chart := shop.Block{Kind: shop.KindBlock}, pgtype.Bits{}
		err = scan("event, tier, face, seats, free, held, sold, map", "blocks", &b.Event, &b.Tier, &b.Face, &b.Seats, &b.Free, &b.Held, &b.Sold, &chart)
		b.Map = hex.EncodeToString(chart.Bytes)[:chart.Len/4]
		value = b
	case strings.Contains(name, "/counter"):
		c := shop.Counter{Kind: shop.KindCounter}
		err = scan("event, sold, revenue", "counters", &c.Event, &c.Sold, &c.Revenue)
		value = c
	case strings.Contains(name, "/prices"):
		book := shop.Prices{Kind: shop.KindPrices}
		err = scan("event, revision, tiers", "price_books", &book.Event, &book.Revision, &book.Tiers)
		value = book
	default:
		c, lent := shop.Cart{Kind: shop.KindCart}, false
		err = scan("holds, orders, tickets, spent, edits, note, loan IS NOT NULL", "carts", &c.Holds, &c.Orders, &c.Tickets, &c.Spent, &c.Edits, &c.Note, &lent)
		value = c
		if lent {
			err = errLent
		}
	}
	return version, value, err
}
