package scenario

import (
	"fmt"
	"os"
	"slices"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// doomedShelf has three voters, of which two can be lost without the atlas.
// The checker is not told of its writes, since it knows nothing of the versions that a recovery gives.
type doomedShelf struct {
	*cluster
	rig.Shelf
	majority         []*rig.Proxy // with the holder first
	changed, deleted string
}

func (c *cluster) doomShelf() *doomedShelf {
	shelves := c.steadyStatus().Shelves
	i := slices.IndexFunc(shelves, func(s rig.Shelf) bool { return c.holderAndVoter(s) != nil })
	c.run.need(i >= 0, "no shelf can be lost without the atlas")
	d := &doomedShelf{cluster: c, Shelf: shelves[i], majority: c.holderAndVoter(shelves[i])}
	d.changed, d.deleted = "changed@"+d.majority[0].Region, "deleted@"+d.majority[0].Region
	for _, key := range []string{d.changed, d.deleted} {
		d.confirm("PUT", key, "100")
		c.run.need(c.holder(key) == d.majority[0], "%s is not on shelf %d", key, d.ID)
	}
	c.run.sleep(time.Second)
	return d
}

func (d *doomedShelf) confirm(method, key, value string) {
	id := withID(load.NewID())
	d.run.need(d.run.until(patience, func() bool { return d.majority[0].Do(method, objects+key, value, id).Status == 200 }), "%s %s fails", method, key)
}

func (d *doomedShelf) writeLast() {
	d.confirm("PUT", d.changed, "200")
	d.confirm("DELETE", d.deleted, "")
}

// awaitOutage returns all the shelves that are stranded with this one.
func (d *doomedShelf) awaitOutage() (stranded []string) {
	d.run.need(d.run.until(patience, func() bool { return d.shelfNumbered(d.ID).Stranded }), "shelf %d is not stranded", d.ID)
	d.run.sleep(3 * time.Second)
	for _, s := range d.status().Shelves {
		if s.Stranded {
			stranded = append(stranded, fmt.Sprint(s.ID))
		}
	}
	return stranded
}

func (d *doomedShelf) operate(args ...string) {
	code, said := d.Command(d.Awake()[0], args...)
	d.run.need(d.run.Check("OPS-7", code == 0, "fletch %v exits with %d: %.300s", args, code, said), "the shelf was not recovered")
}

func (d *doomedShelf) expectLastWrites() {
	d.run.expect("OPS-7", "a confirmed write that a survivor has", d.Awake()[0].Do("GET", objects+d.changed, ""), 200, `"value":200`)
	d.run.expect("OPS-7", "a confirmed delete that a survivor has", d.Awake()[0].Do("GET", objects+d.deleted, ""), 404, "absent")
	d.operate("put", d.changed, "300")
}

// newerDisk gives a shelf up while its holder runs on an old copy. The plan lacks the last writes, so the operator finds the newer disk.
func newerDisk(r *Run) {
	d := r.start(size(5, 2, "--replicas", "3", "--placement", "pull")).doomShelf()
	holder := d.majority[0]
	r.must(holder.CopyDisk())
	d.mustSettle()
	mend := d.Sever(rig.Without(d.Named(d.Voters...), d.majority...)...)
	d.writeLast()
	rig.Kill(d.majority...)
	d.majority[1].Forget()
	mend()
	newer := r.scratch("newer")
	r.must(os.Rename(holder.Data, newer))
	r.must(holder.RollBack())
	d.startAll(holder)

	d.awaitOutage()
	d.giveUpStranded(0)
	plan := d.planFor(d.ID, 0)
	r.need(slices.Contains(plan.Revived.Keys, d.deleted), "the first plan has the last writes")
	holder.Terminate()
	r.must(os.RemoveAll(holder.Data))
	r.must(os.Rename(newer, holder.Data))
	d.startAll(holder)
	replaced := r.until(patience, func() bool { return d.reportOn(d.ID).Successor > plan.Successor })
	r.need(r.Check("OPS-7", replaced, "plan %d stands, though %s has a better log", plan.Successor, holder), "there is no second plan")
	d.operate("recover", fmt.Sprint(d.ID), "--approve", fmt.Sprint(d.planFor(d.ID, plan.Successor).Successor))
	d.expectLastWrites()
}

// lossInAnUpgrade upgrades a cluster whose earlier release has begun a recovery.
func lossInAnUpgrade(r *Run) {
	o := size(5, 2, "--replicas", "3", "--placement", "pull")
	o.Fletch = r.Earlier
	d := r.start(o).doomShelf()
	d.writeLast()
	r.sleep(time.Second)
	destroy(d.majority...)
	recoverAll := append([]string{"recover", "--accept-data-loss"}, d.awaitOutage()...)
	d.CommandFor(3*time.Second, d.first(), recoverAll...)

	d.Fletch = r.Fletch
	survivor := d.Named(d.Voters...) // goes first, so that the earlier release cannot end its recovery
	for _, p := range append(survivor, rig.Without(d.Members(), survivor...)...) {
		objection, _ := d.Command(p, "safe-to-stop")
		p.Terminate()
		p.Program = r.Fletch
		d.startAll(p)
		r.sleep(3 * time.Second)
		if objection != 0 {
			d.Command(p, "confirm-disk", p.Name)
		}
		r.sleep(4 * time.Second)
	}
	for _, p := range d.majority {
		d.operate("remove", "--force", p.Name)
	}
	d.operate("raise-version", fmt.Sprint(d.newestVersion()))
	d.operate(recoverAll...)
	d.expectLastWrites()
}
