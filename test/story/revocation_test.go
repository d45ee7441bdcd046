package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// inForce reports whether most proxies have a revocation, and no other admits the token. Stranded shelves may lack it.
func inForce(v node.CommandResult) bool { return v.Status == object.Succeeded || len(v.Unreached) > 0 }

func mustBeInForce(t *testing.T, v node.CommandResult) {
	t.Helper()
	if !inForce(v) {
		t.Fatal(v.Detail)
	}
}

func TestARecoveryOfTheAtlasBringsNoRevokedTokenBack(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 5)
	const at = "virginia-2"
	if v := s.Command(at, atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	island, _ := cutOffTheAtlas(s)
	s.Advance(5 * time.Second)
	if v := s.Command(island[0].Name, atlas.Command{RevokeToken: "leaked"}); !inForce(v) {
		return // it was not acknowledged, which is right too
	}
	var dead []string
	for _, m := range island {
		m.Crash()
		dead = append(dead, m.Name)
	}
	s.Advance(5 * time.Second)
	v := s.RecoverAtlas(at, dead...)
	if v.Status == object.Succeeded && slices.ContainsFunc(v.Atlas.Tokens, func(t atlas.Token) bool { return t.Name == "leaked" }) {
		t.Error("the token works again, though its revocation was acknowledged")
	}
}

// Two proxies of five miss a revocation. They return with a third, whose disk is a copy from before, while the other two are cut off.
func TestOneOldDiskInABareMajorityLetsNoRevokedTokenRepairAnything(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 1)
	all, hash := s.Machines(), []byte("hash")
	away, old, knowing := all[:2], all[2], all[3:]
	if v := s.Command(old.Name, atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: hash}}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	rollBack := old.Backup()
	for _, m := range away {
		m.Kill()
	}
	if v := s.Command(old.Name, atlas.Command{RevokeToken: "leaked"}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	s.Isolate(knowing...)
	rollBack()
	restartAfter(s, time.Second, all[:3]...)
	s.Advance(5 * time.Second)

	stopped := []string{knowing[0].Name, knowing[1].Name}
	refused := func(command string, ask func(done func(node.CommandResult))) {
		var result *node.CommandResult
		ask(func(v node.CommandResult) { result = &v })
		s.Await(command, func() bool { return result != nil })
		if result.Status != object.Invalid || !strings.Contains(result.Detail, "with --data") {
			t.Errorf("%s with the revoked token ends with %v: %s", command, result.Status, result.Detail)
		}
	}
	refused("confirm-disk", func(done func(node.CommandResult)) { old.CheckToken(hash, done) })
	refused("recover-atlas", func(done func(node.CommandResult)) { old.RecoverAtlasBy(hash, stopped, done) })
	if v := s.RecoverAtlas(old.Name, stopped...); v.Status != object.Succeeded {
		t.Errorf("on the proxy's machine: %s", v.Detail)
	}
}

// No shelf need have more than two of those disks, and the atlas has only two.
func TestThreeOldDisksInABareMajorityLetNoRevokedTokenRepairAnything(t *testing.T) {
	t.Parallel()
	s, hash := story.Sized(t, 5, 2), []byte("hash")
	var all []*sim.Machine // the atlas's voters last
	for _, m := range s.Machines() {
		if slices.Contains(s.Atlas().Voters, m.ID()) {
			all = append(all, m)
		} else {
			all = slices.Insert(all, 0, m)
		}
	}
	away, old, knowing := all[:4], all[4:7], all[7:]
	if v := s.Command(old[0].Name, atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: hash}}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	var rollBacks []func()
	for _, m := range old {
		rollBacks = append(rollBacks, m.Backup())
	}
	for _, m := range away {
		m.Kill()
	}
	mustBeInForce(t, s.Command(old[0].Name, atlas.Command{RevokeToken: "leaked"}))
	s.Isolate(knowing...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	restartAfter(s, time.Second, all[:7]...)
	s.Advance(5 * time.Second)

	var result *node.CommandResult
	old[0].CheckToken(hash, func(v node.CommandResult) { result = &v })
	s.Await("the check", func() bool { return result != nil })
	if result.Status == object.Succeeded {
		t.Error("the revoked token is taken")
	}
	for _, m := range all[:7] {
		if m.Freshness() == node.CaughtUp {
			t.Errorf("%s admits requests by an atlas from before the revocation", m)
		}
	}
}

// After a power cut, nine proxies of ten are no sure witnesses: their disks may all be old, and the tenth may know it.
func TestAfterAPowerCutTheStatusLeadsOutOfTheWaitForAMissingProxy(t *testing.T) {
	for name, votes := range map[string]bool{"it has no vote in the atlas": false, "it has one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 5, 2)
			all := s.Machines()
			missing := all[slices.IndexFunc(all, func(m *sim.Machine) bool { return slices.Contains(s.Atlas().Voters, m.ID()) == votes })]
			missing.Crash()
			restartAfter(s, time.Second, running(s)...)
			s.Advance(5 * time.Second)
			outage := findOutages(s)[0]
			if !strings.Contains(outage.Problem, "ALL shelves") || !strings.Contains(outage.Problem, missing.Name) || !strings.Contains(outage.Advice, "--data") {
				t.Fatalf("the status does not say why all is refused, or what to do: %+v", outage)
			}
			obey(t, s, outage)
			for _, m := range running(s) {
				if m.Freshness() != node.CaughtUp {
					t.Errorf("%s refuses requests", m)
				}
			}
		})
	}
}

func TestARecoveryOfTheAtlasLosesNoConfirmedDeploy(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	island, rest := cutOffTheAtlas(s)
	s.Advance(5 * time.Second)
	if v := s.Command(island[0].Name, atlas.Command{Deploy: &atlas.Module{Name: "m", Source: loopSource}}); v.Status != object.Succeeded {
		return // it was not confirmed, which is right too
	}
	var dead []string
	for _, m := range island {
		m.Crash()
		dead = append(dead, m.Name)
	}
	s.Advance(5 * time.Second)
	if v := s.RecoverAtlas(rest[0].Name, dead...); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	} else if v.Atlas.Module("m") == nil {
		t.Error("the module is gone, though its deploy was confirmed")
	}
}

// cutOffTheAtlas isolates three voters of the atlas, with its leader first, and returns them and the others.
func cutOffTheAtlas(s *story.Stage) (island, rest []*sim.Machine) {
	island = []*sim.Machine{s.MachineOf(s.Status("virginia-2").Leader)}
	for _, id := range s.Atlas().Voters {
		if m := s.MachineOf(id); len(island) < 3 && !slices.Contains(island, m) {
			island = append(island, m)
		}
	}
	s.Isolate(island...)
	return island, slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return slices.Contains(island, m) })
}

func TestAMinorityConfirmsNoLossOfRightsHoweverLongItIsCutOff(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	island, rest := cutOffTheAtlas(s)
	s.Advance(time.Minute)
	for i, c := range []atlas.Command{
		{RevokeToken: "leaked"},
		{PutIssuer: &atlas.Issuer{Name: "partner"}},
		{RemoveIssuer: "partner"},
		{PutEndpoint: &atlas.EndpointChange{Name: "mail", URL: "https://mail.example.net", Secret: []byte("new")}},
		{RemoveEndpoint: "mail"},
	} {
		if v := s.Command(island[0].Name, c); v.Status != object.TimedOut || !strings.Contains(v.Detail, rest[1].Name) {
			t.Errorf("command %d ended with %v, and should name those that it waits for: %s", i, v.Status, v.Detail)
		}
	}
	for _, m := range rest {
		if v := s.Command(island[0].Name, atlas.Command{Remove: m.Name, Force: true}); v.Status != object.Invalid {
			t.Errorf("the removal of %s ended with %v: %s", m, v.Status, v.Detail)
		}
	}
	if v := s.Command(island[0].Name, atlas.Command{RevokeToken: "leaked"}); v.Status != object.TimedOut {
		t.Errorf("after those attempts, a revocation ends with %v", v.Status)
	}
}

func TestARevocationIsConfirmedAfterMostProxiesHaveDiedOneByOne(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	for _, m := range s.Machines() {
		if strings.HasSuffix(m.Name, "-1") {
			m.Crash()
			s.Advance(30 * time.Second)
		}
	}
	if v := s.Command("virginia-2", atlas.Command{RevokeToken: "leaked"}); v.Status != object.Succeeded {
		t.Error(v.Detail)
	}
}

// The power fails just as a newcomer is admitted. It never hears so, and can ask again only once the atlas has a leader.
func TestAfterAPowerCutNobodyWaitsForAProxyThatNeverStarted(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 1)
	key, newcomer := s.Create("osaka-1"), s.Machine("tokyo-1").Namesake()
	newcomer.Name, newcomer.Addr, newcomer.URL = "tokyo-2", "tokyo-2", "http://tokyo-2"
	if v := s.Command("osaka-1", atlas.Command{Join: newcomer}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	s.Advance(500 * time.Millisecond)
	restartAfter(s, time.Second, s.Machine("osaka-1"), s.Machine("tokyo-1"), s.Machine("seoul-1"))
	s.Advance(5 * time.Second)
	s.Expect("osaka-1", key, "0")
}
