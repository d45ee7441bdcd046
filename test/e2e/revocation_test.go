//go:build slow

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// twoRegionsWithoutTheAtlas returns the proxies of those, and all others with their names.
func twoRegionsWithoutTheAtlas(t *testing.T, c *cluster) (few, most []*dev.Process, names []string) {
	status, err := c.Awake()[0].Status(within(t))
	check(t, err)
	var away []string // two regions with at most two of the atlas's voters, and without its leader
	for _, region := range status.Regions {
		inside := func(name string) bool { return c.Process(name).Region == region.Name }
		voters := len(status.AtlasVoters) - len(slices.DeleteFunc(slices.Clone(status.AtlasVoters), inside))
		if len(away) < 2 && voters <= 1 && !inside(status.AtlasLeader) {
			away = append(away, region.Name)
		}
	}
	for _, p := range c.Processes() {
		if slices.Contains(away, p.Region) {
			few = append(few, p)
		} else {
			most, names = append(most, p), append(names, p.Name)
		}
	}
	return few, most, names
}

// revokeDuringACut demands that the revocation is in force. Shelves that the cut has stranded keep it from being confirmed.
func revokeDuringACut(t *testing.T, admin *client.Client, name string) {
	t.Helper()
	err := admin.RevokeToken(within(t), name)
	if e, failed := errors.AsType[*client.Error](err); !failed || len(e.UnreachedShelves) == 0 {
		check(t, err)
	}
}

// Two regions of five are cut off from the others for some seconds. Meanwhile an admin's token is revoked,
// and its thief then shows it to a proxy that has not heard of that.
func TestARevokedAdminTokenRecoversNoAtlasThroughProxiesThatWereCutOff(t *testing.T) {
	c := startSmall(t, 5, 2)
	few, most, names := twoRegionsWithoutTheAtlas(t, c)
	admin, key := c.at(names...), "kept@"+most[0].Region
	stolen, err := admin.CreateToken(within(t), client.TokenSpec{Name: "stolen", Scopes: []string{"admin"}})
	check(t, err)
	_, err = admin.Put(within(t), key, 1)
	check(t, err)

	check(t, c.Isolate(within(t), few...))
	revokeDuringACut(t, admin, "stolen")
	if a := send(t, stolen.Secret, "GET", most[0].URL+"/v1/caller", ""); a.status != http.StatusUnauthorized {
		t.Fatalf("the token has not been revoked: %+v", a)
	}
	time.Sleep(2 * time.Second)
	theft := send(t, stolen.Secret, "POST", few[0].URL+"/v1/atlas/recover?assume_stopped="+strings.Join(names, ","), "", "Fletch-Timeout", "20s")
	if theft.status == http.StatusOK {
		t.Errorf("the revoked token has changed the atlas: %s", theft.body)
	}
	check(t, c.Heal(within(t), few...))

	for _, p := range []*dev.Process{few[0], most[0]} {
		eventually(t, func() error {
			if gone := deadProxies(c); len(gone) > 0 {
				t.Fatalf("once the cut had ended, these proxies took themselves for removed and exited: %v", gone)
			}
			if a := send(t, stolen.Secret, "GET", p.URL+"/v1/tokens", ""); a.status != http.StatusUnauthorized {
				err := fmt.Errorf("after the cut has ended, the revoked token gets %d at %s", a.status, p.Name)
				if a.status == http.StatusOK {
					t.Fatal(err)
				}
				return err
			}
			if a := send(t, c.Token, "GET", p.URL+"/v1/objects/"+key, ""); a.status != http.StatusOK {
				return fmt.Errorf("%s answers a read of %s with %d: %s", p.Name, key, a.status, a.Detail)
			}
			return nil
		})
	}
	c.settle()
	if gone := deadProxies(c); len(gone) > 0 {
		t.Errorf("once the cluster had settled, these proxies had exited: %v", gone)
	}
}

// Three voters of the atlas, its leader among them, are cut off. They are asked to revoke a token, and then die.
func TestARevocationThatWasAcknowledgedOutlivesARecoveryOfTheAtlas(t *testing.T) {
	revokeAndRecover(t, true)
}

// The control for the test above.
func TestARevocationThatAllHeardOutlivesARecoveryOfTheAtlas(t *testing.T) {
	revokeAndRecover(t, false)
}

func revokeAndRecover(t *testing.T, cut bool) {
	c := startSmall(t, 5, 2)
	status, err := c.Awake()[0].Status(within(t))
	check(t, err)
	others := slices.DeleteFunc(slices.Clone(status.AtlasVoters), func(name string) bool { return name == status.AtlasLeader })
	names := []string{status.AtlasLeader, others[0], others[1]}
	island := []*dev.Process{c.Process(names[0]), c.Process(names[1]), c.Process(names[2])}
	leaked, err := c.at(names[0]).CreateToken(within(t), client.TokenSpec{Name: "leaked", Scopes: []string{"admin"}})
	check(t, err)
	if cut {
		check(t, c.Isolate(within(t), island...))
		time.Sleep(5 * time.Second)
	}
	revocation := send(t, c.Token, "DELETE", island[0].URL+"/v1/tokens/leaked", "")
	if revocation.status != http.StatusOK && cut {
		t.Logf("it was not acknowledged, which is right too: %d %s", revocation.status, revocation.Detail)
		return
	} else if revocation.status != http.StatusOK {
		t.Fatalf("%+v", revocation)
	}
	for _, p := range island {
		p.Kill()
	}
	survivor := c.Process(others[2])
	eventually(t, func() error { // it refuses until it has missed the atlas's leader for some seconds
		if a := send(t, c.Token, "POST", survivor.URL+"/v1/atlas/recover?assume_stopped="+strings.Join(names, ","), "", "Fletch-Timeout", "20s"); a.status != http.StatusOK {
			return fmt.Errorf("%+v", a)
		}
		return nil
	})
	if a := send(t, leaked.Secret, "GET", survivor.URL+"/v1/tokens", ""); a.status != http.StatusUnauthorized {
		t.Errorf("the token gets %d, though its revocation was acknowledged", a.status)
	}
}

// Two regions of five are cut off while an admin's token is revoked.
func TestARevokedAdminTokenConfirmsNoDiskThroughProxiesThatWereCutOff(t *testing.T) {
	c := startSmall(t, 5, 2)
	check(t, c.WriteManifest())
	few, _, names := twoRegionsWithoutTheAtlas(t, c)
	stolen, err := c.at(names...).CreateToken(within(t), client.TokenSpec{Name: "stolen", Scopes: []string{"admin"}})
	check(t, err)
	url := few[0].URL + "/v1/proxies/" + few[0].Name + "/confirm-disk"
	if a := send(t, stolen.Secret, "POST", url, ""); a.status != http.StatusOK {
		t.Fatalf("while the token is valid: %+v", a)
	}
	check(t, c.Isolate(within(t), few...))
	revokeDuringACut(t, c.at(names...), "stolen")
	if a := send(t, stolen.Secret, "POST", url, ""); a.status == http.StatusOK {
		t.Errorf("the revoked token has confirmed a disk: %s", a.body)
	}
	for name, works := range map[string]bool{few[0].Name: true, few[1].Name: true, "nobody": false} {
		if output, err := exec.CommandContext(within(t), binary, "confirm-disk", name, "--data", few[0].Data).CombinedOutput(); (err == nil) != works {
			t.Errorf("for %s in the folder of %s: %v: %s", name, few[0].Name, err, output)
		}
	}
}
