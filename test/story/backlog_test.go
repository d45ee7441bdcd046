package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// toiling starts a cluster whose proxies take 2 ms for each input.
func toiling(t *testing.T) *story.Stage {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 3, Effort: 2 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	return &story.Stage{Cluster: c, T: t}
}

// tire gives a proxy more inputs than it has time for.
func tire(s *story.Stage, name string, length time.Duration) {
	for range length / time.Millisecond {
		s.Inject(s.Machine("osaka-3"), s.Machine(name), &wire.ServiceProbe{})
		s.Advance(time.Millisecond)
	}
}

// floodWithReads sends a holder more than its rounds can take, for 600 ms. They are numbered from lastID on.
func floodWithReads(s *story.Stage, from, holder *sim.Machine, key object.Key, lastID *uint64) {
	for range 600 {
		for range 25 {
			*lastID++
			route := wire.Route{Key: key, Hot: true, Hops: 1, Serial: *lastID}
			s.Inject(from, holder, &wire.Read{Route: route, ReplyTo: wire.ReplyTo{Proxy: from.ID(), RequestID: *lastID}})
		}
		s.Advance(time.Millisecond)
	}
}

func TestABackloggedHolderKeepsItsObjectsAndStaysReady(t *testing.T) {
	s := toiling(t)
	key, holder, id := s.Create("osaka-2"), s.Machine("osaka-2"), uint64(0)
	buyer := s.Machines()[len(s.Machines())-1]
	use := func(length time.Duration) {
		for range length / (20 * time.Millisecond) {
			s.Submit(buyer.Name, s.WriteOp(key, "1"))
			s.Advance(20 * time.Millisecond)
		}
	}
	floodWithReads(s, buyer, holder, key, &id)
	use(8 * time.Second)
	if stats := holder.Core().Stats(); s.Holder(key) != holder || !stats.Full || !stats.Ready {
		t.Errorf("%v holds the object; full is %t, and the obstacle %q", s.Holder(key), stats.Full, stats.Reason)
	}
	use(8 * time.Second)
	if s.Holder(key).Region != buyer.Region || holder.Core().Stats().Full {
		t.Errorf("after the backlog, %v holds the object, and full is %t", s.Holder(key), holder.Core().Stats().Full)
	}
}

func TestABackloggedHolderHasItsReadsSharedHoweverFewItAnswers(t *testing.T) {
	s := toiling(t)
	key, other, holder := s.Create("osaka-2"), s.Create("osaka-2"), s.Machine("osaka-2")
	reader := s.Machine("osaka-3")
	for id := range uint64(15_000) {
		s.Inject(reader, holder, &wire.Read{Route: wire.Route{Key: other, Hot: true, Hops: 1, Serial: id + 1}, ReplyTo: wire.ReplyTo{Proxy: reader.ID(), RequestID: id + 1}})
		if id%25 == 0 {
			s.Advance(time.Millisecond)
		}
	}
	s.Advance(6 * time.Second)
	shared := story.Watch(s, story.All[*wire.SharedRead])
	for range 200 {
		s.Read(reader.Name, key)
		s.Advance(10 * time.Millisecond)
	}
	if !shared.Any() {
		t.Error("each read went alone")
	}
}

func TestAnAnswerCountsItsHoldersDelayAsAWait(t *testing.T) {
	s := toiling(t)
	key := s.Create("osaka-2")
	tire(s, "osaka-2", time.Second)
	answers := story.Watch(s, func(m story.Sent[*wire.Answer]) bool { return m.To.Name == "osaka-1" })
	s.Read("osaka-1", key)
	tire(s, "osaka-2", 500*time.Millisecond)
	if !answers.Any() || answers.Seen[0].Message.Waited < fitness.FullAt {
		t.Errorf("the answers were %+v", answers.Seen)
	}
}

// Its own load may be why it hears nothing, and its clients would only fill the next proxy.
func TestAFullOriginKeepsTheClientsOfASilentHolder(t *testing.T) {
	s := toiling(t)
	key := s.Create("osaka-2")
	s.Expect("osaka-1", key, "0")
	story.Intercept(s, func(m story.Sent[*wire.Answer]) bool { return m.To.Name == "osaka-1" })
	refusal := func(wait func()) node.Answer {
		var last *story.Pending
		for range 40 {
			last = s.Read("osaka-1", key)
		}
		wait()
		return last.Answer
	}
	tire(s, "osaka-1", time.Second)
	if a := refusal(func() { tire(s, "osaka-1", 1500*time.Millisecond) }); a.Outcome.Status != object.Overloaded || a.RetryAfter == 0 {
		t.Errorf("a full origin answers %+v", a)
	}
	s.Advance(time.Second)
	if a := refusal(func() { s.Advance(1500 * time.Millisecond) }); a.Outcome.Status != object.Unavailable {
		t.Errorf("an origin with time to spare answers %+v", a)
	}
}

func TestReadsOfADistantHotObjectPassItsFullHoldersWindow(t *testing.T) {
	story.Run(t, readFromAFullHolder)
}

func readFromAFullHolder(s *story.Stage) {
	key := s.Create("osaka-2")
	read := func(at string, length time.Duration) (refused int) {
		for n := range length / (2 * time.Millisecond) {
			if n%200 == 0 { // a buyer's answer shows that the holder is not silent
				s.MustPut(at, key, "0")
			}
			for range 4 {
				s.Machine(at).Read(key, sim.Timeout, func(a node.Answer) {
					if a.Outcome.Status != object.Succeeded {
						refused++
					}
				})
			}
			anchor(s, key)
			anchor(s, key)
		}
		return refused
	}
	for range 40 {
		for range 1200 {
			s.Machine("osaka-2").Read(key, time.Second, story.Ignore)
		}
		s.Advance(2 * time.Millisecond)
	}
	s.MustPut("tokyo-1", key, "0") // the answer says that it is hot
	s.MustPut("osaka-1", key, "0")
	reportFull(s, "osaka-2")
	if far, near := read("tokyo-1", 1500*time.Millisecond), read("osaka-1", 1500*time.Millisecond); far > 0 || near > 0 {
		s.T.Errorf("%d reads were refused in another region, and %d in the holder's", far, near)
	}
}

func TestShortFloodsOfOneObjectKeepNoOtherFromMigrating(t *testing.T) {
	s := toiling(t)
	hot, other, holder, id := s.Create("osaka-2"), s.Create("osaka-2"), s.Machine("osaka-2"), uint64(0)
	buyer := s.Machines()[len(s.Machines())-1]
	use := func(region string, length time.Duration) {
		for i := range int(length / (20 * time.Millisecond)) {
			s.Submit(s.In(region)[i%3].Name, s.WriteOp(other, "1"))
			s.Advance(20 * time.Millisecond)
		}
	}
	use("osaka", 2*time.Second)
	for range 3 { // without the floods, one round is enough
		floodWithReads(s, buyer, holder, hot, &id)
		use(buyer.Region, 8*time.Second)
	}
	if region := s.Holder(other).Region; region != buyer.Region {
		t.Errorf("an object that only %s uses is still in %s", buyer.Region, region)
	}
}
