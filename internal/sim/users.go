package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// users are callers with JWTs. All three send the same requests under the same IDs, on the
// clients' keys, while the rules change: edition n of their module shuts out user n mod 3.
// Their calls write nothing, so the history is the same without them.
type users struct {
	cluster  *Cluster
	rng      rng
	clients  *clients
	editions int
}

const userCount = 3

func newUsers(c *Cluster, cs *clients) *users {
	return &users{cluster: c, clients: cs, rng: newRng(c.options.Seed, userStream)}
}

func (us *users) start(calls int, length time.Duration) {
	if calls == 0 {
		return
	}
	us.deploy()
	us.rotateKeys(length)
	for range calls {
		us.clients.later(us.rng.between(0, length), us.call)
		if us.rng.chance(0.1) {
			us.clients.later(us.rng.between(0, length), us.deploy)
		}
	}
}

func (us *users) deploy() {
	us.editions++
	source := fmt.Sprintf(`EDITION = %d
[allow_call("peek", write = ["*/*"], claims = {"sub": str(n)}) for n in range(%d) if n != EDITION %% %[2]d]

def peek(objects, args, ctx):
    return [EDITION, int(ctx.caller["sub"]), objects[0].version, ctx.now]
`, us.editions, userCount)
	us.anywhere().Command(atlas.Command{Deploy: &atlas.Module{Name: "club", Source: source}}, Timeout, func(node.CommandResult) {})
}

func (us *users) anywhere() *Machine { return pick(us.rng, us.cluster.machines...) }

func (us *users) call() {
	epoch := us.cluster.atlas.Epoch()
	id, key := object.NewOpID(us.cluster.Wall(), us.rng.Uint64(), us.rng.Uint64()), pick(us.rng, us.clients.keys...)
	for n := range userCount {
		var first *object.Outcome
		for attempt := range us.rng.count(1, 3) {
			user := &object.User{Subject: strconv.Itoa(n), Claims: []object.Claim{{Name: "token", Value: strconv.Itoa(attempt)}}}
			op := &object.Operation{ID: user.OwnID(id), Epoch: epoch, Keys: []object.Key{key}, Writes: 1, Caller: object.Caller(n + 1), User: user, Call: &object.Call{Module: "club", Function: "peek"}}
			us.clients.later(us.rng.scale(time.Millisecond, 4*time.Second), func() {
				us.anywhere().Submit(op, time.Second, func(a node.Answer) {
					us.judge(n, a.Outcome, first)
					if a.Outcome.Status.Ran() {
						first = &a.Outcome
					}
				})
			})
		}
	}
}

// judge checks one answer to a user, given an earlier outcome of the same request if there is one.
func (us *users) judge(user int, outcome object.Outcome, earlier *object.Outcome) {
	var result [4]int
	_ = json.Unmarshal(outcome.Result, &result)
	edition, caller, version := result[0], result[1], result[2]
	switch {
	case outcome.Status == object.IDReused:
		violate("user %d is told that her ID has been used, by another user or under her earlier token", user)
	case outcome.Status.Ran() && earlier != nil && (!bytes.Equal(outcome.Result, earlier.Result) || outcome.Detail != earlier.Detail):
		violate("user %d got both %s and %s for one ID", user, brief(*earlier), brief(outcome))
	case outcome.Status == object.Rejected && !strings.HasPrefix(outcome.Detail, "no rule") && !strings.HasPrefix(outcome.Detail, "no such object"):
		violate("user %d is rejected with %q", user, outcome.Detail)
	case outcome.Status != object.Succeeded:
	case caller != user:
		violate("user %d got the receipt of user %d", user, caller)
	case edition%userCount == user:
		violate("user %d ran edition %d, whose rules shut her out", user, edition)
	case version == 0:
		violate("user %d ran a procedure on an absent key of her own choice", user)
	}
}
