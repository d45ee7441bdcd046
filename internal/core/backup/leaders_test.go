package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// Bug 1914.
func TestARestoreOverNarrowLinksChangesNoLeader(t *testing.T) {
	s, b := story.Sized(t, 3, 2), &sim.Backup{}
	for n := range 100 {
		b.Objects = append(b.Objects, wire.Restored{Key: object.Key(fmt.Sprint(n)), Value: fmt.Appendf(nil, "%q", strings.Repeat("x", 60_000))})
	}
	terms, changes := map[replica.GroupID]uint64{}, 0
	story.Watch(s, func(m story.Sent[*replica.Message]) bool {
		if last := terms[m.Message.Group]; len(m.Message.Entries) > 0 && m.Message.Term > last {
			terms[m.Message.Group] = m.Message.Term
			changes += int(min(last, 1))
		}
		return false
	})
	s.SetLinks(sim.Links{Mbit: 3, Buffer: time.Second})
	r := s.StartRestore(b)
	if done := s.Until(2*time.Minute, func() bool { return r.Done }); !done || changes > 0 {
		t.Errorf("leaders changed %d times, and it has ended: %t", changes, done)
	}
}
