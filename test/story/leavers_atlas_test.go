package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// As TestTheAtlasIsRecoveredByTwoProxiesThatAreUp, at the newest version. There it takes most of the roll.
func TestTheAtlasIsRecoveredWhileOneOfItsLastVotersIsLeaving(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 4, 3)
	voters := s.Names(s.Atlas().Voters)
	at, leaver, dead := voters[0], voters[1], voters[2:]
	if v := s.Command(at, atlas.Command{Leave: []string{leaver}}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	for _, name := range dead {
		s.Machine(name).Crash()
	}
	s.Advance(10 * time.Second)
	if s.Machine(leaver).Gone() {
		t.Fatal("it has left without the atlas")
	}
	if v := s.RecoverAtlas(at, dead...); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	newcomer := s.Add("virginia")
	s.Await("the newcomer's vote", func() bool {
		p := s.Atlas().ProxyNamed(newcomer.Name)
		return p != nil && slices.Contains(s.Atlas().Voters, p.ID)
	})
	s.Advance(5 * time.Second)
	s.Machine(at).Crash()
	s.Advance(5 * time.Second)
	s.Deploy(newcomer.Name, "m", loopSource)
}

// The atlas fails before its roll has dropped three leavers. They then help the last proxy that is up to recover it.
func TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk(t *testing.T) {
	t.Parallel()
	s, hash := story.Sized(t, 7, 1), []byte("hash")
	must := func(v node.CommandResult) {
		t.Helper()
		if v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
	}
	names := s.Names(s.Atlas().Voters)
	for _, name := range s.Names(s.Atlas().Roll.Present) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	up, leavers, dead := s.Machine(names[0]), []string{names[1], names[4], names[5]}, []string{names[2], names[3], names[6]}
	must(s.Command(up.Name, atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: hash}}))
	s.Machine(names[6]).Crash()
	s.Await("a change of the roll", func() bool { return len(s.Atlas().Roll.Former) > 0 })
	reports := story.Intercept(s, func(story.Sent[*atlas.Report]) bool { return true }) // so that it does not end
	must(s.Command(up.Name, atlas.Command{Leave: leavers}))
	for _, name := range dead[:2] {
		s.Machine(name).Crash()
	}
	s.Advance(10 * time.Second)
	must(s.RecoverAtlas(up.Name, dead...))
	reports.End()
	s.Advance(5 * time.Second)

	rollBack := up.Backup()
	mustBeInForce(t, s.Command(up.Name, atlas.Command{RevokeToken: "leaked"}))
	for _, name := range leavers {
		s.Machine(name).Pause()
	}
	rollBack()
	restartAfter(s, time.Second, up)
	if s.Until(20*time.Second, func() bool { return up.Freshness() == node.CaughtUp }) {
		t.Error("it goes by an atlas that has the revoked token")
	}
	var result *node.CommandResult
	up.CheckToken(hash, func(v node.CommandResult) { result = &v })
	s.Await("the check of the token", func() bool { return result != nil })
	if result.Status == object.Succeeded {
		t.Error("the revoked token may confirm the disk")
	}
	for _, name := range leavers {
		s.Machine(name).Resume()
	}
	s.Await("its catching up", func() bool { return up.Freshness() == node.CaughtUp })
	if slices.ContainsFunc(up.RunningAtlas().Tokens, func(t atlas.Token) bool { return t.Name == "leaked" }) {
		t.Error("the token is back")
	}
}
