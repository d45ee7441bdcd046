package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAReadWaitsForNoWitnessOfAnotherObjectsWrite(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		other := s.Create("osaka-2")
		d := doom(s)
		outsider := d.outsider("osaka")
		for _, reader := range []*sim.Machine{s.Machine("osaka-2"), d.follower("osaka"), outsider} {
			s.Expect(reader.Name, d.key, "0")
			s.MustPut("tokyo-1", other, "1")
			unheard := story.Intercept(s, story.All[*wire.SaveMark])
			outsider.SetDiskDelay(time.Second)
			read := s.Read(reader.Name, d.key)
			s.Advance(100 * time.Millisecond)
			if !read.Saw("0") {
				t.Errorf("a read at %s has waited", reader)
			}
			unheard.End()
			outsider.SetDiskDelay(0)
			s.Advance(2 * time.Second)
		}
	})
}

func TestAReadShowsNoDeleteThatHasNoWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		outsider := d.outsider("osaka")
		for _, reader := range []*sim.Machine{s.Machine("osaka-2"), d.follower("osaka"), outsider} {
			s.MustPut("osaka-2", d.key, "1")
			s.Expect(reader.Name, d.key, "1")
			unheard := story.Intercept(s, story.All[*wire.SaveMark])
			outsider.SetDiskDelay(time.Second)
			s.Submit("osaka-2", s.WriteOp(d.key, ""))
			s.Await("the delete commits", unheard.Any)
			read := s.Read(reader.Name, d.key)
			s.Advance(100 * time.Millisecond)
			if read.Answered {
				t.Errorf("a read at %s has not waited", reader)
			}
			unheard.End()
			outsider.SetDiskDelay(0)
			if s.Finish(read); !read.Saw("") {
				t.Errorf("a read at %s misses the delete", reader)
			}
			s.Advance(2 * time.Second)
		}
	})
}

func TestAReadHasAWitnessOfAWriteThatAnEarlierLeaderCommitted(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		unheard := story.Intercept(s, story.All[*wire.SaveMark])
		s.Submit("osaka-2", s.WriteOp(d.key, "1"))
		s.Await("the write commits", unheard.Any)
		unheard.End()
		s.Machine("osaka-2").Kill()
		s.Advance(3 * time.Second)
		expectReadToMark(d, "1", unheard.Seen[0].Message.Mark)
	})
}

func TestAReadHasAWitnessOfItsObjectsArrival(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		op := s.WriteOp(d.key, "1")
		d.key = s.Create("osaka-1")
		op.Keys, op.Txn.Get = append(op.Keys, d.key), []uint8{1} // so that it comes, and does not change
		taken := story.Watch(s, func(l story.Sent[*wire.Taken]) bool { return l.Message.Taker == d.id })
		s.Succeeded(s.Do("osaka-2", op))
		s.Await("the take has committed", taken.Any)
		expectReadToMark(d, "0", taken.Seen[0].Message.Mark)
	}, story.Pull)
}

// expectReadToMark demands that a read's answer makes its origin a witness of some commit.
func expectReadToMark(d doomedShelf, value string, commit object.Mark) {
	d.T.Helper()
	reader := d.outsider("frankfurt")
	answers := story.Watch(d.Stage, func(l story.Sent[*wire.Answer]) bool { return l.To == reader && l.Message.Shelf == d.id })
	d.Expect(reader.Name, d.key, value)
	if mark := answers.Seen[0].Message.Mark; mark.Compare(commit) < 0 || mark.Index < commit.Index {
		d.T.Fatalf("the read shows the commit %v, and has the mark %v", commit, mark)
	}
}
