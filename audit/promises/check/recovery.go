package check

import (
	"encoding/json"
	"slices"
	"strings"

	"promisecheck/record"
)

// The versions of recovered keys start here.
const recoveredVersion = 1 << 40

// recovered tells whether a recovery's report names a key. Only those may have lost writes, so all others have a history as usual.
func (c *checker) recovered(key string) bool {
	return c.record.Recovery != nil && slices.Contains(c.record.Recovery.Keys, key)
}

// checkRecovered judges the operations on keys that a recovery has touched.
func (c *checker) checkRecovered(ops []*record.Op) {
	recovery := c.record.Recovery
	writers, newest := map[string]map[int64]*record.Op{}, map[string]int64{}
	for _, op := range ops { // the last reading comes last
		key, first := slices.Concat(op.Write, op.Read)[0], int64(0)
		for _, a := range op.Attempts {
			if a.Sent > recovery.Planned && a.Got < recovery.Approved {
				c.expect("OPS-17", !a.Final(), a.Got, "%s serves %s before the plan is approved: %.200s", a.Proxy, key, a.Body)
			}
			var b body
			if !a.Final() || json.Unmarshal([]byte(a.Body), &b) != nil {
				continue
			}
			if op.Last {
				c.expect("OPS-18", b.Version >= newest[key], a.Got, "%s ends at version %d, though %d was acknowledged after its recovery", key, b.Version, newest[key])
			}
			version := b.Versions[key]
			if version == 0 {
				continue
			}
			c.expect("OPS-18", first == 0 || first == version, a.Got, "%s has made the versions %d and %d of %s", op.ID, first, version, key)
			first = version
			if version < recoveredVersion {
				continue
			}
			c.expect("OPS-18", op.ID != withoutEpoch(op.ID), a.Got, "%s is from before the recovery, and ran on %s after it", op.ID, key)
			if writers[key] == nil {
				writers[key] = map[int64]*record.Op{}
			}
			other := writers[key][version]
			c.expect("OPS-18", other == nil || other == op, a.Got, "two operations have made version %d of %s", version, key)
			writers[key][version], newest[key] = op, max(newest[key], version)
		}
	}
}

// checkSalvage demands states that were once committed. A key that always existed may be missing only if the command has named it.
func (c *checker) checkSalvage(s *record.Salvage) {
	for key, state := range s.Objects {
		if !isFollowUps(key) {
			change := record.Change{Key: key, Version: state.Version, Value: state.Value, Operation: state.Value.By}
			if o := c.byID[change.Operation]; o != nil {
				change.Version = o.wrote[key] // a restore gives new ones
			}
			c.expect("OPS-19", c.committed(change), s.Got, "a salvage has %s in %s, which was never committed", show(state.Value), key)
		}
	}
	for key, h := range c.keys {
		mayHaveGone := len(h.deleters) > 0 || slices.ContainsFunc(h.untold, func(o *operation) bool { return mayDelete(o.Op, key) })
		if len(h.versions) > 0 && !mayHaveGone {
			c.expect("OPS-19", s.Objects[key].Value != nil || strings.Contains(s.Output, key), s.Got, "a salvage has lost %s, and does not name it", key)
		}
	}
}
