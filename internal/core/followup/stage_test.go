package followup_test

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

const source = `
def plan(objects, args, ctx):
    """Writes its first object, and schedules what it is told to."""
    objects[0].value = ctx.now
    for _ in range(args.get("times", 1)):
        ctx.later(args["in"], args.get("call", "jobs.count"), write=args.get("write", []), read=args.get("read", []), args=args.get("args"))
    if args.get("regret"):
        reject("regret")

def count(objects, args):
    for o in objects:
        o.value = (o.value or 0) + 1

def stamp(objects, args, ctx):
    objects[-1].value = ctx.now

def decline(objects, args):
    objects[0].value = 99
    reject("no")

def decide(objects, args):
    objects[0].value = "old"

def crash(objects, args):
    objects[0].value = 1 // 0

def fork(objects, args, ctx):
    count(objects, args)
    for seconds in args:
        ctx.later(seconds, "jobs.fork", write=[objects[0].key], args=args)

def recur(objects, args, ctx):
    ctx.later(0, "jobs.count", write=[objects[0].key])
    ctx.later(1, "jobs.recur", write=[objects[0].key])

def tell(objects, args, ctx):
    objects[0].value = ctx.now
    ctx.send(args, ctx.now)

def flood(objects, args, ctx):
    for _ in range(64):
        tell(objects, args, ctx)
`

// plan is the arguments of jobs.plan.
type plan struct {
	In     float64      `json:"in"`
	Call   string       `json:"call,omitempty"`
	Write  []object.Key `json:"write,omitempty"`
	Read   []object.Key `json:"read,omitempty"`
	Args   any          `json:"args,omitempty"`
	Times  int          `json:"times,omitempty"`
	Regret bool         `json:"regret,omitempty"`
}

func keys(k ...object.Key) []object.Key { return k }

type stage struct{ *story.Stage }

// run plays a story under both placements, with the module jobs deployed.
func run(t *testing.T, play func(s stage), settings ...story.Setting) {
	t.Parallel()
	begin := func(s *story.Stage) {
		s.Deploy("osaka-1", "jobs", source)
		play(stage{s})
	}
	t.Run("adaptive", func(t *testing.T) { story.Run(t, begin, settings...) })
	t.Run("pull", func(t *testing.T) { story.Run(t, begin, append(settings, story.Pull)...) })
}

func (s stage) planOp(p plan, write ...object.Key) *object.Operation {
	args, _ := json.Marshal(p)
	return s.Call("jobs", "plan", write, nil, args)
}

// plan runs jobs.plan, and returns the first follow-up that it has made.
func (s stage) plan(at string, p plan, write ...object.Key) *object.FollowUp {
	s.T.Helper()
	return s.Succeeded(s.Do(at, s.planOp(p, write...))).Outcome.FollowUps[0]
}

func (s stage) number(key object.Key) int {
	s.T.Helper()
	n, _ := strconv.Atoi(string(s.Succeeded(s.Get("seoul-3", key)).Outcome.Got[0].JSON))
	return n
}
