package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// payThenIssue has one client pay, and issue the ticket once the payment is answered, while a backup is taken.
// The backup may start again, but if it ends it must not have the ticket without the payment.
func payThenIssue(s *story.Stage, b *sim.Backup, payment, ticket object.Key, afterwards func()) {
	s.T.Helper()
	s.MustPut("osaka-2", payment, `"paid"`)
	s.MustPut("frankfurt-2", ticket, `"issued"`)
	afterwards()
	s.Await("the backup", func() bool { return b.Done })
	if paid, issued := string(b.Values[payment].JSON), string(b.Values[ticket].JSON); issued == `"issued"` && paid != `"paid"` {
		s.T.Errorf("the backup ended without a complaint (restarts: %d), with the ticket %s and the payment %s", len(b.Spoiled), issued, paid)
	}
}

// `fletch backup --help`: "Copy a running cluster, as it is at one moment".
func TestABackupIsOneMomentThoughOneClockIsWrong(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		payment, ticket := s.Create("osaka-2"), s.Create("frankfurt-2")
		s.Machine("frankfurt-2").SetWallError(-time.Second) // FletchClockAdrift needs five
		s.Advance(5 * time.Second)
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice + 50*time.Millisecond)
		payThenIssue(s, b, payment, ticket, func() {})
	})
}

// All clocks are exact. One holder gets the atlas three seconds late.
func TestABackupIsOneMomentThoughOneHolderHearsOfItLate(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		payment, ticket := s.Create("osaka-2"), s.Create("frankfurt-2")
		late := story.Intercept(s, func(l story.Sent[atlas.Update]) bool { return l.To.Name == "frankfurt-2" })
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice + 50*time.Millisecond)
		payThenIssue(s, b, payment, ticket, late.End)
	})
}
