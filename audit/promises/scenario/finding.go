package scenario

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// Each call takes the next turn, and adds it to the jar whose turn that is. So a call that ran again would find another jar.
const dealer = `
signature("deal", args = ["string"], result = "int")

def deal(objects, jars, ctx):
    turn = objects[0].value
    objects[0].value += 1
    ctx.need(write = [jars[turn % len(jars)]])[0].value.append(turn)
    return turn
`

// findingKeys has calls from all regions find jars in all regions, while a holder dies and a region is cut off.
func findingKeys(r *Run) {
	const callers, each = 8, 12
	c := r.start(size(4, 2))
	c.deploy("dealer", dealer)
	c.admin("PUT", objects+"turn@osaka", "0")
	var jars []string
	for i := range 20 {
		jars = append(jars, fmt.Sprintf("jar/%d@%s", i, rig.Regions[i%4]))
		c.admin("PUT", objects+jars[i], "[]")
	}
	r.expect("PROC-15", "a call with other arguments", c.insist("osaka", "dealer.deal", `{"write":["turn@osaka"],"args":[1]}`), 409, "bad arguments")

	holder, replies := c.holder("turn@osaka"), make([]rig.Reply, callers*each)
	var calling sync.WaitGroup
	for i := range callers {
		calling.Go(func() {
			for j := 0; j < each && c.Sleep(500*time.Millisecond); j++ {
				replies[i*each+j] = c.insist(rig.Regions[i%4], "dealer.deal", `{"write":["turn@osaka"],"args":`+load.JSON(jars)+`}`)
			}
		})
	}
	r.cleanup(calling.Wait)
	r.sleep(2 * time.Second)
	rig.Kill(holder)
	r.sleep(2 * time.Second)
	c.startAll(holder)
	mend := c.Cut(c.In("frankfurt")...)
	r.sleep(4 * time.Second)
	mend()
	calling.Wait()

	told := map[int]int{}
	for _, reply := range replies {
		var answer struct{ Result int }
		if r.Check("PROC-14", reply.Status == 200 && reply.Into(&answer), "a call ended with %v", reply) {
			told[answer.Result]++
		}
	}
	for i, jar := range jars {
		var want []int
		for turn := i; turn < len(replies); turn += len(jars) {
			want = append(want, turn)
			r.Check("PROC-14", told[turn] == 1, "%d calls were told of turn %d", told[turn], turn)
		}
		var got struct{ Value []int }
		r.until(recovery, func() bool {
			reply := c.first().Do("GET", objects+jar, "")
			return reply.Status == 200 && reply.Into(&got)
		})
		r.Check("PROC-14", slices.Equal(got.Value, want), "%s has the turns %v, and should have %v", jar, got.Value, want)
	}
}
