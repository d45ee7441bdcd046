package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const addToEach = "def add(objects, args):\n    for o in objects:\n        o.value = (o.value or 0) + 1\n"

// recoverStranded orders the recovery of all stranded shelves, on nobody's word.
func recoverStranded(s *story.Stage, at string) (lost []object.ShelfID) {
	s.T.Helper()
	for _, shelf := range s.Atlas().Shelves {
		if !shelf.Stranded {
			continue
		}
		if v := s.Command(at, atlas.Command{Recover: shelf.ID}); v.Status != object.Succeeded {
			s.T.Fatal(v.Detail)
		}
		lost = append(lost, shelf.ID)
	}
	return lost
}

// A call adds 1 to two counters while the clocks are ahead. The second counter moves on. The first, which has the receipt, is lost
// with its shelf. The operator repairs the clocks and recovers the shelf, as docs/recovery.md says. The client then retries.
func TestAnIDDoesNotRunAgainAfterARecoveryThoughTheLostShelfsClocksWereAhead(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, c := range map[string]struct {
		ahead, lead time.Duration
		restart     bool // of the survivors
		stays       bool // the second counter, so that nothing of the call leaves the shelf
	}{
		"control: right clocks, and an ID 59 s ahead":   {lead: 59 * time.Second},
		"control: 10 s ahead, and an ID 59 s more":      {ahead: 10 * time.Second, lead: 59 * time.Second},
		"40 s ahead, and an ID 59 s more":               {ahead: 40 * time.Second, lead: 59 * time.Second},
		"2 minutes ahead":                               {ahead: 2 * time.Minute},
		"2 minutes ahead, and the survivors restarted":  {ahead: 2 * time.Minute, restart: true},
		"a day ahead, and the survivors restarted":      {ahead: 24 * time.Hour, restart: true},
		"nothing has left":                              {ahead: 2 * time.Minute, stays: true},
		"nothing has left, and the survivors restarted": {ahead: 2 * time.Minute, restart: true, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := atlas.DefaultSettings()
			settings.Placement = atlas.Pull
			cluster, err := sim.Start(sim.Options{Regions: 6, Proxies: 5, Settings: settings})
			if err != nil {
				t.Fatal(err)
			}
			s := &story.Stage{Cluster: cluster, T: t}
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatal(cause)
				}
			}()
			const far = "frankfurt-1"
			s.Deploy(far, "count", addToEach)
			first, second, id := s.Create("osaka-1"), s.Create(far), s.Shelf("osaka-1")
			s.MustPut("osaka-1", second, "0")
			voters := votersOf(s, id)
			for _, m := range s.Machines() {
				m.SetWallError(c.ahead)
			}
			s.Advance(5 * time.Second)

			s.Cut(voters[:3], voters[3:])
			call := s.Call("count", "add", []object.Key{first, second}, nil, nil)
			call.ID = object.NewOpID(s.Wall()+object.Millis((c.ahead+c.lead).Milliseconds()), 1, 2)
			s.Succeeded(s.Do("osaka-1", call))
			want := "0"
			if !c.stays {
				s.Succeeded(s.Do(far, s.Call("count", "add", []object.Key{second}, nil, nil)))
				want = "2"
			}
			for _, m := range voters[:3] {
				m.Kill()
			}
			for _, m := range s.Machines() {
				m.SetWallError(0)
			}
			s.Advance(time.Second) // so that no message of the dead is still under way
			for _, shelf := range s.Atlas().Shelves {
				survivors := slices.DeleteFunc(votersOf(s, shelf.ID), func(m *sim.Machine) bool { return !m.Running() })
				for _, m := range survivors {
					if c.restart && len(survivors) < 3 {
						m.Crash()
						m.Restart()
					}
				}
			}
			s.Await("the outage", func() bool { return s.Atlas().Shelf(id).Stranded })
			s.Advance(2 * time.Second)
			recoverStranded(s, far)
			if !s.Until(10*time.Minute, func() bool { return !s.Atlas().Shelf(id).Recovering() }) {
				t.Fatal("the recovery does not end")
			}
			s.Expect(far, second, want)
			s.Until(2*time.Minute, func() bool { return call.ID.Time() < s.Wall()+object.MaxLead/2 }) // or it is refused for its date alone
			t.Log("the retry is answered:", story.Describe(s.Do(far, call).Outcome))
			s.Expect(far, second, want)
			s.MustPut(far, first, "5")
		})
	}
}
