package scenario

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// change is one of a feed, or an object of its snapshot.
type change struct {
	Key                  string
	Version, Previous    int64
	Value                *record.Value
	Operation, Procedure string
	Parts                int
}

// after is how a client sees the object once the change is made.
func (c change) after() record.State {
	if c.Value == nil {
		return record.State{}
	}
	return record.State{Version: c.Version, Value: c.Value}
}

// consumer reads the feed "all", each page from another proxy.
type consumer struct {
	snapshot, changes []change
	gaps              []any
	ending            atomic.Bool // it stops once it has caught up
	ended             atomic.Bool
}

func (c *cluster) consume(from string) *consumer {
	k := &consumer{}
	go func() {
		for read := map[string]any{"from": from}; !k.ended.Load() && c.Sleep(100*time.Millisecond); {
			var page struct {
				Cursor   string
				Snapshot bool
				CaughtUp bool `json:"caught_up"`
				Gaps     []any
				Changes  []change
			}
			ending := k.ending.Load()
			read["from_leaders"] = ending
			reply := rig.Any(c.Members()).Send(rig.Request{Method: "POST", Path: "/v1/feeds/all/read", Body: load.JSON(read), Patience: 6 * time.Second})
			if reply.Code() == "snapshot_expired" {
				k.snapshot, read = nil, map[string]any{"from": from}
			}
			if reply.Status != 200 || !reply.Into(&page) {
				continue
			}
			if page.Snapshot {
				k.snapshot = append(k.snapshot, page.Changes...)
			} else {
				k.changes = append(k.changes, page.Changes...)
			}
			k.gaps, read = append(k.gaps, page.Gaps...), map[string]any{"cursor": page.Cursor}
			k.ended.Store(ending && page.CaughtUp)
		}
	}()
	return k
}

// replay checks that each key's changes follow one another, and returns the objects that they leave.
func (k *consumer) replay(r *Run, promise string) map[string]record.State {
	copied := map[string]record.State{}
	for _, o := range k.snapshot {
		r.Check(promise, copied[o.Key].Version == 0, "the snapshot has %s twice", o.Key)
		copied[o.Key] = o.after()
	}
	for _, c := range slices.SortedFunc(slices.Values(k.changes), func(a, b change) int { return cmp.Compare(a.Version, b.Version) }) {
		r.Check(promise, c.Previous == copied[c.Key].Version, "version %d of %s replaces %d, but the consumer had %d", c.Version, c.Key, c.Previous, copied[c.Key].Version)
		copied[c.Key] = c.after()
	}
	return copied
}

func (k *consumer) byOperation() map[string][]change {
	parts := map[string][]change{}
	for _, c := range k.changes {
		parts[c.Operation] = append(parts[c.Operation], c)
	}
	return parts
}

// feedAmidFaults has one consumer read all of a load's changes, and another start from a snapshot, while proxies, disks and a region fail.
func feedAmidFaults(r *Run) {
	c := r.start(size(5, 2))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	l := c.startLoad(150)
	whole := c.consume("oldest")
	r.sleep(3 * time.Second)
	askedAt := c.Record.Now()
	late := c.consume("snapshot")
	names := []string{"kill", "cut a region", "kill all", "old disk", "lose a region with its disks", "leave, and join"}
	for _, f := range shuffled(slices.Concat(faultsOfProcesses, faultsOfDisks)) {
		if slices.Contains(names, f.name) {
			r.sleep(2 * time.Second)
			target := c.holder(l.Hot)
			ended := c.Record.Begin(f.name, target.Name)
			f.play(c, target)
			ended()
			c.becomesWhole(f.name)
			r.Logf("%s (%s)", f.name, target)
		}
	}
	c.mustFinish()
	r.sleep(time.Second) // a holder may hear of a commit after the client
	for promise, k := range map[string]*consumer{"FEED-1": whole, "FEED-2": late} {
		k.ending.Store(true)
		r.need(r.Check("FEED-2", r.until(recovery, k.ended.Load), "a consumer does not catch up"), "a consumer did not end")
		r.need(r.Check("FEED-2", len(k.gaps) == 0, "a consumer got the gaps %v", k.gaps), "the feed has gaps")
		c.checkCopy(promise, k.replay(r, promise))
	}
	c.checkOperations(whole.byOperation(), late.byOperation(), askedAt)
	r.Logf("%d changes, and %d after a snapshot of %d objects", len(whole.changes), len(late.changes), len(late.snapshot))
}

func (c *cluster) checkCopy(promise string, copied map[string]record.State) {
	keys := slices.AppendSeq(slices.Clone(c.load.Keys()), maps.Keys(copied))
	load.Each(keys, 128, func(key string) {
		var got record.State
		reply := c.Insist(load.Get(key), recovery)
		same := reply.Final() && reply.Into(&got) && load.JSON(got) == load.JSON(copied[key])
		c.run.Tally.Check(promise, same, "a consumer has %s as %s, and the cluster answers %v", key, load.JSON(copied[key]), reply)
	})
}

// checkOperations holds all changes, and those after a snapshot, against what the clients were told.
func (c *cluster) checkOperations(all, afterSnapshot map[string][]change, askedAt time.Duration) {
	r := c.run
	for id, parts := range all {
		r.Check("FEED-1", len(parts) == parts[0].Parts, "operation %s has %d changes, and says %d", id, len(parts), parts[0].Parts)
		r.Check("FEED-2", len(afterSnapshot[id])%len(parts) == 0, "the snapshot has a part of operation %s", id)
	}
	for _, op := range c.Record.Ops {
		parts := all[op.ID]
		delete(all, op.ID)
		told := func(outcome record.Outcome) int {
			return slices.IndexFunc(op.Attempts, func(a record.Attempt) bool { return a.Outcome() == outcome })
		}
		success := told(record.Succeeded)
		if success < 0 {
			r.Check("FEED-1", len(parts) == 0 || told(record.Unknown) >= 0 && told(record.Rejected) < 0, "the feed has %s, which did not commit", op.ID)
			continue
		}
		for _, key := range op.Write {
			wrote := func(c change) bool { return c.Key == key && (c.Value == nil || c.Value.By == op.ID) }
			r.Check("FEED-1", slices.ContainsFunc(parts, wrote), "the feed lacks what %s wrote to %s", op.ID, key)
		}
		r.Check("FEED-2", op.Attempts[success].Got > askedAt || afterSnapshot[op.ID] == nil, "the snapshot lacks %s, which had ended before it began", op.ID)
	}
	for id, parts := range all {
		r.Check("FEED-1", parts[0].Procedure == "pc.fire", "the feed has %s, which nobody sent", id)
	}
}
