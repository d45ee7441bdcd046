package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// recoveryReport is a part of what a recovery tells.
type recoveryReport struct {
	Successor             int
	Done, Incomplete      bool
	Revived, Absent, Lost struct{ Keys []string }
}

func (r recoveryReport) names(key string) bool {
	return slices.Contains(slices.Concat(r.Revived.Keys, r.Absent.Keys, r.Lost.Keys), key)
}

func (c *cluster) reportOn(shelf int) (report recoveryReport) {
	c.first().Do("GET", fmt.Sprintf("/v1/shelves/%d/recovery", shelf), "").Into(&report)
	return report
}

func (c *cluster) shelfNumbered(id int) rig.Shelf {
	shelves := c.status().Shelves
	i := slices.IndexFunc(shelves, func(s rig.Shelf) bool { return s.ID == id })
	c.run.need(i >= 0, "the status lacks shelf %d", id)
	return shelves[i]
}

// holderAndVoter picks two of a shelf's three voters whose loss the atlas survives. It returns nil if there are none.
func (c *cluster) holderAndVoter(s rig.Shelf) []*rig.Proxy {
	atlas := c.status().AtlasVoters
	for _, voter := range s.Voters {
		pair := c.Named(s.Holder, voter)
		if voter != s.Holder && len(pair) == 2 && 2*len(rig.Without(c.Named(atlas...), pair...)) > len(atlas) {
			return pair
		}
	}
	return nil
}

func destroy(group ...*rig.Proxy) {
	rig.Kill(group...)
	for _, p := range group {
		p.Forget()
	}
}

// giveUpStranded waits until a shelf is stranded, and begins the recovery of all that are. It does not wait for the end.
func (c *cluster) giveUpStranded(shelf int) {
	c.run.need(c.run.until(patience, func() bool { return c.shelfNumbered(shelf).Stranded }), "shelf %d is not stranded", shelf)
	c.run.sleep(3 * time.Second)
	for _, s := range c.status().Shelves {
		if s.Stranded {
			path := fmt.Sprintf("/v1/shelves/%d/recover?accept_data_loss=true", s.ID) // an atlas with a new leader wants to be asked again
			c.run.need(c.run.until(patience, func() bool { return c.first().Do("POST", path, "").Status == 200 }), "shelf %d cannot be given up", s.ID)
		}
	}
}

// lostSuccessor is bug 300. A shelf is recovered from a voter that lacks its last writes. Half of its objects move on,
// and the successor is lost before it has reported. The control keeps the successor.
// The checker is not told of these writes, since they may be lost.
func lostSuccessor(r *Run) {
	c := r.start(size(5, 3, "--replicas", "3", "--placement", "pull"))
	shelves := c.steadyStatus().Shelves
	i := slices.IndexFunc(shelves, func(s rig.Shelf) bool { return c.holderAndVoter(s) != nil })
	r.need(i >= 0, "no shelf can be lost without the atlas")
	first, gone := shelves[i], c.holderAndVoter(shelves[i])
	var keys []string
	for n := range 8 {
		keys = append(keys, fmt.Sprintf("balance/%d@%s", n, gone[0].Region))
	}
	writeAll := func(value string) {
		load.Each(keys, len(keys), func(key string) {
			id := withID(load.NewID())
			for tries := 0; tries < 3 && gone[0].Do("PUT", objects+key, value, id).Status != 200; tries++ {
				c.Sleep(200 * time.Millisecond)
			}
		})
		for _, key := range keys {
			r.need(strings.Contains(gone[0].Do("GET", objects+key, "").Body, `"value":`+value), "%s could not be set to %s", key, value)
		}
	}
	writeAll("100")
	r.sleep(time.Second)
	mend := c.Sever(rig.Without(c.Named(first.Voters...), gone...)...)
	writeAll("200")
	destroy(gone...)
	mend()

	c.giveUpStranded(first.ID)
	for _, key := range keys {
		r.need(r.until(recovery, func() bool { return strings.Contains(c.first().Do("GET", objects+key, "").Body, `"value":100`) }), "%s was not revived without its last write", key)
	}
	successor := c.shelfNumbered(c.reportOn(first.ID).Successor)
	gone = c.holderAndVoter(successor)
	r.need(gone != nil, "the successor cannot be lost without the atlas")
	shelves = c.status().Shelves
	i = slices.IndexFunc(shelves, func(s rig.Shelf) bool {
		return s.Holder != "" && s.Holder == s.Home && len(rig.Without(c.awakeVoters(s), gone...)) == 3
	})
	r.need(i >= 0, "no shelf is apart from the successor")
	refuge := c.Named(shelves[i].Holder)[0]
	for _, key := range keys[:4] {
		r.need(r.until(failover, func() bool { // a write pulls its object, though its condition fails
			refuge.Do("PUT", objects+key, "0", "If-None-Match: *", withID(load.IDAt(time.Now().Add(58*time.Second))))
			return c.holder(key) == refuge
		}), "%s did not move to %s", key, refuge)
	}
	if !r.Control {
		r.need(!c.reportOn(first.ID).Done, "the recovery ended too soon")
		destroy(gone...)
		c.giveUpStranded(successor.ID)
	}

	code, said := c.Command(c.first(), "recover", fmt.Sprint(first.ID), "--accept-data-loss", "--json")
	r.need(r.Check("OPS-7", code == 0, "fletch recover exits with %d: %.300s", code, said), "the shelf was not recovered")
	var report recoveryReport
	r.must(json.NewDecoder(strings.NewReader(said)).Decode(&report))
	r.Check("OPS-7", report.Incomplete != r.Control, "the report says incomplete: %t", report.Incomplete)
	for _, key := range keys {
		r.expect("OPS-7", key+" after its recovery", c.first().Do("GET", objects+key, ""), 200, `"value":100`)
		for _, promise := range []string{"OPS-7", "BRIEF-4"} {
			r.Check(promise, report.names(key), "%s has lost a confirmed write, and is in no list of the report", key)
		}
	}
}
