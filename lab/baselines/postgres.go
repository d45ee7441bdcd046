package baselines

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

// postgres is the shop on PostgreSQL: on one primary, or on one in each region
// with the objects that are born there. The application runs beside each.
type postgres struct {
	primaries []*primary
	onSale    map[int]bool // the events of the workload's sales
	shop      procedures
	plain     bool
}

type primary struct {
	region           int
	readers, writers *pgxpool.Pool
	gate             gate
	events           eventQueues
	standby          *standby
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
	if !op.IsRead() {
		return p.write(from, p.dated(op))
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	home := p.home(op.Keys[0])
	return travel(from, home.region, func() object.Outcome { return home.read(ctx, op.Keys[0]) })
}

// dated gives a hold or a checkout the time.
func (p *postgres) dated(op *workload.Op) *workload.Op {
	if p.plain || op.Call == nil || op.Kind != workload.Checkout && op.Call.Function != shop.Hold {
		return op
	}
	dated := *op
	dated.Call = &object.Call{Module: op.Call.Module, Function: op.Call.Function, Args: p.shop.dated(op)}
	return &dated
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

var errLent = errors.New("the row is lent")

// read asks the standby nothing, but waits if what it saw is not there yet.
func (p *primary) read(ctx context.Context, key object.Key) object.Outcome {
	version, value, err := p.row(ctx, key)
	if errors.Is(err, errLent) {
		leave := p.gate.enter([]object.Key{key})
		version, value, err = p.row(ctx, key)
		leave()
	}
	if err := p.standby.awaitRow(key); err != nil {
		return unknown(err)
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
	lent := false
	scan := func(columns, table string, into ...any) error {
		query := "SELECT version, " + columns + " FROM " + table + " WHERE key = $1"
		return p.readers.QueryRow(ctx, query, key).Scan(append([]any{&version}, into...)...)
	}
	switch name := string(key); {
	case strings.Contains(name, "/block/"):
		b, chart := shop.Block{Kind: shop.KindBlock}, pgtype.Bits{}
		err = scan("event, tier, face, seats, free, held, sold, map, loan IS NOT NULL", "blocks", &b.Event, &b.Tier, &b.Face, &b.Seats, &b.Free, &b.Held, &b.Sold, &chart, &lent)
		b.Map = hex.EncodeToString(chart.Bytes)[:chart.Len/4]
		value = b
	case strings.Contains(name, "/counter"):
		c := shop.Counter{Kind: shop.KindCounter}
		err = scan("event, sold, revenue, loan IS NOT NULL", "counters", &c.Event, &c.Sold, &c.Revenue, &lent)
		value = c
	case strings.Contains(name, "/prices"):
		book := shop.Prices{Kind: shop.KindPrices}
		err = scan("event, revision, tiers", "price_books", &book.Event, &book.Revision, &book.Tiers)
		value = book
	default:
		c := shop.Cart{Kind: shop.KindCart}
		err = scan("holds, orders, tickets, spent, edits, note, released, loan IS NOT NULL", "carts", &c.Holds, &c.Orders, &c.Tickets, &c.Spent, &c.Edits, &c.Note, &c.Released, &lent)
		value = c
	}
	if lent {
		err = errLent
	}
	return version, value, err
}
