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
	AwaitsApproval        bool `json:"awaits_approval"`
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

// giveUpStranded has the recovery of all stranded shelves planned, but for a hidden successor. It does not wait for the plan.
func (c *cluster) giveUpStranded(except int) {
	for _, s := range c.status().Shelves {
		if s.Stranded && s.ID != except {
			path := fmt.Sprintf("/v1/shelves/%d/recover?accept_data_loss=true&review=true", s.ID) // an atlas with a new leader wants to be asked again
			c.run.need(c.run.until(patience, func() bool { return c.first().Do("POST", path, "").Status == 200 }), "shelf %d cannot be given up", s.ID)
		}
	}
}

// planFor waits until a recovery that is held for review has a plan, other than an earlier one.
func (c *cluster) planFor(shelf, earlier int) (plan recoveryReport) {
	c.run.need(c.run.until(recovery, func() bool {
		plan = c.reportOn(shelf)
		return plan.AwaitsApproval && plan.Successor != earlier
	}), "the recovery of shelf %d has no new plan: %+v", shelf, plan)
	return plan
}

// lostSuccessor is bug 300. A shelf is recovered from a voter that lacks its last writes. The successor has all the
// objects, and clients try to take them away. It is then lost before the recovery has ended. The control keeps the successor.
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

	r.need(r.until(patience, func() bool { return c.shelfNumbered(first.ID).Stranded }), "shelf %d is not stranded", first.ID)
	r.sleep(3 * time.Second)
	c.giveUpStranded(0)
	plan := c.planFor(first.ID, 0)
	load.Each(keys, len(keys), func(key string) {
		reply := c.first().Do("PUT", objects+key, "0", "If-None-Match: *", "Fletch-Timeout: 2s") // a write would pull its object
		r.Check("OPS-7", reply.Status >= 500, "before its recovery is published, %s is answered with %v", key, reply)
	})
	if !r.Control {
		gone = c.holderAndVoter(c.shelfNumbered(plan.Successor))
		r.need(gone != nil, "the successor cannot be lost without the atlas")
		destroy(gone...)
		r.sleep(10 * time.Second)
		c.giveUpStranded(plan.Successor)
		code, said := c.Command(c.first(), "recover", fmt.Sprint(first.ID), "--approve", fmt.Sprint(plan.Successor))
		r.Check("OPS-7", code != 0, "the plan of a successor that is gone was published: %.300s", said)
		plan = c.planFor(first.ID, plan.Successor)
	}

	code, said := c.Command(c.first(), "recover", fmt.Sprint(first.ID), "--approve", fmt.Sprint(plan.Successor), "--json")
	r.need(r.Check("OPS-7", code == 0, "fletch recover exits with %d: %.300s", code, said), "the shelf was not recovered")
	var report recoveryReport
	r.must(json.NewDecoder(strings.NewReader(said)).Decode(&report))
	r.Check("OPS-7", report.Done && !report.Incomplete, "the report is %+v", report)
	for _, key := range keys {
		r.expect("OPS-7", key+" after its recovery", c.first().Do("GET", objects+key, ""), 200, `"value":100`)
		for _, promise := range []string{"OPS-7", "BRIEF-4"} {
			r.Check(promise, report.names(key), "%s has lost a confirmed write, and is in no list of the report", key)
		}
	}
}
