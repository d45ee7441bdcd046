package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// bornAbroad makes an object at one proxy, whose bucket is at another. No third proxy gets an arrow to it.
func bornAbroad(s *story.Stage, bucket, holder string) object.Key {
	updates, broadcasts := story.Intercept(s, story.All[*wire.ArrowUpdate]), story.Intercept(s, story.All[*wire.ArrowBroadcast])
	key := s.UnusedKey(bucket)
	s.MustPut(holder, key, "0")
	s.Advance(2 * time.Second)
	updates.End()
	broadcasts.End()
	if at := s.MachineOf(s.Succeeded(s.Get(holder, key)).Holder); at.Region != s.Machine(holder).Region {
		s.T.Fatalf("the object was born at %s", at.Name)
	}
	return key
}

func cutRegions(s *story.Stage, a, b string) {
	in := func(region string) []*sim.Machine {
		return slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m.Region != region })
	}
	s.Cut(in(a), in(b))
	s.Cut(in(b), in(a))
}

// Bug 328. Osaka's voters of Tokyo's shelves report an outage, and Tokyo's of Osaka's.
func TestAThirdRegionIsServedAcrossACutBetweenBucketAndHolder(t *testing.T) {
	t.Parallel()
	for _, ends := range [][2]string{{"osaka-2", "tokyo-2"}, {"tokyo-2", "osaka-2"}} {
		s := story.Sized(t, 3, 2)
		read, written := bornAbroad(s, ends[0], ends[1]), bornAbroad(s, ends[0], ends[1])
		cutRegions(s, "osaka", "tokyo")
		s.Advance(15 * time.Second)
		began := s.Now()
		s.Expect("seoul-1", read, "0")
		s.MustPut("seoul-2", written, "1")
		if took := s.Now() - began; took > time.Second {
			t.Errorf("with the bucket at %s, a read and a write took %v", ends[0], took)
		}
	}
}

// Bug 328. Here no voter tells of an outage, so only the retries show that something is wrong.
func TestARetryGoesAroundACutThatNoVoterReports(t *testing.T) {
	for name, settings := range map[string][]story.Setting{"adaptive": nil, "pull": {story.Pull}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				read, written := bornAbroad(s, "frankfurt-2", "tokyo-2"), bornAbroad(s, "frankfurt-2", "tokyo-2")
				outages := story.Intercept(s, story.All[*wire.Outage])
				defer outages.End()
				cutRegions(s, "frankfurt", "tokyo")
				s.Advance(5 * time.Second)
				s.Expect("virginia-2", read, "0")
				s.Advance(5 * time.Second)
				s.MustPut("virginia-3", written, "1")
			}, settings...)
		})
	}
}

func TestAThirdRegionWritesObjectsFromBothSidesOfACut(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	west, east := s.Create("osaka-2"), s.Create("tokyo-2")
	s.Advance(2 * time.Second)
	s.Break(s.In("osaka"), s.In("tokyo"))
	s.Advance(5 * time.Second)
	s.Expect("seoul-1", west, "0")
	s.Expect("seoul-1", east, "0")
	both := s.Write(map[object.Key]string{west: "1", east: "1"})
	var last string
	for end := s.Now() + 30*time.Second; s.Now() < end; s.Advance(time.Second) {
		outcome := s.Do("seoul-1", both).Outcome
		if outcome.Status == object.Succeeded {
			return
		}
		last = story.Describe(outcome)
	}
	t.Errorf("each object can be read, but a write to both does not succeed: %s", last)
}
