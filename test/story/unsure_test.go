package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func findOutages(s *story.Stage) []client.Outage {
	m := running(s)[len(running(s))-1]
	return diagnosis.Take(m.SavedAtlas(), m.ID(), new(m.Core().Stats()), askRunning(s)).Outages()
}

// Each case may stop shelves. Then `fletch status` must name commands that end it, and that confirm no old disk.
// With -v it tells how many objects were refused a minute after the fault.
func TestTheStatusLeadsOutOfEveryWaitForUnsureVoters(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	type stage struct {
		*story.Stage
		odd      *sim.Machine // a voter of the atlas in Tokyo
		old      map[*sim.Machine]bool
		rollBack map[*sim.Machine]func()
	}
	restore := func(s stage, machines ...*sim.Machine) {
		for _, m := range machines {
			s.rollBack[m]()
			s.old[m] = true
		}
	}
	inTurn := func(s stage, gap time.Duration) {
		for _, m := range running(s.Stage) {
			m.StepAside()
			s.Advance(time.Second)
			restartAfter(s.Stage, time.Second, m)
			s.Until(time.Minute, m.Ready)
			s.Advance(gap)
		}
	}
	cases := []struct {
		name  string
		fault func(stage)
	}{
		{"power cut, all return", func(s stage) { restartAfter(s.Stage, 5*time.Second, s.Machines()...) }},
		{"power cut, one stays down", func(s stage) { s.odd.Kill(); restartAfter(s.Stage, 5*time.Second, running(s.Stage)...) }},
		{"power cut, one returns empty", func(s stage) { s.odd.Wipe(); restartAfter(s.Stage, 5*time.Second, s.Machines()...) }},
		{"power cut, one returns old", func(s stage) { restore(s, s.odd); restartAfter(s.Stage, 5*time.Second, s.Machines()...) }},
		{"power cut, one is lost and a region returns old", func(s stage) {
			s.odd.Wipe()
			restore(s, s.In("osaka")...)
			restartAfter(s.Stage, time.Second, s.Machines()...)
		}},
		{"power cut 5s after a death", func(s stage) {
			s.odd.Kill()
			s.Advance(5 * time.Second)
			restartAfter(s.Stage, 5*time.Second, running(s.Stage)...)
		}},
		{"power cut 30s after a death", func(s stage) {
			s.odd.Kill()
			s.Advance(30 * time.Second)
			restartAfter(s.Stage, 5*time.Second, running(s.Stage)...)
		}},
		{"a region restarts, and one elsewhere dies", func(s stage) { s.odd.Kill(); restartAfter(s.Stage, time.Second, s.In("osaka")...) }},
		{"a region restarts, and one elsewhere returns empty", func(s stage) {
			s.odd.Wipe()
			restartAfter(s.Stage, time.Second, append(s.In("osaka"), s.odd)...)
		}},
		{"two restart, and one dies", func(s stage) { s.odd.Kill(); restartAfter(s.Stage, time.Second, s.In("osaka")[:2]...) }},
		{"two regions restart", func(s stage) { restartAfter(s.Stage, time.Second, slices.Concat(s.In("osaka"), s.In("tokyo"))...) }},
		{"one dies as a rolling restart begins", func(s stage) { s.odd.Kill(); inTurn(s, 0) }},
		{"a region is lost, later a rolling restart", func(s stage) { loseAtOnce(s.Stage, "tokyo"); s.Advance(2 * time.Minute); inTurn(s, 0) }},
		{"a region is lost, later another restarts", func(s stage) {
			loseAtOnce(s.Stage, "tokyo")
			s.Advance(2 * time.Minute)
			restartAfter(s.Stage, time.Second, s.In("osaka")...)
		}},
		{"a region is lost, later a power cut", func(s stage) {
			loseAtOnce(s.Stage, "tokyo")
			s.Advance(2 * time.Minute)
			restartAfter(s.Stage, time.Second, running(s.Stage)...)
		}},
		{"a region returns old", func(s stage) { restore(s, s.In("osaka")...); restartAfter(s.Stage, time.Second, s.In("osaka")...) }},
		{"a region returns old, and one elsewhere dies", func(s stage) {
			s.odd.Kill()
			restore(s, s.In("osaka")...)
			restartAfter(s.Stage, time.Second, s.In("osaka")...)
		}},
	}
	for _, size := range [][2]int{{3, 3}, {5, 3}} {
		for _, c := range cases {
			t.Run(fmt.Sprintf("%dx%d %s", size[0], size[1], c.name), func(t *testing.T) {
				t.Parallel()
				s := stage{Stage: story.Sized(t, size[0], size[1]), old: map[*sim.Machine]bool{}}
				var keys []object.Key
				for _, m := range s.Machines() {
					keys = append(keys, s.Create(m.Name))
					if m.Region == "tokyo" && slices.Contains(s.Atlas().Voters, m.ID()) {
						s.odd = m
					}
				}
				s.rollBack = copyDisks(s.Stage)
				for _, key := range keys {
					s.MustPut("seoul-1", key, "1")
				}
				s.Advance(2 * time.Second)
				refused := func() (n int) {
					for _, key := range keys {
						if a := s.Get("seoul-1", key); a.Outcome.Status != object.Succeeded {
							n++
						} else if got := string(a.Outcome.Got[0].JSON); got != "1" {
							t.Fatalf("%s is %s", key, got)
						}
					}
					return n
				}
				c.fault(s)
				s.Advance(time.Minute)
				first, confirmed, withheld := refused(), 0, 0
				var last []client.Outage
				for range 4 {
					if last = findOutages(s.Stage); len(last) == 0 {
						break
					}
					outage := last[0]
					outage.Commands = confirmingNoneOf(s.old, outage.Commands)
					withheld = max(withheld, len(last[0].Commands)-len(outage.Commands))
					if quoted := strings.Split(outage.Problem, "`"); len(outage.Commands) == 0 && len(quoted) == 3 {
						outage.Commands = quoted[1:2] // the last resort
					}
					confirmed += len(outage.Commands)
					obey(t, s.Stage, outage)
					s.Advance(30 * time.Second)
				}
				t.Logf("%s: %d of %d refused, %d commands", t.Name()[strings.Index(t.Name(), "/")+1:], first, len(keys), confirmed)
				if n := refused(); n > 0 {
					t.Errorf("%d of %d objects stay refused. %d commands would confirm an old disk, and the status offers no other: %+v", n, len(keys), withheld, last)
				}
			})
		}
	}
}

// After a power cut only the atlas's five voters and three others return, of fifteen proxies. They might be voters of the past, on restored disks.
func TestTheStatusLeadsOutOfAWaitForMostProxies(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		for _, m := range s.Machines() {
			m.Crash()
		}
		for _, id := range s.Atlas().Voters {
			s.MachineOf(id).Restart()
		}
		for _, m := range s.Machines() {
			if len(running(s)) < 8 {
				m.Restart()
			}
		}
		s.Advance(20 * time.Second)
		first := findOutages(s)[0]
		if first.Cause != string(diagnosis.UnsureDisk) || first.Groups[0] != 0 {
			t.Fatalf("the first outage is %+v", first)
		}
		obey(t, s, first)
		harmless := atlas.Command{RaiseFormat: s.Atlas().Format.Required}
		for _, m := range running(s) {
			if v := s.Command(m.Name, harmless); v.Status != object.Succeeded {
				t.Errorf("%s: %s", m, v.Detail)
			}
		}
	})
}
