//go:build slow

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

const soldSeat = "seat@osaka"

// withOwnAndOldDisks plays a story with the proxies' own disks, as a control, and with copies.
func withOwnAndOldDisks(t *testing.T, regions, proxies int, play func(c *cluster, stop func(...*dev.Process))) {
	for name, old := range map[string]bool{"own disks": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := atlas.DefaultSettings()
			settings.Placement = atlas.Pull
			c := start(t, dev.Options{Dir: t.TempDir(), Regions: regions, Proxies: proxies, Settings: settings})
			_, err := c.at("osaka-1").Put(within(t), soldSeat, "free")
			check(t, err)
			time.Sleep(3 * time.Second)
			play(c, func(processes ...*dev.Process) {
				for _, p := range processes {
					p.Kill()
				}
				for _, p := range processes {
					if old {
						check(t, p.RollBack())
					}
				}
			})
		})
	}
}

func (c *cluster) doToEach(do func(*dev.Process) error, processes ...*dev.Process) {
	c.t.Helper()
	for _, p := range processes {
		check(c.t, do(p))
	}
}

func (c *cluster) processesIn(region string) []*dev.Process {
	return slices.DeleteFunc(slices.Clone(c.Processes()), func(p *dev.Process) bool { return p.Region != region })
}

// firstShelfsVoters lists the voters of osaka-1's shelf, nearest first.
func (c *cluster) firstShelfsVoters() (voters []*dev.Process) {
	status, err := c.at("osaka-1").Status(within(c.t))
	check(c.t, err)
	for _, name := range status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Home == "osaka-1" })].Voters {
		voters = append(voters, c.Process(name))
	}
	return voters
}

// expectNeverFree reads for some time. A refusal is right, and so is "sold".
func (c *cluster) expectNeverFree(at string, d time.Duration) {
	c.t.Helper()
	reader := c.at(at)
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		got, err := reader.Get(ctx, soldSeat)
		cancel()
		if err == nil && string(got.Value) != `"sold"` {
			c.t.Fatalf("%s reads %s as %s, though \"sold\" was acknowledged", at, soldSeat, got.Value)
		}
	}
}

// Two voters miss a write. The region that has two of its three copies returns, and the proxy with the third is paused.
func TestARealRegionThatReturnsDoesNotOutvoteAPausedVoter(t *testing.T) {
	t.Parallel()
	withOwnAndOldDisks(t, 3, 2, func(c *cluster, stop func(...*dev.Process)) {
		voters := c.firstShelfsVoters()
		osaka, paused, behind := voters[:2], voters[2], voters[3:]
		c.doToEach((*dev.Process).CopyData, osaka...)
		check(c.t, c.Isolate(within(c.t), behind...))
		_, err := c.at("osaka-1").Put(within(c.t), soldSeat, "sold")
		check(c.t, err)
		paused.Pause()
		stop(osaka...)
		check(c.t, c.Heal(within(c.t), behind...))
		c.doToEach((*dev.Process).Start, osaka...)
		c.expectNeverFree(behind[1].Name, 15*time.Second)
		paused.Resume()
		c.settle()
		expect(c.t, c.at("osaka-1"), soldSeat, `"sold"`)
	})
}

// A region's two voters are replaced while it is down. It returns just as the shelf's three other first voters do,
// while the two that came later are paused.
func TestRealFormerVotersDoNotOutvoteThePresentOnes(t *testing.T) {
	t.Parallel()
	withOwnAndOldDisks(t, 4, 2, func(c *cluster, stop func(...*dev.Process)) {
		first := c.firstShelfsVoters()
		away, others := first[2:4], []*dev.Process{first[0], first[1], first[4]}
		c.doToEach((*dev.Process).CopyData, others...)
		for _, p := range away {
			p.Kill()
		}
		eventually(c.t, func() error {
			if voters := c.firstShelfsVoters(); slices.Contains(voters, away[0]) || slices.Contains(voters, away[1]) {
				return fmt.Errorf("%s still votes", away[0].Region)
			}
			return nil
		})
		time.Sleep(10 * time.Second)
		_, err := c.at("osaka-1").Put(within(c.t), soldSeat, "sold")
		check(c.t, err)
		time.Sleep(2 * time.Second) // all five present voters have it
		later := slices.DeleteFunc(c.firstShelfsVoters(), func(p *dev.Process) bool { return slices.Contains(first, p) })
		for _, p := range later {
			p.Pause()
		}
		stop(others...)
		c.doToEach((*dev.Process).Start, first...)
		c.expectNeverFree("osaka-1", 8*time.Second)
		for _, p := range later {
			p.Resume()
		}
		c.expectNeverFree("osaka-1", 15*time.Second) // with three old disks, other shelves may need an operator
		expect(c.t, c.at("osaka-1"), soldSeat, `"sold"`)
	})
}

// The window is a round trip or two, so the region returns several times.
func TestARealRegionThatReturnsHonoursNoRevokedToken(t *testing.T) {
	t.Parallel()
	withOwnAndOldDisks(t, 4, 3, func(c *cluster, stop func(...*dev.Process)) {
		token, err := c.at("osaka-1").CreateToken(within(c.t), client.TokenSpec{Name: "leaked", Scopes: []string{"read", "write"}})
		check(c.t, err)
		time.Sleep(3 * time.Second)
		region := c.processesIn("frankfurt")
		c.doToEach((*dev.Process).CopyData, region...)
		check(c.t, c.at("osaka-1").RevokeToken(within(c.t), "leaked"))
		time.Sleep(3 * time.Second)
		for range 4 {
			stop(region...)
			c.doToEach((*dev.Process).Start, region...)
			if ran := c.countStolenWrites(token.Secret, region); ran > 0 {
				c.t.Fatalf("%d writes with the revoked token were answered with 200", ran)
			}
			c.settle()
		}
		expect(c.t, c.at("osaka-1"), soldSeat, `"free"`)
	})
}

// countStolenWrites sends each of some proxies a write every 10 ms for two seconds, and counts those that succeed.
func (c *cluster) countStolenWrites(token string, proxies []*dev.Process) int32 {
	var attempts sync.WaitGroup
	var ran atomic.Int32
	ctx := within(c.t)
	for range 200 {
		for _, p := range proxies {
			request, err := http.NewRequestWithContext(ctx, http.MethodPut, p.URL+"/v1/objects/"+soldSeat, strings.NewReader(`"stolen"`))
			check(c.t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			attempts.Go(func() {
				if response, err := http.DefaultClient.Do(request); err == nil {
					_ = response.Body.Close()
					if response.StatusCode == http.StatusOK {
						ran.Add(1)
					}
				}
			})
		}
		time.Sleep(10 * time.Millisecond)
	}
	attempts.Wait()
	return ran.Load()
}

// Two voters miss a write, and are back early. The other three start within half a second, and two of them have old disks.
func TestFiveRealVotersOutvoteTwoOldDisksThoughTwoStartEarly(t *testing.T) {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c := start(t, dev.Options{Regions: 3, Proxies: 2, Settings: settings})
	const key = "seat@osaka"
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	status, err := c.at("osaka-1").Status(within(t))
	check(t, err)
	var voters []*dev.Process
	for _, name := range status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Home == "osaka-1" })].Voters {
		voters = append(voters, c.Process(name))
	}
	old, behind := voters[1:3], voters[3:]
	time.Sleep(3 * time.Second)
	for _, p := range old {
		check(t, p.CopyData())
	}
	for _, p := range behind {
		p.Kill()
	}
	_, err = c.at("osaka-1").Put(within(t), key, "sold")
	check(t, err)

	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range old {
		check(t, p.RollBack())
	}
	for _, p := range behind {
		check(t, p.Start())
	}
	time.Sleep(20 * time.Second)
	for _, p := range c.Processes() {
		if p != voters[0] {
			check(t, p.Start())
		}
	}
	time.Sleep(500 * time.Millisecond)
	check(t, voters[0].Start())
	c.settle()
	expect(t, c.at("osaka-1"), key, `"sold"`)
}
