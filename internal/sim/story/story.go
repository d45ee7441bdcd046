package story

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// stage has three proxies in each of Osaka, Tokyo, Seoul, Frankfurt and Virginia.
// The simulator checks at every commit that each object has one current state and
// that no operation runs twice, so the stories need not.
type stage struct {
	*sim.Cluster
	t    *testing.T
	keys int
}

var seed = flag.Uint64("seed", 0, "of the simulator's small delays, on which no story should depend")

type setting func(*atlas.Settings)

// pull lets a story move an object to any proxy, by writing it there.
func pull(s *atlas.Settings) { s.Placement = atlas.Pull }

func receiptsFor(d time.Duration) setting { return func(s *atlas.Settings) { s.Receipts = d } }

func tell(t *testing.T, story func(s *stage), settings ...setting) {
	t.Helper()
	t.Parallel()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case sim.Violation:
			t.Fatal(cause)
		default:
			panic(cause)
		}
	}()
	options := sim.Options{Seed: *seed, Settings: atlas.DefaultSettings()}
	for _, set := range settings {
		set(&options.Settings)
	}
	c, err := sim.Start(options)
	if err != nil {
		t.Fatal(err)
	}
	story(&stage{Cluster: c, t: t})
}

func (s *stage) shelf(name string) object.ShelfID { return s.Atlas().Proxy(s.Machine(name).ID()).Shelf }

// name finds an unused key whose bucket is on a proxy's shelf.
func (s *stage) name(at string) object.Key {
	for view := atlas.NewView(s.Atlas()); ; {
		s.keys++
		if key := object.Key(fmt.Sprintf("k%03d@%s", s.keys, s.Machine(at).Region)); view.BucketShelf(key.Bucket()) == s.shelf(at) {
			return key
		}
	}
}

// create makes an object with the value 0 on a proxy's shelf, which also has its bucket.
func (s *stage) create(at string) object.Key {
	s.t.Helper()
	key := s.name(at)
	s.put(at, key, "0")
	s.Advance(time.Second)
	return key
}

func (s *stage) write(key object.Key, value string) *object.Operation {
	return s.Write(map[object.Key]string{key: value})
}

func (s *stage) put(at string, key object.Key, value string) {
	s.t.Helper()
	s.succeeded(s.Put(at, key, value))
}

func (s *stage) succeeded(a node.Answer) node.Answer {
	s.t.Helper()
	if a.Outcome.Status != object.Succeeded {
		s.t.Fatalf("at %v the answer is %s", s.Now(), describe(a.Outcome))
	}
	return a
}

func (s *stage) expect(at string, key object.Key, want string) {
	s.t.Helper()
	if got := string(s.succeeded(s.Get(at, key)).Outcome.Got[0].JSON); got != want {
		s.t.Fatalf("%s reads %s as %q, want %q", at, key, got, want)
	}
}

func (s *stage) holder(key object.Key) *sim.Machine {
	s.t.Helper()
	return s.MachineOf(s.succeeded(s.Get("seoul-3", key)).Holder)
}

func (s *stage) moves(key object.Key) object.Moves { return s.Where("seoul-3", key).Moves }

func (s *stage) await(what string, holds func() bool) {
	s.t.Helper()
	if !s.Until(3*time.Minute, holds) {
		s.t.Fatalf("waited in vain for %s", what)
	}
}

func (s *stage) settle() {
	s.t.Helper()
	if err := s.Settle(2 * time.Minute); err != nil {
		s.t.Fatal(err)
	}
}

// call is a request that the story does not wait for.
type call struct {
	node.Answer
	answered bool
	at       time.Duration
}

func (s *stage) newCall() (*call, func(node.Answer)) {
	c := &call{}
	return c, func(a node.Answer) { *c = call{a, true, s.Now()} }
}

func (s *stage) submit(at string, op *object.Operation) *call {
	c, done := s.newCall()
	s.Machine(at).Submit(op, sim.Timeout, done)
	return c
}

func (s *stage) read(at string, key object.Key) *call {
	c, done := s.newCall()
	s.Machine(at).Read(key, sim.Timeout, done)
	return c
}

// finish waits for some calls, which must all succeed.
func (s *stage) finish(calls ...*call) {
	s.t.Helper()
	for _, c := range calls {
		s.await("an answer", func() bool { return c.answered })
		s.succeeded(c.Answer)
	}
}

// saw reports whether a read has been answered with a value.
func (c *call) saw(value string) bool {
	return len(c.Outcome.Got) > 0 && string(c.Outcome.Got[0].JSON) == value
}

type letter[M wire.Message] struct {
	from, to *sim.Machine
	m        M
}

// tap has the messages that a watcher has picked out.
type tap[M wire.Message] struct {
	seen []letter[M]
	end  func()
}

func (t *tap[M]) any() bool { return len(t.seen) > 0 }

func (t *tap[M]) deliver(s *stage) {
	for _, l := range t.seen {
		s.Inject(l.from, l.to, l.m)
	}
}

func watch[M wire.Message](s *stage, picks func(letter[M]) bool) *tap[M] {
	return newTap(s, picks, true)
}

// intercept is watch, but what it picks does not arrive.
func intercept[M wire.Message](s *stage, picks func(letter[M]) bool) *tap[M] {
	return newTap(s, picks, false)
}

func all[M wire.Message](letter[M]) bool { return true }

func newTap[M wire.Message](s *stage, picks func(letter[M]) bool, passes bool) *tap[M] {
	t := &tap[M]{}
	t.end = s.Watch(func(from, to *sim.Machine, any wire.Message) bool {
		if relay, ok := any.(*wire.Relay); ok { // from a courier
			from = s.MachineOf(relay.From)
			any, _, _ = wire.Decode(relay.Message)
		}
		if m, ok := any.(M); ok && picks(letter[M]{from, to, m}) {
			t.seen = append(t.seen, letter[M]{from, to, m})
			return passes
		}
		return true
	})
	return t
}

// stall keeps a proxy's shelf from committing. Heartbeats pass, so it keeps its lease.
func (s *stage) stall(name string) (end func()) {
	id := replica.GroupID(s.shelf(name))
	return intercept(s, func(l letter[*replica.Message]) bool {
		return l.m.Group == id && l.from.Name == name && len(l.m.Entries) > 0
	}).end
}

// depose cuts a proxy off from the other replicas of its shelf, and from nothing else.
func (s *stage) depose(name string) (end func()) {
	id := replica.GroupID(s.shelf(name))
	return intercept(s, func(l letter[*replica.Message]) bool {
		return l.m.Group == id && (l.from.Name == name || l.to.Name == name)
	}).end
}

func carries(key object.Key) func(letter[*wire.Parcel]) bool {
	return func(l letter[*wire.Parcel]) bool { return slices.Contains(l.m.Parcel.Keys(), key) }
}

func describe(o object.Outcome) string {
	return map[object.Status]string{
		object.Succeeded: "ok", object.Rejected: "rejected", object.ConditionFailed: "condition failed",
		object.Invalid: "invalid", object.NoProcedure: "no procedure", object.IDReused: "ID reused",
		object.Overloaded: "overloaded", object.Unavailable: "unavailable", object.TimedOut: "unknown", object.TooOld: "too old",
	}[o.Status]
}

func ignore(node.Answer) {}

func sizedStage(t *testing.T, regions, proxies int) *stage {
	c, err := sim.Start(sim.Options{Seed: *seed, Regions: regions, Proxies: proxies, Settings: atlas.DefaultSettings()})
	if err != nil {
		t.Fatal(err)
	}
	return &stage{Cluster: c, t: t}
}

func (s *stage) names(ids []object.ProxyID) (names []string) {
	for _, id := range ids {
		names = append(names, s.MachineOf(id).Name)
	}
	return names
}
