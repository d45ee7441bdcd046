package salvage

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"fletchaudit/check"
	"fletchaudit/record"
)

// What docs/recovery.md promises.
const (
	Honest   check.Promise = "a recovery reports every key that lost a write"
	Versions check.Promise = "versions of recovered names jump, and no others"
)

const (
	jump   = 1 << 40
	spread = 3 * time.Second // by then a write has reached every replica of a healthy shelf
)

type judge struct {
	check.Verdict
	*Story
	listed map[string]string // how the report names each key
}

// Judge holds a story against docs/recovery.md.
func Judge(s *Story) *check.Verdict {
	j := &judge{check.Verdict{Violations: map[check.Promise][]string{}, Counts: map[string]int{}}, s, map[string]string{}}
	for _, trouble := range s.Troubles {
		j.Broke(check.OnlyTime, "%s", trouble)
	}
	j.report()
	for key, o := range s.Last {
		j.object(key, o)
	}
	for _, call := range s.Calls {
		j.call(call)
	}
	return &j.Verdict
}

func (j *judge) report() {
	var report struct{ Revived, Absent, Lost struct{ Keys []string } }
	if err := json.Unmarshal(j.Report, &report); err != nil {
		j.Broke(Honest, "there is no report: %v", err)
	}
	for kind, keys := range map[string][]string{"revived": report.Revived.Keys, "absent": report.Absent.Keys, "lost": report.Lost.Keys} {
		j.Counts["keys reported as "+kind] = len(keys)
		for _, key := range keys {
			j.listed[key] = kind
		}
	}
}

// object checks that a key has only calls that named it, and each once.
func (j *judge) object(key string, o Object) {
	j.Counts["keys read"]++
	if o.Version != 0 && (j.listed[key] != "") != (o.Version > jump) {
		j.Broke(Versions, "%s is at version %d, and is reported as %q", key, o.Version, j.listed[key])
	}
	for i, n := range o.Value {
		if slices.Contains(o.Value[:i], n) || n >= len(j.Calls) || !slices.Contains(j.Calls[n].Keys, key) {
			j.Broke(check.Once, "%s has call %d twice, or without being named by it", key, n)
		}
	}
}

func (j *judge) call(call *Call) {
	j.Counts["operations checked"]++
	op := record.Op{Attempts: call.Attempts}
	first, late := op.Answer(), call.Attempts[0].Sent > j.Recovered
	for _, a := range call.Attempts {
		if a.Final() && (a.Outcome != record.OK || string(a.Body) != string(first.Body)) {
			j.Broke(check.Once, "call %d got %s, and then %s", call.N, first.Body, a.Body)
		}
	}
	switch last := call.Attempts[len(call.Attempts)-1]; {
	case last.Final():
	case last.Status == http.StatusGone && !late:
		j.Counts["calls from before the recovery whose repeat got 410"]++
	default:
		j.Broke(check.OnlyTime, "call %d ended with %d %s", call.N, last.Status, last.Body)
	}
	j.effects(call, &op)
}

// effects checks that a call which ran is in all its keys, unless the recovery may have lost it there.
func (j *judge) effects(call *Call, op *record.Op) {
	has := func(key string) bool { return slices.Contains(j.Last[key].Value, call.N) }
	if op.Answer() == nil && !slices.ContainsFunc(call.Keys, has) {
		return
	}
	for _, key := range call.Keys {
		switch {
		case has(key):
		case !j.mayLose(op, key):
			j.Broke(Honest, "call %d on %v ran, but is not in %s", call.N, call.Keys, key)
		case op.Answer() != nil:
			j.Counts["acknowledged writes lost from reported keys (allowed)"]++
		}
	}
}

// mayLose reports whether a key was reported, and the call could have run before the recovery ended. Unless the key
// is reported as lost, it must keep what was acknowledged so long before the harm that every replica had it.
func (j *judge) mayLose(op *record.Op, key string) bool {
	start, _ := op.Start()
	everywhere := op.Answer() != nil && op.Answer().Done < j.Struck-spread
	return j.listed[key] != "" && start <= j.Recovered && (!everywhere || j.listed[key] == "lost")
}
