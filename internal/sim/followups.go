package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	jobsModule = "jobs"
	jobsSource = `
def run(objects, job, ctx):
    numbers = [o.value[1] if type(o.value) == "list" else o.value or 0 for o in objects]
    if job["odd"] and numbers[0] % 2 == 1:
        reject("odd") if job["odd"] == "reject" else fail("odd")
    total = ctx.now
    for n in numbers:
        total += n
    for i in range(job["writes"]):
        objects[i].value = numbers[i] + 1 + total % 1000
    for next in job["then"] or []:
        ctx.later(next["in"], next["call"], write = next["keys"][:next["writes"]], read = next["keys"][next["writes"]:], args = next)
    if job["send"]:
        ctx.send("warehouse", total)
    return total
`
)

var compiledJobs = sync.OnceValue(func() *procedure.Module {
	module, err := procedure.Compile(jobsModule, jobsSource+findSource)
	if err != nil {
		panic(err)
	}
	return module
})

// job is the arguments of jobs.run: what it does, and what it schedules.
type job struct {
	In     float64      `json:"in"`
	Call   string       `json:"call"`
	Keys   []object.Key `json:"keys"`
	Writes int          `json:"writes"`
	// Odd is what it does if its first object is an odd number: "reject", "fail", or nothing special.
	Odd  string `json:"odd"`
	Send bool   `json:"send"`
	Then []job  `json:"then"`
}

// jobs plays all who have to do with follow-ups: the clients that make them, among the
// objects of all other clients; an endpoint that is unreliable; and an operator.
type jobs struct {
	*clients
	draw    rng
	retries map[object.OpID]int // by the operator
	calm    bool                // the endpoint takes every message
}

func newJobs(cs *clients, seed uint64) *jobs {
	j := &jobs{clients: cs, draw: newRng(seed, followUpStream), retries: map[object.OpID]int{}}
	cs.cluster.Endpoint = j.receive
	cs.cluster.followUps.asked = map[object.OpID]time.Duration{}
	return j
}

func (j *jobs) start(count int, length time.Duration) {
	for range count {
		j.cluster.After(j.draw.between(0, length), j.submit)
		if j.draw.chance(0.1) {
			j.cluster.After(j.draw.between(0, length), func() { j.tidy(func(node.FollowUpPage) {}) })
		}
	}
	if count > 0 && j.draw.chance(0.3) {
		j.cluster.After(j.draw.between(0, length), j.dropMessages)
	}
}

func (j *jobs) dropMessages() {
	choice := node.FollowUpChoice{State: pick(j.draw, wire.Pending, wire.Late, wire.Failed), For: "warehouse"}
	j.operatorsProxy().DropFollowUps(choice, 2*time.Second, func(node.Dropped) {})
}

func (j *jobs) submit() {
	first := j.newJob(j.key(), 0)
	args, _ := json.Marshal(first)
	id := j.newID()
	j.cluster.followUps.asked[id] = j.cluster.now
	j.send(&object.Operation{ID: id, Epoch: j.cluster.atlas.Epoch(), Keys: first.Keys, Writes: uint8(first.Writes), Call: &object.Call{Module: jobsModule, Function: "run", Args: args}})
}

// newJob draws one with all its descendants. Half of those name their maker's first key.
func (j *jobs) newJob(first object.Key, depth int) job {
	d := j.draw
	next := job{
		In: pick(d, 0, 0, d.scale(time.Millisecond, 12*time.Second)).Seconds(), Call: jobsModule + ".run",
		Keys: j.company(first), Odd: pick(d, "", "", "", "", "reject", "fail"), Send: d.chance(0.3),
	}
	next.Writes = d.count(1, len(next.Keys))
	if depth > 0 && d.chance(0.1) {
		next.Writes = 0
	}
	if d.chance(0.01) {
		next.Call = "missing.run"
	}
	j.knownKeys.sent(&object.Operation{Keys: next.Keys, Writes: uint8(next.Writes)})
	for range pick(d, 1, 1, 1, 2, 3) + d.IntN(2) - depth {
		next.Then = append(next.Then, j.newJob(pick(d, first, j.key()), depth+1))
	}
	return next
}

func (j *jobs) receive(*Machine, followup.Delivery) (taken bool, result followup.Result, after time.Duration) {
	d := j.draw
	after = d.scale(time.Millisecond, 2*time.Second)
	if j.calm || d.chance(0.7) {
		return true, result, after
	}
	return d.chance(0.5), followup.Result{Error: "trouble", Final: d.chance(0.1)}, after
}

// tidy lists the failed follow-ups, and retries or drops each.
func (j *jobs) tidy(then func(node.FollowUpPage)) {
	j.page(wire.Failed, func(page node.FollowUpPage) {
		for _, found := range page.Found {
			t := j.cluster.followUps.byID[found.FollowUp.ID]
			hopeless := t == nil || t.doubtful || t.Call != nil && t.Call.Module != jobsModule
			if !hopeless && j.retries[t.ID] < 2 && j.draw.chance(0.7) {
				j.retries[t.ID]++
				j.step(found, object.RetryFollowUp)
			} else {
				j.step(found, object.DropFollowUp)
			}
		}
		then(page)
	})
}

// page fetches the first page of a listing, which must have only follow-ups of that state, in order.
func (j *jobs) page(state node.FollowUpState, then func(node.FollowUpPage)) {
	c := j.cluster
	j.operatorsProxy().FollowUps(node.FollowUpQuery{State: state, Limit: pick(j.draw, 3, 1000)}, 2*time.Second, func(page node.FollowUpPage) {
		for i, found := range page.Found {
			f := found.FollowUp
			unknown := c.followUps.byID[f.ID] == nil && c.atlas.Losses().Count() == 0
			if unknown || f.Progress.Failed != (state == wire.Failed) || i > 0 && page.Found[i-1].FollowUp.ID.Compare(f.ID) >= 0 {
				violate("a listing of state %d has %s", state, brief(f))
			}
		}
		then(page)
	})
}

func (j *jobs) step(found node.Carried, action object.Action) {
	j.cluster.Step(j.operatorsProxy(), found, action, func(node.Answer) {})
}

// operatorsProxy draws any machine while the faults last. Afterwards the operator knows which have
// left, and they may be most.
func (j *jobs) operatorsProxy() *Machine {
	m := j.origin("")
	if j.calm && !j.cluster.member(m) {
		return pick(j.draw, j.cluster.where(j.cluster.member)...)
	}
	return m
}

// finishDuring waits until every follow-up has been done, and makes another check meanwhile.
// The limits of both start now, so neither gets more time because the other is slow.
func (j *jobs) finishDuring(check func() error) error {
	if j.FollowUps == 0 {
		return check()
	}
	j.calm = true
	var verdict error
	decided := false
	j.windUp(j.cluster.now+settleLimit, func(err error) {
		verdict = err
		decided = true
	})
	if err := check(); err != nil {
		return err
	}
	j.cluster.Until(forever, func() bool { return decided })
	return verdict
}

// windUp looks every second whether all follow-ups are done. The operator deals only with those
// that have failed, and those that wrong clocks have put off for longer than a run lasts.
func (j *jobs) windUp(deadline time.Duration, done func(error)) {
	c := j.cluster
	j.tidy(func(failed node.FollowUpPage) {
		j.page(wire.Pending, func(pending node.FollowUpPage) {
			for _, found := range pending.Found {
				if f := found.FollowUp; max(f.Due(), f.Progress.RetryAt) > c.Wall()+millis(settleLimit/3) && c.clocks.outvoted != 0 {
					j.step(found, object.DropFollowUp)
				}
			}
			switch whole := pending.Status == object.Succeeded && len(pending.Unanswered) == 0; {
			case whole && pending.Counts == (wire.FollowUpCounts{}) && len(j.outstanding()) == 0:
				done(nil)
			case c.now+time.Second >= deadline:
				done(fmt.Errorf("follow-ups are unfinished: %v; listed as pending are %.600s, and as failed %.600s", j.outstanding(), brief(pending), brief(failed)))
			default:
				c.After(time.Second, func() { j.windUp(deadline, done) })
			}
		})
	})
}

// outstanding lists the follow-ups that are still to be done. A recovery may have lost some with their carriers.
func (j *jobs) outstanding() []object.OpID {
	c := j.cluster
	return slices.DeleteFunc(c.followUps.unfinished(), func(id object.OpID) bool {
		for _, now := range c.checker.current {
			if now.FollowUp(id) != nil {
				return false
			}
		}
		return c.atlas.Losses().Count() > 0
	})
}

// FollowUps asks the machine for a page of follow-ups.
func (m *Machine) FollowUps(q node.FollowUpQuery, timeout time.Duration, done func(node.FollowUpPage)) {
	failed := node.FollowUpPage{Status: object.Unavailable}
	ask(m, timeout, failed, failed, done, func(core *node.Node, reply func(node.FollowUpPage)) {
		core.FollowUps(q, timeout, reply)
	})
}

// FollowUps fetches one page of follow-ups, for a story.
func (c *Cluster) FollowUps(at string, q node.FollowUpQuery) node.FollowUpPage {
	return await(c, func(done func(node.FollowUpPage)) { c.Machine(at).FollowUps(q, Timeout, done) })
}

// DropFollowUps asks the machine to drop follow-ups in bulk.
func (m *Machine) DropFollowUps(choice node.FollowUpChoice, timeout time.Duration, done func(node.Dropped)) {
	ledger, drop := &m.cluster.followUps, &bulkDrop{target: choice.For, failed: choice.State == wire.Failed, until: forever}
	ledger.drops = append(ledger.drops, drop)
	ask(m, timeout, node.Dropped{Status: object.Unavailable}, node.Dropped{Status: object.Unavailable}, func(dropped node.Dropped) {
		if dropped.Status == object.Succeeded {
			drop.until = m.cluster.now
		}
		done(dropped)
	}, func(core *node.Node, reply func(node.Dropped)) { core.DropFollowUps(choice, timeout, reply) })
}

// DropFollowUps drops follow-ups in bulk, for a story.
func (c *Cluster) DropFollowUps(at string, choice node.FollowUpChoice) node.Dropped {
	return await(c, func(done func(node.Dropped)) { c.Machine(at).DropFollowUps(choice, Timeout, done) })
}

// Step asks a machine to retry or drop a follow-up, as an operator does.
func (c *Cluster) Step(m *Machine, found node.Carried, action object.Action, done func(node.Answer)) {
	c.StepWithID(m, c.NewID(), found, action, done)
}

// StepWithID is Step under a given operation ID.
func (c *Cluster) StepWithID(m *Machine, id object.OpID, found node.Carried, action object.Action, done func(node.Answer)) {
	if t := c.followUps.byID[found.FollowUp.ID]; t != nil && action == object.DropFollowUp {
		t.dispensable = true
	}
	op := &object.Operation{ID: id, Epoch: c.atlas.Epoch(), Keys: []object.Key{found.Carrier}, Writes: 1, Step: &object.Step{Action: action, FollowUp: found.FollowUp.ID}}
	c.clocks.noteID(op.ID.Time(), c.Wall(), c.now)
	m.Submit(op, 3*time.Second, done)
}
