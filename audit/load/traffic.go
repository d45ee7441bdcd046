package load

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"fletchaudit/record"
)

// A family is a kind of object, of which every region has size.
type family struct {
	name  string
	size  int
	first int64 // the number that each holds to begin with
}

var (
	accounts  = family{"account", 4 * bankSize, 100}
	carts     = family{"cart", 48, 0}
	baskets   = family{"basket", 256, 0} // carts that have been idle for seconds when they are used
	lists     = family{"list", 16, 0}
	registers = family{"register", 8, 1 << 62} // too large for a float to count on from
	documents = family{"document", 16, 0}
	// Slots come and go. Of tokens 2i and 2i+1 exactly one exists. Listings cover both.
	slots  = family{"listed/slot", 32, 0}
	tokens = family{"listed/token", 16, 0}
	// The sales are at home in the first region.
	blocks   = family{"block", 16, 2000}
	counters = family{"counter", 1, 0}
	prices   = family{"price", 1, 5}
	// The shop tells its objects by their keys, so in these the run's name takes the place of a *.
	shopCarts   = family{"cart/*", 48, 0}
	shopBlocks  = family{"event/*/block", 32, 0}
	shopCounter = family{"event/*/counter", 1, 0}
	shopPrices  = family{"event/*/prices", 1, 0}
)

const (
	bankSize    = 8                // money stays within so many accounts
	blockOnSale = 25 * time.Second // how long one block is the hot one
	toilTurns   = 40_000           // about 2 ms of a processor, well within the step limit
)

// A stream is one kind of traffic. Its weight is its number of operations for each thousand of the rate.
type stream struct {
	weight int
	draw   drawer
}

// A drawer makes up operation number n, for a client in region.
type drawer func(r *Run, n int, region string) *record.Op

var streams = []stream{
	{110, (*Run).seat}, {60, (*Run).shopCheckout}, {5, (*Run).reprice}, {70, (*Run).readSale},
	{130, (*Run).transfer}, {40, (*Run).readBank},
	{90, (*Run).appendToLists}, {80, (*Run).overtake}, {40, (*Run).setRegister},
	{80, (*Run).changeSlot}, {40, (*Run).moveToken}, {2, (*Run).listing},
	{193, (*Run).readOne}, {60, (*Run).readSeveral}, {80, (*Run).editDocument},
	{100, (*Run).sendBasket}, {50, (*Run).touchBasket},
}

func chance(percent int) bool { return rand.IntN(100) < percent }

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func (r *Run) key(f family, i int, region string) string {
	name := r.prefix + f.name
	if strings.Contains(f.name, "*") {
		name = strings.Replace(f.name, "*", r.module, 1)
	}
	// The shop finds an event's counter and price book by their keys, which have no number.
	if f == shopCounter || f == shopPrices {
		return name + "@" + region
	}
	return fmt.Sprintf("%s/%d@%s", name, i%f.size, region)
}

func (r *Run) any(f family, region string) string { return r.key(f, rand.IntN(f.size), region) }

// span returns count keys in a row, from the first given.
func (r *Run) span(f family, first, count int, region string) []string {
	keys := make([]string, count)
	for i := range keys {
		keys[i] = r.key(f, first+i, region)
	}
	return keys
}

// near is mostly the client's own region.
func (r *Run) near(region string) string {
	if chance(15) {
		return pick(r.regions)
	}
	return region
}

func (r *Run) onSale(f family) string {
	return r.key(f, int(r.client.Now()/blockOnSale), r.regions[0])
}

// call names the write keys in any order, so that each of them is sometimes first.
func (r *Run) call(n int, function string, write, read []string) *record.Op {
	args := &record.Args{Op: n, Roles: slices.Concat(write, read)}
	// A witness cannot tell the version at which a move created its token.
	if function != "move" && chance(20) {
		args.Witness = fmt.Sprintf("%switness/%d@%s", r.prefix, n, pick(r.regions))
		write = append(write, args.Witness)
	}
	rand.Shuffle(len(write), func(i, j int) { write[i], write[j] = write[j], write[i] })
	return &record.Op{Kind: record.Call, Name: r.module + "." + function, Request: record.Request{Write: write, Read: read, Args: args}}
}

func get(key string) *record.Op {
	return &record.Op{Kind: record.Get, Name: key, Request: record.Request{Get: []string{key}}}
}

func getAll(keys []string) *record.Op {
	return &record.Op{Kind: record.Txn, Request: record.Request{Get: slices.Compact(slices.Sorted(slices.Values(keys)))}}
}

func put(key string, v record.Value) *record.Op {
	return &record.Op{Kind: record.Put, Name: key, Request: record.Request{Put: map[string]json.RawMessage{key: v.JSON()}}}
}

func (r *Run) seat(n int, region string) *record.Op {
	write := []string{r.any(carts, region), r.onSale(blocks), r.onSale(counters)}
	return r.call(n, "seat", write, []string{r.onSale(prices)})
}

func (r *Run) shopCheckout(n int, region string) *record.Op {
	if !r.shop {
		return r.seat(n, region)
	}
	write := []string{r.any(shopCarts, region), r.onSale(shopBlocks), r.onSale(shopCounter)}
	if chance(30) {
		slices.Reverse(write)
	}
	request := record.Request{Write: write, Read: []string{r.onSale(shopPrices)}, Args: &record.Args{Seats: 1}}
	return &record.Op{Kind: record.Call, Name: "shop.checkout", Request: request}
}

// sendBasket joins an idle object at home to the hottest one, which is mostly abroad.
func (r *Run) sendBasket(n int, region string) *record.Op {
	basket := r.key(baskets, int(r.trips[region].Add(1)), region)
	switch rand.IntN(5) {
	case 0:
		return r.call(n, "overtake", []string{basket}, []string{r.HotKey()})
	case 1:
		return r.call(n, "overtake", []string{r.HotKey()}, []string{basket})
	case 2:
		return r.call(n, "append", []string{basket, r.HotKey()}, nil)
	default:
		return r.call(n, "seat", []string{basket, r.onSale(blocks), r.HotKey()}, []string{r.onSale(prices)})
	}
}

// touchBasket reads or writes, at home, a basket that is on its trip or just back.
func (r *Run) touchBasket(n int, region string) *record.Op {
	basket := r.key(baskets, int(r.trips[region].Load())+baskets.size-rand.IntN(10), region)
	if chance(60) {
		return get(basket)
	}
	return r.call(n, "append", []string{basket}, nil)
}

// toil is the traffic of a rush.
func (r *Run) toil(n int, region string) *record.Op {
	write := []string{r.HotKey()}
	if chance(30) {
		write = append(write, r.any(baskets, region))
	}
	op := r.call(n, "append", write, nil)
	op.Request.Args.Toil = toilTurns
	return op
}

func (r *Run) reprice(n int, _ string) *record.Op {
	return put(r.onSale(prices), record.Value{By: n, N: rand.Int64N(100)})
}

func (r *Run) readSale(int, string) *record.Op {
	if chance(10) {
		return getAll([]string{r.onSale(blocks), r.onSale(counters)})
	}
	return get(r.onSale(pick([]family{blocks, counters, prices, shopBlocks})))
}

func (r *Run) bank(region string) []string {
	return r.span(accounts, bankSize*rand.IntN(accounts.size/bankSize), bankSize, r.near(region))
}

func (r *Run) transfer(n int, region string) *record.Op {
	bank, order := r.bank(region), rand.Perm(bankSize)
	op := r.call(n, "transfer", []string{bank[order[0]], bank[order[1]]}, nil)
	op.Request.Args.Amount = 1 + rand.Int64N(40)
	return op
}

func (r *Run) readBank(_ int, region string) *record.Op { return getAll(r.bank(region)) }

func (r *Run) appendToLists(n int, region string) *record.Op {
	var write []string
	for _, i := range rand.Perm(lists.size)[:1+rand.IntN(4)] {
		write = append(write, r.key(lists, i, r.near(region)))
	}
	return r.call(n, "append", write, nil)
}

// overtake writes one key from what it reads in another, which is how write skew would show.
func (r *Run) overtake(n int, region string) *record.Op {
	order := rand.Perm(registers.size)
	return r.call(n, "overtake", []string{r.key(registers, order[0], region)}, []string{r.key(registers, order[1], r.near(region))})
}

func (r *Run) setRegister(n int, region string) *record.Op {
	key, other := r.any(registers, r.near(region)), r.any(lists, region)
	op := put(key, record.Value{By: n, N: registers.first + int64(n)})
	if chance(70) {
		op.Request.If = map[string]uint64{key: r.lastVersion(key)}
		if chance(50) {
			op.Kind, op.Name, op.Request.Get = record.Txn, "", []string{key, other}
			op.Request.If[other] = r.lastVersion(other)
		}
	}
	return op
}

// page is a long text in which no stretch occurs twice.
var page = fmt.Sprint(rand.Perm(400))

// editDocument writes long values that differ from each other only in the middle. A store may
// save just the difference, and each edit reads what the store made of the one before.
func (r *Run) editDocument(n int, region string) *record.Op {
	key := r.any(documents, r.near(region))
	if chance(40) {
		key = r.onSale(documents)
	}
	from := rand.IntN(len(page) - 100)
	edited := fmt.Appendf(nil, `"%s(%d)%s"`, page[:from], n, page[from+rand.IntN(100):])
	return &record.Op{Kind: record.Txn, Request: record.Request{Get: []string{key}, Put: map[string]json.RawMessage{key: edited}}}
}

func (r *Run) changeSlot(n int, region string) *record.Op {
	key := r.any(slots, r.near(region))
	op := put(key, record.Value{By: n})
	if chance(45) {
		op.Kind, op.Request = record.Delete, record.Request{Delete: []string{key}}
	}
	if chance(40) {
		op.Request.If = map[string]uint64{key: r.lastVersion(key)}
	}
	if chance(40) {
		op.Kind, op.Name, op.Request.Get = record.Txn, "", []string{key, r.any(registers, region)}
	}
	return op
}

func (r *Run) moveToken(n int, region string) *record.Op {
	return r.call(n, "move", r.span(tokens, 2*rand.IntN(tokens.size/2), 2, r.near(region)), nil)
}

func (r *Run) listing(int, string) *record.Op {
	return &record.Op{Kind: record.List, Name: r.prefix + "listed/"}
}

func (r *Run) anything(region string) string {
	return r.any(pick([]family{accounts, carts, lists, registers, registers, slots, tokens}), r.near(region))
}

func (r *Run) readOne(_ int, region string) *record.Op { return get(r.anything(region)) }

func (r *Run) readSeveral(_ int, region string) *record.Op {
	return getAll([]string{r.anything(region), r.anything(region), r.anything(region)})
}

// firstValues returns every key that the traffic uses, with nil for those that start absent.
func (r *Run) firstValues() map[string]json.RawMessage {
	values := map[string]json.RawMessage{}
	fill := func(f family, regions []string, value func(i int) json.RawMessage) {
		for _, region := range regions {
			for i := range f.size {
				values[r.key(f, i, region)] = value(i)
			}
		}
	}
	for _, f := range []family{accounts, carts, baskets, lists, registers, documents} {
		fill(f, r.regions, func(int) json.RawMessage { return record.Value{N: f.first}.JSON() })
	}
	for _, f := range []family{blocks, counters, prices} {
		fill(f, r.regions[:1], func(int) json.RawMessage { return record.Value{N: f.first}.JSON() })
	}
	for _, f := range []family{slots, tokens} {
		fill(f, r.regions, func(i int) json.RawMessage { return []json.RawMessage{record.Value{}.JSON(), nil}[i%2] })
	}
	fill(shopCarts, r.regions, func(int) json.RawMessage {
		return []byte(`{"kind":"cart","holds":{},"orders":0,"tickets":0,"spent":0,"edits":0,"note":""}`)
	})
	fill(shopBlocks, r.regions[:1], func(int) json.RawMessage {
		return fmt.Appendf(nil, `{"kind":"block","event":0,"tier":0,"face":9,"seats":1000,"free":1000,"held":0,"sold":0,"map":"%0250d"}`, 0)
	})
	fill(shopCounter, r.regions[:1], func(int) json.RawMessage { return []byte(`{"kind":"counter","event":0,"sold":0,"revenue":0}`) })
	fill(shopPrices, r.regions[:1], func(int) json.RawMessage {
		return []byte(`{"kind":"prices","event":0,"revision":0,"tiers":[12,9,6,4]}`)
	})
	return values
}
