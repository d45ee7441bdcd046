// Package story is the harness for stories: tests that play one situation on the
// simulator, message by message. Any package's external tests can use it.
package story

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// Stage has three proxies in each of Osaka, Tokyo, Seoul, Frankfurt and Virginia.
// The simulator checks at every commit that each object has one current state and
// that no operation runs twice, so the stories need not.
type Stage struct {
	*sim.Cluster
	T    *testing.T
	keys int
}

var seed = flag.Uint64("seed", 0, "of the simulator's small delays, on which no story should depend")

// Setting changes the cluster that Run starts.
type Setting func(*atlas.Settings)

// Pull lets a story move an object to any proxy, by writing it there.
func Pull(s *atlas.Settings) { s.Placement = atlas.Pull }

func ReceiptsFor(d time.Duration) Setting { return func(s *atlas.Settings) { s.Receipts = d } }

// Run starts a cluster and plays a story on it, in parallel with other tests.
func Run(t *testing.T, story func(s *Stage), settings ...Setting) {
	t.Helper()
	RunAt(t, format.Newest, story, settings...)
}

// RunAt is Run for a cluster that stays at some cluster version.
func RunAt(t *testing.T, version format.Version, story func(s *Stage), settings ...Setting) {
	t.Helper()
	RunWith(t, sim.Options{Build: format.Range{Oldest: format.Oldest, Newest: version}}, story, settings...)
}

// RunAtEachVersion is for a rule whose loss the guards of later versions would hide.
func RunAtEachVersion(t *testing.T, story func(s *Stage), settings ...Setting) {
	t.Helper()
	t.Parallel()
	for version := format.Oldest; version <= format.Newest; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { RunAt(t, version, story, settings...) })
	}
}

// RunLowered is Run for a cluster in which a small load counts as a large one.
func RunLowered(t *testing.T, thresholds sim.Thresholds, story func(s *Stage), settings ...Setting) {
	t.Helper()
	RunWith(t, sim.Options{Thresholds: thresholds}, story, settings...)
}

// RunWith is Run with any options but the seed and the settings.
func RunWith(t *testing.T, options sim.Options, story func(s *Stage), settings ...Setting) {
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
	options.Seed, options.Settings = *seed, atlas.DefaultSettings()
	for _, set := range settings {
		set(&options.Settings)
	}
	c, err := sim.Start(options)
	if err != nil {
		t.Fatal(err)
	}
	story(&Stage{Cluster: c, T: t})
}

func (s *Stage) Shelf(name string) object.ShelfID { return s.Atlas().Proxy(s.Machine(name).ID()).Shelf }

// UnusedKey finds an unused key whose bucket is on a proxy's shelf.
func (s *Stage) UnusedKey(at string) object.Key {
	for view := atlas.NewView(s.Atlas()); ; {
		s.keys++
		if key := object.Key(fmt.Sprintf("k%03d@%s", s.keys, s.Machine(at).Region)); view.BucketShelf(key.Bucket()) == s.Shelf(at) {
			return key
		}
	}
}

// Create makes an object with the value 0 on a proxy's shelf, which also has its bucket.
func (s *Stage) Create(at string) object.Key {
	s.T.Helper()
	key := s.UnusedKey(at)
	s.MustPut(at, key, "0")
	s.Advance(time.Second)
	return key
}

func (s *Stage) WriteOp(key object.Key, value string) *object.Operation {
	return s.Write(map[object.Key]string{key: value})
}

func (s *Stage) MustPut(at string, key object.Key, value string) {
	s.T.Helper()
	s.Succeeded(s.Put(at, key, value))
}

func (s *Stage) Succeeded(a node.Answer) node.Answer {
	s.T.Helper()
	if a.Outcome.Status != object.Succeeded {
		s.T.Fatalf("at %v the answer is %s", s.Now(), Describe(a.Outcome))
	}
	return a
}

func (s *Stage) Expect(at string, key object.Key, want string) {
	s.T.Helper()
	if got := string(s.Succeeded(s.Get(at, key)).Outcome.Got[0].JSON); got != want {
		s.T.Fatalf("%s reads %s as %q, want %q", at, key, got, want)
	}
}

func (s *Stage) Holder(key object.Key) *sim.Machine {
	s.T.Helper()
	return s.MachineOf(s.Succeeded(s.Get("seoul-3", key)).Holder)
}

func (s *Stage) Moves(key object.Key) object.Moves { return s.Where("seoul-3", key).Moves }

// Await lets time pass until a condition holds, and fails the test if it never does.
func (s *Stage) Await(what string, holds func() bool) {
	s.T.Helper()
	if !s.Until(3*time.Minute, holds) {
		s.T.Fatalf("waited in vain for %s", what)
	}
}

func (s *Stage) MustSettle() {
	s.T.Helper()
	if err := s.Settle(2 * time.Minute); err != nil {
		s.T.Fatal(err)
	}
}

// Pending is a request that the story does not wait for.
type Pending struct {
	node.Answer
	Answered bool
	At       time.Duration
}

func (s *Stage) NewPending() (*Pending, func(node.Answer)) {
	c := &Pending{}
	return c, func(a node.Answer) { *c = Pending{a, true, s.Now()} }
}

func (s *Stage) Submit(at string, op *object.Operation) *Pending {
	c, done := s.NewPending()
	s.Machine(at).Submit(op, sim.Timeout, done)
	return c
}

// Insist is Submit for a client that tries again after a refusal.
func (s *Stage) Insist(at string, op *object.Operation) *Pending {
	c, done := s.NewPending()
	var try func()
	try = func() {
		s.Machine(at).Submit(op, sim.Timeout, func(a node.Answer) {
			if status := a.Outcome.Status; status == object.Overloaded || status == object.Unavailable {
				s.After(max(a.RetryAfter, 100*time.Millisecond), try)
			} else {
				done(a)
			}
		})
	}
	try()
	return c
}

func (s *Stage) Read(at string, key object.Key) *Pending {
	c, done := s.NewPending()
	s.Machine(at).Read(key, sim.Timeout, done)
	return c
}

// Finish waits for some calls, which must all succeed.
func (s *Stage) Finish(calls ...*Pending) {
	s.T.Helper()
	for _, c := range calls {
		s.Await("an answer", func() bool { return c.Answered })
		s.Succeeded(c.Answer)
	}
}

// Saw reports whether a read has been answered with a value.
func (c *Pending) Saw(value string) bool {
	return len(c.Outcome.Got) > 0 && string(c.Outcome.Got[0].JSON) == value
}

// Sent is a message with its two ends.
type Sent[M wire.Message] struct {
	From, To *sim.Machine
	Message  M
}

// Tap has the messages that a watcher has picked out.
type Tap[M wire.Message] struct {
	Seen []Sent[M]
	End  func()
}

func (t *Tap[M]) Any() bool { return len(t.Seen) > 0 }

// Deliver sends the recorded messages again.
func (t *Tap[M]) Deliver(s *Stage) {
	for _, l := range t.Seen {
		s.Inject(l.From, l.To, l.Message)
	}
}

// Watch records the messages of one type that picks chooses.
func Watch[M wire.Message](s *Stage, picks func(Sent[M]) bool) *Tap[M] {
	return newTap(s, picks, true)
}

// Intercept is Watch, but what it picks does not arrive.
func Intercept[M wire.Message](s *Stage, picks func(Sent[M]) bool) *Tap[M] {
	return newTap(s, picks, false)
}

func All[M wire.Message](Sent[M]) bool { return true }

func newTap[M wire.Message](s *Stage, picks func(Sent[M]) bool, passes bool) *Tap[M] {
	t := &Tap[M]{}
	t.End = s.Watch(func(from, to *sim.Machine, any wire.Message) bool {
		if relay, ok := any.(*wire.Relay); ok { // from a courier
			from = s.MachineOf(relay.From)
			any, _ = relay.Open()
		}
		if m, ok := any.(M); ok && picks(Sent[M]{from, to, m}) {
			t.Seen = append(t.Seen, Sent[M]{from, to, m})
			return passes
		}
		return true
	})
	return t
}

// Stall keeps a proxy's shelf from committing. Heartbeats pass, so it keeps leading, and can be read.
func (s *Stage) Stall(name string) (end func()) {
	id := replica.GroupID(s.Shelf(name))
	return Intercept(s, func(l Sent[*replica.Message]) bool {
		return l.Message.Group == id && l.From.Name == name && len(l.Message.Entries) > 0
	}).End
}

// Depose cuts a proxy off from the other replicas of its shelf, and from nothing else.
func (s *Stage) Depose(name string) (end func()) {
	id := replica.GroupID(s.Shelf(name))
	return Intercept(s, func(l Sent[*replica.Message]) bool {
		return l.Message.Group == id && (l.From.Name == name || l.To.Name == name)
	}).End
}

// Carries picks the parcels that have an object.
func Carries(key object.Key) func(Sent[*wire.Parcel]) bool {
	return func(l Sent[*wire.Parcel]) bool { return slices.Contains(l.Message.Parcel.Keys(), key) }
}

func Describe(o object.Outcome) string {
	return map[object.Status]string{
		object.Succeeded: "ok", object.Rejected: "rejected", object.ConditionFailed: "condition failed",
		object.Invalid: "invalid", object.NoProcedure: "no procedure", object.IDReused: "ID reused",
		object.Overloaded: "overloaded", object.Unavailable: "unavailable", object.TimedOut: "unknown", object.TooOld: "too old",
	}[o.Status]
}

func Ignore(node.Answer) {}

// Sized starts a cluster with some number of regions, and of proxies in each.
func Sized(t *testing.T, regions, proxies int) *Stage {
	return SizedAt(t, format.Newest, regions, proxies)
}

// SizedAt is Sized for a cluster that stays at some cluster version.
func SizedAt(t *testing.T, version format.Version, regions, proxies int) *Stage {
	return Seeded(t, *seed, version, regions, proxies)
}

// Seeded is SizedAt for a bug that shows only with some of the simulator's small delays.
func Seeded(t *testing.T, seed uint64, version format.Version, regions, proxies int) *Stage {
	build := format.Range{Oldest: format.Oldest, Newest: version}
	c, err := sim.Start(sim.Options{Seed: seed, Regions: regions, Proxies: proxies, Settings: atlas.DefaultSettings(), Build: build})
	if err != nil {
		t.Fatal(err)
	}
	return &Stage{Cluster: c, T: t}
}

func (s *Stage) Names(ids []object.ProxyID) (names []string) {
	for _, id := range ids {
		names = append(names, s.MachineOf(id).Name)
	}
	return names
}

// Leave has a proxy leave the cluster and retire its shelf, which it returns.
func (s *Stage) Leave(name string) object.ShelfID {
	s.T.Helper()
	id := s.Shelf(name)
	if v := s.Command("seoul-1", atlas.Command{Leave: []string{name}, Retire: true}); v.Status != object.Succeeded {
		s.T.Fatal(v.Detail)
	}
	return id
}
