package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/merge"
	"github.com/halden-market/fletch/internal/sim/story"
)

// One holder hears neither of the backup nor of the halts, and goes on as if there were none.
func TestAShelfThatDoesNotHaltDelaysTheOthersBrieflyAndSpoilsTheCut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		payment, ticket := s.Create("osaka-2"), s.Create("frankfurt-2")
		hear := withholdAtlas(s, s.Machine("frankfurt-2"))
		halts := story.Intercept(s, func(l story.Sent[*wire.Halted]) bool { return l.To.Name == "frankfurt-2" })
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice + 50*time.Millisecond)
		began := s.Now()
		s.MustPut("osaka-2", payment, "1")
		if waited := s.Now() - began; waited > 2200*time.Millisecond {
			t.Errorf("a write on another shelf waited for %v", waited)
		}
		s.MustPut("frankfurt-2", ticket, "1")
		hear()
		halts.End()
		if finish(s, b); len(b.Spoiled) != 1 || string(b.Values[payment].JSON) != "1" {
			t.Errorf("the backup has %v, after %q", b.Values, b.Spoiled)
		}
	})
}

func TestAHolderThatHasNotHeardOfTheBackupHaltsWithTheOthers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		hear := withholdAtlas(s, s.Machine("frankfurt-2"))
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice + 3*time.Second)
		s.MustPut("frankfurt-2", key, "1")
		hear()
		expect(s, b, map[object.Key]string{key: "0"})
	})
}

// The others go on once they have heard of the halt, so it must bind the next leader too, by whose clock no marker is due.
func TestALeaderThatFindsAHaltLogsItsMarkerFirst(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		payment, ticket, shelf := s.Create("frankfurt-2"), s.Create("osaka-2"), s.Shelf("osaka-2")
		story.Intercept(s, func(l story.Sent[*wire.Halted]) bool { return l.Message.To == shelf })
		s.Machine("osaka-2").SetWallError(2 * time.Hour)
		cut := announce(s, "only", time.Hour)
		s.Await("another shelf's marker", func() bool { return marked(s, "frankfurt-2") })
		s.Machine("osaka-2").Kill()
		s.MustPut("frankfurt-2", payment, "1")
		s.MustPut("tokyo-2", ticket, "1")
		expectParts(s, cut, map[object.Key]string{payment: "0", ticket: "0"})
	})
}

// If its leader died, the next one could serve before it halts.
func TestAHaltThatHasNotCommittedIsNotTold(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Create("osaka-2")
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 50*time.Millisecond)
		told := story.Watch(s, func(l story.Sent[*wire.Halted]) bool { return l.From.Name == "osaka-2" })
		resume := s.Stall("osaka-2")
		s.Advance(400 * time.Millisecond)
		if told.Any() {
			t.Error("the others have heard of a halt that may yet be lost")
		}
		resume()
		expect(s, b, nil)
	})
}

func TestLostNewsOfAHaltIsAskedForAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		lost := story.Intercept(s, func(l story.Sent[*wire.Halted]) bool { return l.To.Name == "osaka-2" })
		b := s.StartBackup(atlas.CutNotice)
		s.Await("another shelf's marker", func() bool { return marked(s, "frankfurt-2") })
		lost.End()
		expect(s, b, map[object.Key]string{key: "0"})
	})
}

func TestOnlyAChangeOfTheSetupSpoilsACut(t *testing.T) {
	module := &atlas.Module{Name: "shop", Source: "old"}
	for name, c := range map[string]struct {
		command atlas.Command
		spoils  bool
	}{
		"a deploy":             {atlas.Command{Deploy: &atlas.Module{Name: "shop", Source: "new"}}, true},
		"a token":              {atlas.Command{AddToken: &atlas.Token{Name: "till", Hash: []byte("2")}}, true},
		"a revocation":         {atlas.Command{RevokeToken: "admin"}, true},
		"an issuer":            {atlas.Command{PutIssuer: &atlas.Issuer{Name: "login"}}, true},
		"an endpoint":          {atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: "bank", URL: "https://bank.invalid"}}, true},
		"an origin":            {atlas.Command{SetCORS: &atlas.CORS{Origins: []string{"*"}}}, true},
		"the same code again":  {atlas.Command{Deploy: module}, false},
		"a join token":         {atlas.Command{AddToken: &atlas.Token{Name: "join", Scopes: atlas.ScopeJoin}}, false},
		"a removal of nothing": {atlas.Command{RemoveEndpoint: "bank"}, false},
	} {
		a := atlas.Bootstrap(atlas.JoinRequest{Name: "osaka-1", Region: "osaka"}, atlas.Settings{}, nil, atlas.Token{Name: "admin", Hash: []byte("1")})
		for _, command := range []atlas.Command{{Deploy: module}, {KeepCut: &atlas.Cut{ID: "only"}}, c.command} {
			a = a.Edit()
			if err := a.Do(command); err != nil {
				t.Fatal(name, err)
			}
		}
		if _, err := merge.Shelves(a, a.Cuts[0].Number); errors.Is(err, merge.ErrSpoiled) != c.spoils {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

func TestShelvesThatCannotReachEachOtherMeetByWayOfAThirdRegion(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		story.Intercept(s, func(l story.Sent[*wire.Halted]) bool {
			return l.From.Region == "osaka" && l.To.Region == "frankfurt" || l.From.Region == "frankfurt" && l.To.Region == "osaka"
		})
		b := s.StartBackup(atlas.CutNotice)
		if expect(s, b, map[object.Key]string{key: "0"}); len(b.Spoiled) > 0 {
			t.Errorf("the backup had to start again: %q", b.Spoiled)
		}
	})
}
