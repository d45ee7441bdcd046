package transport

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestEachVacatedAddressIsVisitedByAFewMembersThatAreUp(t *testing.T) {
	a := new(atlas.Atlas)
	for i := range 20 {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Addr: fmt.Sprint("host-", i), State: atlas.Up})
	}
	for i, addr := range []string{"vacated", "twice", "twice", "host-19"} {
		a.Proxies[i].State, a.Proxies[i].Addr = atlas.Removed, addr
	}
	a.Proxies[4].State = atlas.Down
	visits := map[string]int{}
	for _, member := range a.Proxies[5:] {
		for _, p := range remindedBy(a, member.ID) {
			visits[p.Addr]++
		}
	}
	if !maps.Equal(visits, map[string]int{"vacated": reminders, "twice": reminders}) {
		t.Errorf("the visits are %v", visits)
	}
}

type meetings struct{ met atomic.Bool }

func (m *meetings) Meet(string, []byte)   { m.met.Store(true) }
func (*meetings) OfferAtlas(*atlas.Atlas) {}

// descendant is the last of some proxies that join, each through the one before. The others have no address.
func (c *cluster) descendant(of *node, joins int) *node {
	sponsor := of.key
	sign := func(key *pki.Key) *atlas.Sponsorship {
		return must(must(pki.NewIdentity(sponsor, c.atlas)).Sponsor(key.Public()))
	}
	for i := range joins - 1 {
		key := must(pki.NewKey())
		who := &atlas.JoinRequest{Name: fmt.Sprint("between-", i), Region: "a", PublicKey: key.Public(), Sponsor: sign(key)}
		c.edit(func(a *atlas.Atlas) {
			must(0, a.Do(atlas.Command{Join: who}))
			a.Proxies[len(a.Proxies)-1].State = atlas.Removed
		})
		sponsor = key
	}
	last := c.enlist("a", loopback.ForTest(c.t))
	last.id = object.ProxyID(len(c.atlas.Proxies))
	c.edit(func(a *atlas.Atlas) { a.Proxy(last.id).Sponsor = sign(last.key) })
	return last
}

// The longer lineage is more than a stranger may send.
func TestACopyMeetsAMemberFromManySponsorsLater(t *testing.T) {
	for _, joins := range []int{9, 150} {
		for _, way := range []string{"dialed as a member", "visited as removed", "at its seed"} {
			t.Run(fmt.Sprint(joins, " ", way), func(t *testing.T) {
				t.Parallel()
				c := planCluster(t, "a")
				c.edit(func(a *atlas.Atlas) { a.Version = atlas.FirstReplicated })
				old, copied, heard := c.node(1), c.atlas, new(meetings)
				old.meets = heard
				member := c.descendant(old, joins)
				c.edit(func(a *atlas.Atlas) {
					a.Proxy(member.id).State = atlas.Up
					if way != "dialed as a member" {
						a.Proxy(old.id).State = atlas.Removed
					}
					if way == "at its seed" {
						a.Proxy(old.id).Addr, old.seeds = "", []string{member.addr}
					}
				})
				c.start(member, c.atlas)
				c.start(old, copied)
				eventually(t, "the copy believes the member", heard.met.Load)
			})
		}
	}
}
