package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// Bug 1047. Each object fills a window.
func TestARestoreSendsAShelfNoMoreThanItsWindow(t *testing.T) { restoreUnconfirmed(t, flow.Least, 1) }

// No object is larger than the window here, so none waits for a turn.
func TestARestoreOfSmallObjectsKeepsToItsWindow(t *testing.T) { restoreUnconfirmed(t, flow.Least/4, 4) }

// restoreUnconfirmed restores one batch for one shelf. Only so many of its objects may leave before any is confirmed.
func restoreUnconfirmed(t *testing.T, size, most int) {
	s, b := story.Sized(t, 3, 2), &sim.Backup{}
	value := fmt.Appendf(nil, "%q", strings.Repeat("x", size))
	for n := 0; len(b.Objects) < 8; n++ {
		if key := object.Key(fmt.Sprint(n)); key.Bucket().Number == 0 {
			b.Objects = append(b.Objects, wire.Restored{Key: key, Value: value})
		}
	}
	sent := map[object.Key]bool{}
	story.Watch(s, func(m story.Sent[*wire.RestoreRequest]) bool {
		for _, o := range m.Message.Objects {
			sent[o.Key] = true
		}
		return false
	})
	unconfirmed := story.Intercept(s, func(story.Sent[*wire.RestoreResponse]) bool { return true })
	r, view := s.StartRestore(b), atlas.NewView(s.Atlas())
	holder := view.Shelf(view.BucketShelf(object.BucketID{})).Home
	r.Via = s.MachineOf(holder%object.ProxyID(len(s.Machines())) + 1) // the holder's own pieces would cross no link
	s.Await("the first piece", func() bool { return len(sent) > 0 })
	if s.Advance(1500 * time.Millisecond); len(sent) > most {
		t.Errorf("%d objects have left, and none is confirmed", len(sent))
	}
	unconfirmed.End()
	s.Await("the restore", func() bool { return r.Done })
}

// The object alone takes a second to cross a link of 2 Mbit/s, and as long again to reach the other voters.
func TestARestoreSendsNoPieceAgainThatIsStillOnItsWay(t *testing.T) {
	s, sends := story.Sized(t, 3, 2), map[object.Key]int{}
	story.Watch(s, func(m story.Sent[*wire.RestoreRequest]) bool {
		if m.From.ID() == m.Message.ReplyTo.Proxy {
			sends[m.Message.Objects[0].Key]++
		}
		return false
	})
	story.Intercept(s, func(story.Sent[*wire.RestoreResponse]) bool { return true })
	b := &sim.Backup{}
	for n := range 4 {
		b.Objects = append(b.Objects, wire.Restored{Key: object.Key(fmt.Sprint(n)), Value: fmt.Appendf(nil, "%q", strings.Repeat("x", object.MaxValueBytes-2))})
	}
	s.StartRestore(b)
	s.Await("the first piece", func() bool { return len(sends) > 0 })
	s.Advance(1500 * time.Millisecond)
	for _, n := range sends {
		if n > 1 {
			t.Fatalf("the piece has been sent %d times", n)
		}
	}
}

func TestShelvesTakeTurnsAtObjectsThatAreLargerThanTheirWindows(t *testing.T) {
	s, b := story.Sized(t, 3, 2), &sim.Backup{}
	for n := range 24 {
		b.Objects = append(b.Objects, wire.Restored{Key: object.Key(fmt.Sprint(n)), Value: fmt.Appendf(nil, "%q", strings.Repeat("x", 60_000))})
	}
	sent := map[object.Key]bool{}
	story.Watch(s, func(m story.Sent[*wire.RestoreRequest]) bool {
		sent[m.Message.Objects[0].Key] = true
		return false
	})
	unconfirmed := story.Intercept(s, story.All[*wire.RestoreResponse])
	r := s.StartRestore(b)
	s.Await("the first piece", func() bool { return len(sent) > 0 })
	if s.Advance(time.Second); len(sent) != 1 {
		t.Errorf("%d objects have left, and none is confirmed", len(sent))
	}
	unconfirmed.End()
	s.Await("the restore", func() bool { return r.Done })
}

func TestARestoreGoesAtThePaceOfTheSlowestFollower(t *testing.T) {
	s := story.Sized(t, 3, 2)
	requests, answers := story.Watch(s, story.All[*wire.RestoreRequest]), story.Watch(s, story.All[*wire.RestoreResponse])
	slow := story.Intercept(s, func(m story.Sent[*replica.Message]) bool {
		return len(requests.Seen) > 0 && m.Message.Group != 0 && len(m.Message.Entries) > 0 &&
			m.To.ID() == s.Atlas().Shelf(object.ShelfID(m.Message.Group)).Voters[4]
	})
	b := &sim.Backup{}
	for n := range 24 {
		b.Objects = append(b.Objects, wire.Restored{Key: object.Key(fmt.Sprint(n)), Value: []byte("1")})
	}
	r := s.StartRestore(b)
	s.Await("the first piece", func() bool { return len(requests.Seen) > 0 })
	s.Advance(150 * time.Millisecond)
	if len(answers.Seen) > 0 {
		t.Error("a piece is confirmed that a follower has yet to get")
	}
	slow.End()
	s.Await("the restore", func() bool { return r.Done })
}
