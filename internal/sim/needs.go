package sim

import (
	"encoding/json"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// findSource is part of the module of jobs, in a plan with calls that find keys. Each key follows from all
// values so far, which other clients keep changing. So two runs of one call seldom find the same keys.
const findSource = `
def _number(o):
    return o.value[1] if type(o.value) == "list" else o.value or 0

def find(objects, search, ctx):
    total = sum([_number(o) for o in objects])
    written = objects[:search["writes"]]
    for hop in search["hops"]:
        keys = {hop["among"][(total + i) % len(hop["among"])]: None for i in range(hop["count"])}
        keys = [key for key in keys if key not in [o.key for o in objects]]
        found = ctx.need(write = keys) if hop["write"] else ctx.need(read = keys)
        objects += found
        written += found if hop["write"] else []
        total += sum([_number(o) for o in found])
    if total % 7 == 0:
        reject("seven")
    total += ctx.now if search["timed"] else 0
    for o in written:
        o.value = _number(o) + 1 + total % 1000
    if search["again"] and not ctx.scheduled:
        ctx.later(0, "jobs.find", write = [written[-1].key], args = search | {"writes": 1})
    return total
`

// search is the arguments of jobs.find.
type search struct {
	Writes int   `json:"writes"`
	Hops   []hop `json:"hops"`
	Timed  bool  `json:"timed"`
	// Again repeats it as a follow-up.
	Again bool `json:"again"`
}

// hop is one ctx.need.
type hop struct {
	Among []object.Key `json:"among"`
	Count int          `json:"count"`
	Write bool         `json:"write"`
}

// DrawNeeds adds calls that find keys to half of the plans whose clusters can run them. Like DrawFreezes it is no part of Draw.
func (p *Plan) DrawNeeds() {
	if !p.Upgrade && p.Load.Buyers == 0 && p.Load.Padding < largestPadding {
		p.AddNeeds(pick(newRng(p.Seed, needPlanStream), 0, 0, 30, 150))
	}
}

// AddNeeds adds some calls that find keys.
func (p *Plan) AddNeeds(calls int) {
	p.Load.Needs = calls
	p.Load.FollowUps = max(p.Load.FollowUps, min(calls, 1)) // they make follow-ups too
}

func (p *Plan) jobsSource() string {
	if p.Load.Needs == 0 {
		return jobsSource
	}
	return jobsSource + findSource
}

func (j *jobs) startSearches(length time.Duration) {
	for range j.Needs {
		j.cluster.After(j.draw.between(0, length), j.search)
	}
}

func (j *jobs) search() {
	d, keys := j.draw, j.company(j.key())
	keys = keys[:min(len(keys), pick(d, 1, 1, 3))]
	s := search{Writes: d.count(1, len(keys)), Timed: d.chance(0.3), Again: d.chance(0.2)}
	if d.chance(0.1) {
		s.Writes, s.Again = 0, false
	}
	for range d.count(1, 3) {
		h := hop{Count: pick(d, 1, 1, 2), Write: s.Writes > 0 && d.chance(0.7)}
		for range pick(d, 1, 2, 5) {
			h.Among = append(h.Among, j.key())
		}
		if d.chance(0.1) {
			h.Among = append(h.Among, j.newKey("found/", j.regions))
		}
		j.knownKeys.sent(&object.Operation{Keys: h.Among, Writes: uint8(len(h.Among))})
		s.Hops = append(s.Hops, h)
	}
	args, _ := json.Marshal(s)
	id := j.newID()
	j.cluster.followUps.asked[id] = j.cluster.now
	j.send(&object.Operation{ID: id, Epoch: j.cluster.atlas.Epoch(), Keys: keys, Writes: uint8(s.Writes), Call: &object.Call{Module: jobsModule, Function: "find", Args: args}})
}
