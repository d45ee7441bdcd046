package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

const ledgerSource = `
def plan(objects, args, ctx):
    ctx.later(1, "ledger.settle", write=[objects[0].key])

def settle(objects, args):
    return 1 // 0

def report(objects, args):
    return "x" * args

def add(objects, args):
    objects[0].value += 1
`

// P3. A follow-up that runs late leaves a receipt whose date the object has dropped already, so the
// sweep removes it without changing Dropped. The next operation makes the object spill, and its
// duplicate must still find its receipt.
//
// There is no fault in this story. One request goes to two proxies, in the 20 ms after the sweep.
func TestAnUncommittedReceiptIsNeverSpilled(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const home = "osaka-2"
		key := s.Create(home)
		call := func(function, args string) *object.Operation {
			return s.Call("ledger", function, []object.Key{key}, nil, []byte(args))
		}
		s.Deploy(home, "ledger", ledgerSource)
		s.Succeeded(s.Do(home, call("plan", "")))
		s.Advance(3 * time.Second) // the follow-up fails
		s.MustPut(home, key, "0")
		s.Advance(6 * time.Minute) // all receipts so far expire

		// The operator mends the procedure, and has the follow-up tried again.
		s.Deploy(home, "ledger", strings.Replace(ledgerSource, "1 // 0", "1", 1))
		retry, done := s.NewPending()
		s.Step(s.Machine(home), s.FollowUps(home, node.FollowUpQuery{State: wire.Failed, Limit: 1}).Found[0], object.RetryFollowUp, done)
		s.Finish(retry)
		s.Advance(time.Second)
		for range 2 { // together just over carriedBytes
			s.Succeeded(s.Do(home, call("report", "135000")))
		}

		expiry := story.Watch(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(s.Shelf(home)) && slices.ContainsFunc(l.Message.Entries, func(e replica.Entry) bool {
				var entry shelf.Entry
				_, _ = entry.UnmarshalMsg(e.Data)
				return slices.ContainsFunc(entry, func(c shelf.Change) bool { return c.Expire != nil && c.Expire.Key == key })
			})
		})
		s.Await("the sweep", expiry.Any)
		add := call("add", "")
		s.Finish(s.Submit(home, add), s.Submit("osaka-1", add))
		s.Expect(home, key, "1")
	})
}

// P3. The duplicate comes when the receipt has left the draft, and is neither in the committed object nor in the archive.
func TestAReceiptIsFoundWhileItsSpillHasYetToCommit(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const home = "osaka-2"
		key := s.Create(home)
		s.Deploy(home, "ledger", ledgerSource)
		call := func(function, args string) *object.Operation {
			return s.Call("ledger", function, []object.Key{key}, nil, []byte(args))
		}
		add := call("add", "")
		for _, op := range []*object.Operation{add, call("report", "135000"), call("report", "135000")} {
			s.Succeeded(s.Do(home, op)) // a stalled shelf would keep large writes waiting
		}
		end := s.Stall(home)
		calls := []*story.Pending{s.Submit(home, call("report", "1"))} // which spills the three
		s.Advance(50 * time.Millisecond)
		calls = append(calls, s.Submit("osaka-1", add))
		s.Advance(50 * time.Millisecond)
		end()
		s.Finish(calls...)
		s.Expect(home, key, "1")
	})
}

// An object that is lent for each of its operations never rests where they run, and must spill there all the same.
func TestATravellersParcelsStayLight(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		s.Deploy("osaka-1", "ledger", ledgerSource)
		largest := 0
		story.Watch(s, func(l story.Sent[*wire.Parcel]) bool {
			largest = max(largest, l.Message.Parcel.Size())
			return false
		})
		for range 100 {
			for range 20 { // the block is busy, so it stays
				s.Submit("osaka-2", s.WriteOp(block, "1"))
			}
			s.Succeeded(s.Do("frankfurt-2", s.Call("ledger", "report", []object.Key{cart, block}, nil, []byte("200000"))))
			s.Advance(300 * time.Millisecond)
		}
		if largest > 2<<20 {
			t.Errorf("an object of one byte travels in a parcel of %d MB", largest>>20)
		}
	})
}

// P3. A traveller's receipt is in the archive of the shelf that borrowed it, and the retry comes at home.
func TestATravellersSpilledReceiptIsFoundFromItsHome(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		s.Deploy("osaka-1", "ledger", ledgerSource)
		call := func(function, args string) *object.Operation {
			return s.Call("ledger", function, []object.Key{cart, block}, nil, []byte(args))
		}
		for range 3 {
			keepBusy(s, "osaka-2", block)
			s.Advance(300 * time.Millisecond)
		}
		add := s.Call("ledger", "add", []object.Key{cart}, nil, nil)
		s.Succeeded(s.Do("frankfurt-2", add))
		var calls []*story.Pending
		for _, size := range []string{"135000", "135000", "135000"} { // these wait for the cart, and run in one visit
			calls = append(calls, s.Submit("osaka-2", call("report", size)))
		}
		s.Finish(calls...)
		s.Advance(time.Second)
		if at := s.Holder(cart); at.Region != "frankfurt" {
			t.Fatalf("the cart is at %s", at.Name)
		}
		lookups := story.Watch(s, story.All[*wire.Lookup])
		s.Succeeded(s.Do("frankfurt-2", add))
		s.Expect("frankfurt-2", cart, "1")
		if !lookups.Any() {
			t.Error("the receipt had not been left behind")
		}
	})
}

// keepBusy has an object stay where it is, so that others come to it.
func keepBusy(s *story.Stage, at string, key object.Key) {
	for range 20 {
		s.Submit(at, s.WriteOp(key, "1"))
	}
}

// A cart goes to one of two busy objects for each operation: abroad, or on its neighbours' shelves. Each ID is made
// a few operations before it is used, as in a backlog. At the end every operation is sent again.
func TestAnOperationCostsNoMoreForItsObjectsHistory(t *testing.T) {
	for name, hosts := range map[string][2]string{"abroad": {"osaka-2", "virginia-2"}, "at home": {"frankfurt-1", "frankfurt-3"}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const count, backlog = 60, 4
				cart, blocks := s.Create("frankfurt-2"), [2]object.Key{s.Create(hosts[0]), s.Create(hosts[1])}
				s.Deploy("osaka-1", "ledger", ledgerSource)
				moves, largest := 0, 0
				story.Watch(s, func(l story.Sent[*wire.Parcel]) bool {
					for _, o := range l.Message.Parcel.Objects {
						if o.Key == cart {
							moves++
							largest = max(largest, o.Size())
						}
					}
					return false
				})
				lookups := story.Watch(s, story.All[*wire.Lookup])
				var adds []*object.Operation
				for i := range count + backlog {
					adds = append(adds, s.Call("ledger", "add", []object.Key{cart, blocks[i%2]}, nil, nil))
					keepBusy(s, hosts[0], blocks[0])
					keepBusy(s, hosts[1], blocks[1])
					if i >= backlog {
						s.Succeeded(s.Do("frankfurt-2", adds[(i-backlog)^3])) // each four in reverse
					}
					s.Advance(300 * time.Millisecond)
				}
				if moves < count/2 || largest > 1000 || lookups.Any() {
					t.Errorf("in %d moves the cart had up to %d bytes; lookups: %v", moves, largest, lookups.Any())
				}
				for _, add := range adds[:count] {
					s.Succeeded(s.Do("seoul-1", add))
				}
				s.Expect("frankfurt-2", cart, "60")
			})
		})
	}
}
