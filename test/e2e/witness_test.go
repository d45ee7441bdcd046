package e2e

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// All voters of a shelf are restored the moment that a write has been confirmed. Only its origin knows of it.
func TestRealRestoredVotersStopAndSayWhy(t *testing.T) {
	t.Parallel()
	for range 5 {
		if stopped := restoreVoters(t); stopped {
			return
		}
		t.Log("the origin became a voter, so not all voters were restored")
	}
	t.Fatal("no cluster kept its voters for long enough")
}

// restoreVoters demands that the shelf stop. But on a busy machine the atlas may make the origin a voter
// while the others are copied. Only then may the shelf serve, and only the new value.
func restoreVoters(t *testing.T) (stopped bool) {
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	defer c.Stop()
	const key = "seat@osaka"
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	where, err := c.at("osaka-1").Where(within(t), key)
	check(t, err)
	status, err := c.at("osaka-1").Status(within(t))
	check(t, err)
	shelf := status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Holder == where.Holder })]
	origin := c.Processes()[slices.IndexFunc(c.Processes(), func(p *dev.Process) bool { return !slices.Contains(shelf.Voters, p.Name) })]
	eachVoter := func(do func(*dev.Process) error) {
		for _, name := range shelf.Voters {
			check(t, do(c.Process(name)))
		}
	}
	eachVoter((*dev.Process).CopyData)
	_, err = c.at(origin.Name).Put(within(t), key, "sold")
	check(t, err)
	eachVoter(func(p *dev.Process) error { p.Pause(); return nil })
	eachVoter((*dev.Process).RollBack)
	eachVoter((*dev.Process).Start)

	var originVotes bool
	eventually(t, func() error {
		value, readErr := c.glance(t, where.Holder, key)
		status, err := c.at(origin.Name).Status(within(t))
		originVotes = originVotes || err == nil && slices.ContainsFunc(status.Shelves, func(s client.ShelfStatus) bool {
			return s.ID == shelf.ID && slices.Contains(slices.Concat(s.Voters, s.Healthy), origin.Name)
		})
		if stopped = readErr != nil; !stopped {
			if !originVotes || value != `"sold"` {
				t.Fatalf("%s is read as %s", key, value)
			}
			return nil
		}
		if err == nil && !slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Cause == "old_disks" && slices.Contains(o.Groups, shelf.ID) }) {
			err = fmt.Errorf("the outages are %+v", status.Outages)
		}
		return err
	})
	return stopped
}

// outgrow has a proxy join three whose disks have been copied, and sells a seat through it.
func outgrow(t *testing.T, key string) (c *cluster, elders []*dev.Process, newcomer *dev.Process) {
	c = start(t, dev.Options{Regions: 3, Proxies: 1})
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	elders = c.Processes()
	for _, p := range elders {
		check(t, p.CopyData())
	}
	newcomer, err = c.Join("osaka")
	check(t, err)
	check(t, newcomer.WaitReady(within(t)))
	_, err = c.at(newcomer.Name).Put(within(t), key, "sold")
	check(t, err)
	return c, elders, newcomer
}

func restoreAll(t *testing.T, processes []*dev.Process) {
	for _, p := range processes {
		p.Pause()
	}
	for _, p := range processes {
		check(t, p.RollBack())
	}
	for _, p := range processes {
		check(t, p.Start())
	}
}

func (c *cluster) saysOldDisks(t *testing.T, name string) error {
	status, err := c.at(name).Status(within(t))
	if err == nil && !slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Cause == "old_disks" }) {
		err = fmt.Errorf("the outages at %s are %+v", name, status.Outages)
	}
	return err
}

func (c *cluster) glance(t *testing.T, name, key string) (value string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	got, err := c.at(name).Get(ctx, key)
	if err != nil {
		return "", err
	}
	return string(got.Value), nil
}

func TestRealRestoredProxiesHearAWitnessThatJoinedAfterTheirCopies(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c, elders, _ := outgrow(t, key)
	restoreAll(t, elders)
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		if value, _ := c.glance(t, "osaka-1", key); value == `"free"` {
			t.Fatal("the seat is free again")
		}
		time.Sleep(50 * time.Millisecond)
	}
	eventually(t, func() error { return c.saysOldDisks(t, "osaka-1") })
}

// They cannot know of it until then: see the bound in docs/guarantees.md.
func TestRealRestoredProxiesStopWhenSuchAWitnessComesLate(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c, elders, newcomer := outgrow(t, key)
	newcomer.Pause()
	restoreAll(t, elders)
	eventually(t, func() error { _, err := c.glance(t, "osaka-1", key); return err })
	newcomer.Resume()
	for _, p := range elders {
		eventually(t, func() error { return c.saysOldDisks(t, p.Name) })
		if value, err := c.glance(t, p.Name, key); err == nil {
			t.Fatalf("%s still reads %s", p.Name, value)
		}
	}
}

// No proxy that the copies know is still a member, and none of their seeds.
func TestRealProxiesThatHaveAllLeftFoundNoSecondClusterOnTheirCopies(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c, elders, _ := outgrow(t, key)
	for _, region := range []string{"tokyo", "seoul"} {
		_, err := c.Join(region)
		check(t, err)
	}
	for _, p := range elders {
		c.settle()
		check(t, p.Leave(within(t)))
		check(t, p.Wait(within(t)))
	}
	restoreAll(t, elders)
	eventually(t, func() error {
		if value, err := c.glance(t, "osaka-1", key); err == nil {
			t.Fatalf("the seat is read as %s", value)
		}
		return c.saysOldDisks(t, "osaka-1")
	})

	// With a member among its seeds, each learns that it has been removed.
	removed := regexp.MustCompile("has been removed|no longer in the cluster")
	for _, p := range elders {
		p.Kill()
		p.Argv[slices.Index(p.Argv, "--join")+1] = c.Process("seoul-2").PeerAddr()
	}
	for _, p := range elders {
		check(t, p.Start())
	}
	for _, p := range elders {
		if err := p.Wait(within(t)); p.Running() || !removed.MatchString(p.LogTail()) {
			t.Fatalf("%s has not learned of its removal: %v", p.Name, err)
		}
	}
}
