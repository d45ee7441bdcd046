package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// reviewedRecovery loses a shelf's majority under load, with writes that its other voters have missed. The operator reviews the plan,
// and approves it a while later. Clients then send their old writes again.
func reviewedRecovery(r *Run) {
	c := r.start(size(5, 3))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	keys := c.spread(4)
	_, on := c.byShelf(keys)
	status := c.steadyStatus()
	stranded, gone := c.loneMajority(status, on, func(s rig.Shelf, three []*rig.Proxy) bool {
		return len(on[s.ID]) > 2 && slices.Contains(rig.Names(three), s.Holder)
	})
	reader := c.consumer("FEED-4", "all", from("oldest"))
	stopReading, stopAdding := reader.follow(), c.keepAdding(keys)
	r.sleep(2 * time.Second)

	r.need(sameVoters(status, c.status()), "the voters changed before the loss")
	c.beyondBound = true // until the report says which keys may have lost writes
	mend := c.Part(gone, rig.Without(c.Named(stranded.Voters...), gone...))
	r.sleep(600 * time.Millisecond) // which is too short for a detour
	rig.Kill(gone...)
	mend()
	for _, p := range gone {
		p.Forget()
	}
	r.sleep(12 * time.Second)

	shelf := fmt.Sprint(stranded.ID)
	var report struct {
		Successor             int
		Revived, Absent, Lost struct{ Keys []string }
	}
	recoverWith := func(flags ...string) {
		code, said := c.Command(c.first(), append([]string{"recover", shelf, "--accept-data-loss", "--json"}, flags...)...)
		r.need(code == 0 && json.NewDecoder(strings.NewReader(said)).Decode(&report) == nil, "fletch recover %v exits with %d: %.300s", flags, code, said)
	}
	recoverWith("--review")
	noted := &record.Recovery{Planned: c.Record.Now()}
	c.timeRefusals(on[stranded.ID][0])
	r.sleep(4 * time.Second)
	noted.Approved = c.Record.Now()
	recoverWith("--approve", fmt.Sprint(report.Successor))
	noted.Keys = slices.Concat(report.Revived.Keys, report.Absent.Keys, report.Lost.Keys)
	var old []*record.Op
	c.Record.Change(func() {
		c.Record.Recovery, c.beyondBound = noted, false
		old = slices.DeleteFunc(slices.Clone(c.Record.Ops), func(op *record.Op) bool { return op.Kind != record.Call || !slices.Contains(noted.Keys, op.Write[0]) })
	})
	load.Each(old, 16, func(op *record.Op) { c.Insist(op, failover) })
	r.sleep(4 * time.Second)
	stopAdding()
	c.mustFinish()
	stopReading()
	c.noteReadings(reader.end())
	r.Logf("%d keys were recovered, and %d writes to them sent again", len(noted.Keys), len(old))
}

// timeRefusals reads a key of a shelf that has long stopped, with a timeout that the refusal should not need.
func (c *cluster) timeRefusals(key string) {
	w := record.Waits{Promise: "TIME-3", What: "the refusal of a key whose recovery awaits approval", From: c.Record.Now(), Limit: 2500 * time.Millisecond}
	load.Each(c.Members()[:3], 3, func(p *rig.Proxy) {
		took := c.Try(load.Get(key), p, 6*time.Second).Took.Round(time.Millisecond)
		c.Record.Change(func() { w.Each = append(w.Each, took) })
	})
	c.noteWaits(w)
}

// keepAdding reads and writes each key at its holder while that lives, so that it stays on its shelf.
// The IDs have the last epoch that an answer has told.
func (c *cluster) keepAdding(keys []string) (stop func()) {
	var suffix atomic.Value
	suffix.Store("")
	var stops []func()
	for _, key := range keys {
		holder := c.holder(key)
		stops = append(stops, c.meanwhile(200*time.Millisecond, func() {
			op, at := addOne(key), holder
			if !at.Awake() {
				at = rig.Any(c.Members())
			}
			op.ID += suffix.Load().(string)
			c.Try(op, at, time.Second)
			if epoch := c.Try(load.Get(key), at, time.Second).Header.Get("Fletch-Epoch"); epoch != "" && epoch != "0" {
				suffix.Store("." + epoch)
			}
		}))
	}
	return func() { load.Each(stops, len(stops), func(stop func()) { stop() }) }
}

// salvage loses two regions of four under load, and founds a new cluster on the folders of the others. Those have a voter of every shelf.
func salvage(r *Run) {
	c := r.start(size(4, 2))
	c.startLoad(150)
	r.sleep(8 * time.Second)
	regions := shuffled(rig.Regions[:4])
	rig.Kill(append(c.In(regions[0]), c.In(regions[1])...)...)
	r.sleep(2 * time.Second)
	left, backup := c.Awake(), r.scratch("salvaged")
	rig.Kill(left...)
	args := []string{"salvage", backup}
	for _, p := range left {
		args = append(args, p.Data)
	}
	salvaged := exit(c.Command(nil, args...))
	c.demand("OPS-19", "fletch salvage", salvaged, 0)
	c.close()

	next := r.startEmpty(size(3, 1))
	next.demand("OPS-19", "the restore of a salvage", exit(next.Command(next.first(), "restore", backup)), 0)
	c.Record.Salvage = &record.Salvage{Got: c.Record.Now(), Output: salvaged.Body, Objects: listed[record.State](next, "")}
	ran := slices.DeleteFunc(slices.Clone(c.Record.Ops), func(op *record.Op) bool { return op.ID == "" || op.Attempts[0].Status != 200 })
	for _, op := range ran[max(0, len(ran)-50):] {
		next.demand("OPS-19", "a write of the old cluster", next.first().Ask(load.Request(op)).Answer, 410)
	}
}
