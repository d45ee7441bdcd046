package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func plannedMachines(s *story.Stage, id object.ShelfID) (voters []*sim.Machine) {
	for _, voter := range s.Atlas().Shelf(id).Voters {
		voters = append(voters, s.MachineOf(voter))
	}
	return voters
}

// Five voters outvote two old disks, and seven outvote three.
// The voters that have the last write go down together. All but one come back with old disks, and that one at the same instant or a moment later.
func TestOldDisksAreOutvotedIfAllVotersAnswerHoweverLongTheyWereAway(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, replicas := range []int{5, 7} {
		for _, c := range []struct{ away, later time.Duration }{
			{3 * time.Second, 0},
			{20 * time.Second, 0}, {21 * time.Second, 0}, {40 * time.Second, 0},
			{3 * time.Second, 700 * time.Millisecond}, {4 * time.Second, 700 * time.Millisecond},
		} {
			t.Run(fmt.Sprintf("%d voters, away for %v, the good disk %v later", replicas, c.away, c.later), func(t *testing.T) {
				story.Run(t, func(s *story.Stage) {
					key, id := s.Create("osaka-1"), s.Shelf("osaka-1")
					voters := plannedMachines(s, id)
					good, old, behind := voters[0], voters[1:replicas/2+1], voters[replicas/2+1:]
					var rollBack []func()
					for _, m := range old {
						rollBack = append(rollBack, m.Backup())
					}
					slow := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
						return l.Message.Group == replica.GroupID(id) && slices.Contains(behind, l.To)
					})
					s.MustPut(good.Name, key, "1")
					good.Kill()
					for i, m := range old {
						m.Kill()
						rollBack[i]()
					}
					slow.End()
					s.Advance(c.away)
					for _, m := range old {
						m.Restart()
					}
					s.Advance(c.later)
					good.Restart()
					s.Advance(30 * time.Second)
					s.Expect("frankfurt-1", key, "1")
				}, story.Pull, func(s *atlas.Settings) { s.Replicas = replicas })
			})
		}
	}
}

// The same in a power cut of the whole cluster, after which two voters of the shelf are back long before the other three.
func TestAfterAPowerCutFiveOutvoteTwoOldDisksThoughTwoVotersStartEarly(t *testing.T) {
	for _, early := range []time.Duration{0, 20 * time.Second, 21 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(early), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, id := s.Create("osaka-1"), s.Shelf("osaka-1")
				voters := plannedMachines(s, id)
				rollBack := []func(){voters[1].Backup(), voters[2].Backup()}
				slow := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
					return l.Message.Group == replica.GroupID(id) && slices.Contains(voters[3:], l.To)
				})
				s.MustPut("osaka-1", key, "1")
				for _, m := range s.Machines() {
					m.Crash()
				}
				slow.End()
				rollBack[0]()
				rollBack[1]()
				voters[3].Restart()
				voters[4].Restart()
				s.Advance(early)
				for _, m := range s.Machines() {
					m.Restart()
				}
				s.Advance(30 * time.Second)
				s.Expect("frankfurt-1", key, "1")
			}, story.Pull)
		})
	}
}
