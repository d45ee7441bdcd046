//go:build slow

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

// Two proxies hear only each other while an admin deploys, revokes a token and makes one. An island in one region is the control.
func TestAnIslandOfTwoRegionsActsOnNoOldAtlas(t *testing.T) {
	for _, fellow := range []string{"osaka-1", "seoul-2"} {
		t.Run(fellow, func(t *testing.T) {
			c := start(t, dev.Options{Regions: 3, Proxies: 2, Dir: t.TempDir(), FirstPort: firstTestPort()})
			admin, away := c.at("tokyo-1"), c.Process("osaka-2")
			deploy := func(says string) {
				_, err := admin.Deploy(within(t), "m", "def say(objects, args):\n    return "+says+"\n")
				check(t, err)
			}
			deploy("1")
			deploy("2")
			leaked, err := admin.CreateToken(within(t), client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
			check(t, err)
			check(t, c.Isolate(within(t), away, c.Process(fellow)))
			deploy("3")
			check(t, admin.RevokeToken(within(t), "leaked"))
			good, err := admin.CreateToken(within(t), client.TokenSpec{Name: "good", Scopes: []string{"read"}})
			check(t, err)

			if got := send(t, good.Secret, "GET", away.URL+"/v1/objects/prices@tokyo", ""); got.status == http.StatusUnauthorized {
				t.Errorf("a good token gets 401: %s", got.Detail)
			}
			c.terminal("tokyo-1", c.Token).types("procedures rollback m --timeout 20s --url "+away.URL+","+c.Process("tokyo-1").URL, 0, "with the source of version 2")

			var thieves sync.WaitGroup
			var written atomic.Int32
			end := time.Now().Add(3 * time.Second)
			for range 4 {
				thieves.Go(func() {
					for ; time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
						if send(t, leaked.Secret, "PUT", away.URL+"/v1/objects/prices@tokyo", "1").status == http.StatusOK {
							written.Add(1)
						}
					}
				})
			}
			time.Sleep(500 * time.Millisecond)
			check(t, c.Heal(within(t), away, c.Process(fellow)))
			if thieves.Wait(); written.Load() > 0 {
				t.Errorf("%d writes succeeded that were sent after their token's revocation was answered", written.Load())
			}
		})
	}
}

// behindMostProxies cuts three regions of seven, with the atlas's quorum, from the other four. The three then carry out
// a third deploy and make a token. They may say that the outcome is unknown, but the four must honour what they confirm.
// From cluster version 2 they may refuse the deploy instead. It returns a proxy of the four, and a way to end the cut.
func behindMostProxies(t *testing.T, version format.Version) (c *cluster, behind *dev.Process, refused bool, heal func() error) {
	c = start(t, dev.Options{Regions: 7, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), ClusterVersion: version})
	status, err := c.Awake()[0].Status(within(t))
	check(t, err)
	voters := slices.DeleteFunc(slices.Clone(status.AtlasVoters), func(name string) bool { return name == status.AtlasLeader })
	few := []*dev.Process{c.Process(status.AtlasLeader), c.Process(voters[0]), c.Process(voters[1])}
	admin := c.at(status.AtlasLeader)
	for n := 1; n <= 2; n++ {
		_, err := admin.Deploy(within(t), "m", sourceSaying(n))
		check(t, err)
	}
	check(t, c.Isolate(within(t), few...))
	behind = c.Process(voters[2])
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	if _, err := admin.Deploy(briefly(), "m", sourceSaying(3)); err == nil {
		if shown, err := c.at(behind.Name).Module(briefly(), "m", 0); err == nil && shown.Version != 3 {
			t.Errorf("after the third deploy was answered, the module is shown at version %d", shown.Version)
		}
	} else if refused = version > 1 && client.OutcomeOf(err) == client.Refused; !refused && client.OutcomeOf(err) != client.Unknown {
		t.Fatal(err)
	}
	if made, err := admin.CreateToken(briefly(), client.TokenSpec{Name: "new", Scopes: []string{"read"}}); err == nil {
		if got := send(t, made.Secret, "GET", behind.URL+"/v1/caller", ""); got.status == http.StatusUnauthorized {
			t.Errorf("a good token gets 401: %s", got.Detail)
		}
	} else if outcome := client.OutcomeOf(err); outcome != client.Unknown && (version == 1 || outcome != client.Refused) { // by now they know that they are few
		t.Fatal(err)
	}
	return c, behind, refused, func() error { return c.Heal(within(t), few...) }
}

func TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack(t *testing.T) {
	for version := format.Oldest; version <= format.Newest; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { rollBackBehindMostProxies(t, version) })
	}
}

func rollBackBehindMostProxies(t *testing.T, version format.Version) {
	c, behind, refused, heal := behindMostProxies(t, version)
	rollback := exec.CommandContext(within(t), binary, "procedures", "rollback", "m", "--timeout", "30s")
	rollback.Env = append(os.Environ(), c.terminal(behind.Name, c.Token).env...)
	healed := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() { healed <- heal() })
	said, err := rollback.CombinedOutput()
	check(t, <-healed)
	want := "with the source of version 2"
	if refused { // so there must be no third deploy
		want = "with the source of version 1"
	} else if err != nil {
		want = "is at version 3, not 2"
	}
	if !strings.Contains(string(said), want) {
		t.Errorf("the rollback of deploy 3 said %q: %v", said, err)
	}
}
