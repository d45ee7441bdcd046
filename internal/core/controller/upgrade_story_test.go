package controller_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const next = format.Newest + 1

var oldBuild, newBuild = format.ThisBuild(), format.Range{Oldest: format.Newest, Newest: next}

func restartWith(m *sim.Machine, build format.Range) {
	m.Crash()
	m.Install(build)
	m.Restart()
}

// upgraded is a small cluster in which every proxy runs the new build, at the old version.
func upgraded(t *testing.T) *story.Stage {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	for _, m := range s.Machines() {
		restartWith(m, newBuild)
		s.MustSettle()
	}
	return s
}

func raise(s *story.Stage) node.CommandResult {
	return s.Command("tokyo-1", atlas.Command{RaiseFormat: next})
}

func expectFormat(s *story.Stage, inUse, required format.Version) {
	s.T.Helper()
	s.Advance(5 * time.Second)
	if got := s.Atlas().Format; got != (format.Cluster{InUse: inUse, Required: required}) {
		s.T.Fatalf("the cluster version is %+v", got)
	}
}

func expectRefused(s *story.Stage, result node.CommandResult, why string) {
	s.T.Helper()
	if result.Status != object.Invalid || !strings.Contains(result.Detail, why) {
		s.T.Fatalf("the command ended %s: %s", story.Describe(object.Outcome{Status: result.Status}), result.Detail)
	}
}

func expectTooOld(s *story.Stage, m *sim.Machine) {
	s.T.Helper()
	s.Await(m.Name+" to give up", func() bool { return errors.Is(m.Refusal(), format.ErrTooOld) })
}

func TestTheVersionRisesOnlyWhenEveryProxyCanFollow(t *testing.T) {
	s := upgraded(t)
	expectFormat(s, format.Newest, format.Newest) // never by itself

	m := s.Machine("seoul-3")
	restartWith(m, oldBuild) // the way back is open
	s.MustSettle()
	expectRefused(s, raise(s), "cannot follow to version")

	restartWith(m, newBuild)
	s.MustSettle()
	m.Crash()
	s.Advance(time.Minute)
	expectRefused(s, raise(s), "start or remove them first: seoul-3")
	expectFormat(s, format.Newest, format.Newest)

	s.Command("tokyo-1", atlas.Command{Remove: m.Name})
	raise(s)
	expectFormat(s, next, next)
	expectRefused(s, s.Command("tokyo-1", atlas.Command{RaiseFormat: format.Newest}), "never falls")
}

// The controller goes by a report from before the proxy went back to the old build.
func TestAProxyThatGoesBackAtTheLastMomentHoldsTheVersionDown(t *testing.T) {
	s := upgraded(t)
	m := s.Machine("seoul-3")
	m.Crash()
	s.Command("tokyo-1", atlas.Command{RaiseFormat: next})
	expectFormat(s, format.Newest, next)

	restartWith(m, oldBuild)
	expectTooOld(s, m)
	expectFormat(s, format.Newest, next)
	s.MustPut("tokyo-1", "k", "1")

	joiner := s.Add("tokyo") // from now on, an old build could only hold it down further
	expectTooOld(s, joiner)
	restartWith(joiner, newBuild)

	restartWith(m, newBuild)
	s.MustSettle()
	expectFormat(s, next, next)
}

// The transport would not bring it this atlas, but a replica may find it in its own log.
func TestAnOldBuildDoesNotPromiseToFollow(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	m := s.Machine("seoul-2")
	beyond := s.Atlas().Edit()
	beyond.Version += 1000
	if err := beyond.Do(atlas.Command{RaiseFormat: next}); err != nil {
		t.Fatal(err)
	}
	s.Inject(s.Machine("seoul-1"), m, beyond)
	expectTooOld(s, m)
	if saved := m.SavedAtlas().Format; saved.Required == next {
		t.Errorf("its disk says %+v", saved)
	}
}

func TestAnOldBuildHasNoWayIntoANewerCluster(t *testing.T) {
	s := upgraded(t)
	m := s.Machine("seoul-3")
	rollBack := m.Backup()
	raise(s)
	expectFormat(s, next, next)
	id := m.ID()
	for _, disk := range []func(){func() {}, rollBack, m.Wipe} {
		disk()
		restartWith(m, oldBuild)
		expectTooOld(s, m)
	}
	if s.Atlas().Proxy(id).State == atlas.Removed {
		t.Error("a join that was refused has removed the proxy of its name")
	}
	restartWith(m, newBuild)
	s.MustSettle()
}

func TestABuildThatHasDroppedTheClustersVersionDoesNotStart(t *testing.T) {
	t.Parallel()
	m := story.Sized(t, 3, 2).Machine("seoul-2")
	restartWith(m, format.Range{Oldest: next, Newest: next})
	if !errors.Is(m.Refusal(), format.ErrTooNew) {
		t.Errorf("it gave %v", m.Refusal())
	}
}
