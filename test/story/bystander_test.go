package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func underBothPlacements(t *testing.T, play func(*story.Stage)) {
	t.Parallel()
	t.Run("adaptive", func(t *testing.T) { story.Run(t, play) })
	t.Run("pull", func(t *testing.T) { story.Run(t, play, story.Pull) })
}

// delayAnswers makes the answers to a proxy late, as a large value or a slow link would.
func delayAnswers(s *story.Stage, to string, by time.Duration) {
	story.Intercept(s, func(l story.Sent[*wire.Answer]) bool {
		if l.To.Name == to {
			s.After(by, func() { s.Inject(l.From, l.To, l.Message) })
		}
		return l.To.Name == to
	})
}

// moveTo has an object follow its user, under either placement.
func moveTo(s *story.Stage, name string, key object.Key) {
	for range 8 {
		s.MustPut(name, key, "0")
	}
	s.Advance(time.Second)
	if holder := s.Succeeded(s.Get(name, key)).Holder; holder != s.Machine(name).ID() {
		s.T.Fatalf("the story needs the object at %s, not at %s", name, s.MachineOf(holder))
	}
}

func TestSlowAttemptsOnHealthyObjectsFinishWhileAShelfIsStranded(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		far, neighbour, emigrant := s.Create("frankfurt-2"), s.Create("osaka-2"), s.Create("osaka-3")
		moveTo(s, "frankfurt-2", emigrant)
		s.Expect("seoul-3", emigrant, "0")
		silence(s, "osaka-3")
		s.Advance(12 * time.Second)
		delayAnswers(s, "seoul-3", 3500*time.Millisecond)
		for _, key := range []object.Key{far, neighbour, emigrant} {
			s.Finish(s.Read("seoul-3", key))
		}
		s.Finish(s.Submit("seoul-3", s.WriteOp(far, "1")))
		s.Finish(s.Submit("seoul-3", s.WriteOp(neighbour, "1")))
	})
}

func TestTheAtlasNewsOfAKnownOutageEndsNoSlowAttempt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		silence(s, "osaka-3")
		s.Advance(3 * time.Second)
		expectSlowReadsToFinish(s, key)
		if !s.Atlas().Shelf(s.Shelf("osaka-3")).Stranded {
			t.Error("the news never came")
		}
	})
}

func TestAVoterThatStaysOutOfTouchEndsNoSlowAttempt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("frankfurt-2"), s.Shelf("osaka-3")
		deaf := s.MachineOf(s.Atlas().Shelf(id).Voters[4])
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(id) && l.To == deaf
		})
		s.Advance(2 * time.Second)
		expectSlowReadsToFinish(s, key)
	})
}

func expectSlowReadsToFinish(s *story.Stage, key object.Key) {
	delayAnswers(s, "virginia-2", 2*time.Second)
	var reads []*story.Pending
	for range 16 {
		reads = append(reads, s.Read("virginia-2", key))
		s.Advance(500 * time.Millisecond)
	}
	s.Finish(reads...)
}

// The origin has never heard where the object is, and its request waits on a healthy shelf.
func TestAttemptsThatWaitElsewhereForAStrandedObjectEndSoon(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) { expectAttemptsElsewhereToEndSoon(s, s.Create("frankfurt-2")) })
}

// The origin's arrow leads to a healthy region, so it has no doubt until the shelf where it waits warns it.
func TestAttemptsThatAnOldArrowMisleadsAboutAStrandedObjectEndSoon(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		stuck := s.Create("frankfurt-2")
		s.Expect("virginia-2", stuck, "0")
		expectAttemptsElsewhereToEndSoon(s, stuck)
	})
}

func expectAttemptsElsewhereToEndSoon(s *story.Stage, stuck object.Key) {
	own, other := s.Create("virginia-2"), s.Create("tokyo-2")
	story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
	moveTo(s, "osaka-3", stuck)
	silence(s, "osaka-3")
	for n := range 30 {
		var calls []*story.Pending
		for range 3 {
			calls = append(calls, s.Submit("virginia-2", s.Write(map[object.Key]string{own: "1", stuck: "1", other: "1"})))
			s.Advance(150 * time.Millisecond)
			c := calls[len(calls)-1]
			s.After(1350*time.Millisecond, func() {
				if n > 1 && !c.Answered {
					s.T.Errorf("an attempt of round %d has lasted 1.5 s", n)
				}
			})
		}
	}
	s.Advance(2 * time.Second)
}

func TestAttemptsEndOnceTheAtlasTellsOfAShelfWithNoVoterLeft(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		story.Intercept(s, story.All[*wire.Outage])
		silence(s, "osaka-3")
		s.Advance(2 * time.Second)
		story.Intercept(s, story.All[*wire.Read]) // nobody is left to send a warning
		read := s.Read("virginia-2", key)
		s.Await("the atlas", func() bool { return s.Atlas().Shelf(s.Shelf("osaka-3")).Stranded })
		s.Advance(300 * time.Millisecond)
		if !read.Answered {
			t.Error("the read still waits")
		}
	})
}

func TestOperationsThatWaitForAStrandedObjectDoNotFightOverTheirOthers(t *testing.T) {
	story.Run(t, func(s *story.Stage) { waitBesideAStrandedObject(s, false) }, story.Pull)
}

func TestOperationsDoNotFightBesideAStrandedObjectThatTheirOriginsKnowNothingOf(t *testing.T) {
	story.Run(t, func(s *story.Stage) { waitBesideAStrandedObject(s, true) }, story.Pull)
}

// keepOutagesFrom has a region hear of no stranded shelf but from answers. Its origins would otherwise doubt their arrows, and refuse.
func keepOutagesFrom(s *story.Stage, region string) {
	story.Intercept(s, func(l story.Sent[*wire.Outage]) bool { return l.To.Region == region })
}

func waitBesideAStrandedObject(s *story.Stage, uninformed bool) {
	stuck, contested := s.Create("frankfurt-2"), s.Create("seoul-2")
	origins := []string{"seoul-1", "seoul-2", "seoul-3"}
	var writes []map[object.Key]string
	for _, at := range origins {
		// Without an arrow it would be refused at once, and without objects of its own it would wait where the others do.
		s.Expect(at, stuck, "0")
		s.Expect(at, contested, "0")
		writes = append(writes, map[object.Key]string{stuck: "1", contested: "1", s.Create(at): "1", s.Create(at): "1"})
	}
	story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "seoul" })
	moveTo(s, "osaka-3", stuck)
	if uninformed {
		keepOutagesFrom(s, "seoul")
	}
	silence(s, "osaka-3")
	s.Advance(4 * time.Second)
	for i, at := range origins {
		s.Submit(at, s.Write(writes[i]))
	}
	s.Advance(500 * time.Millisecond)
	parcels := story.Watch(s, story.Carries(contested))
	s.Advance(2500 * time.Millisecond)
	if len(parcels.Seen) > 3 {
		s.T.Errorf("the other object has moved %d times", len(parcels.Seen))
	}
}
