package scenario

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// catalogue is a file to import, as a spreadsheet saves it.
type catalogue struct {
	cluster *cluster
	file    string
	rows    map[string]record.Row
	bad     []int
}

// catalogue writes one. The bad lines have no number.
func (c *cluster) catalogue(edition string, bad ...int) *catalogue {
	const rows = 3000
	k := &catalogue{cluster: c, file: c.run.scratch(edition + ".csv"), rows: map[string]record.Row{}, bad: bad}
	lines := []string{"\ufeffby;n;pad"}
	for line := 2; line < 2+rows; line++ {
		region, n := rig.Regions[line%c.Regions], fmt.Sprint(line)
		if slices.Contains(bad, line) {
			n = "many"
		} else {
			k.rows["row/"+n+"@"+region] = record.Row{Line: line, Value: record.Value{By: edition, N: int64(line), Pad: region}}
		}
		lines = append(lines, edition+";"+n+";"+region)
	}
	c.run.must(os.WriteFile(k.file, []byte(strings.Join(lines, "\r\n")), 0o600))
	return k
}

// play runs the command once, and notes the objects before and after. One that is disturbed is slowed, and killed amid faults.
func (k *catalogue) play(run record.Import) {
	c := k.cluster
	run.Rows, run.BadLines, run.Before = k.rows, k.bad, listed[record.State](c, "row/")
	args := []string{"import", k.file, "--key", "row/{n}@{pad}", "--type", "n=number", "--url", c.urls(), fmt.Sprint("--dry-run=", run.DryRun), fmt.Sprint("--replace=", run.Replace)}
	if run.Disturbed {
		ended := make(chan record.Answer, 1)
		go func() { ended <- exit(c.CommandFor(3*s+rand.N(3*s), c.first(), append(args, "--rate", "200")...)) }()
		stop := k.race(run.Before)
		c.weather(5 * time.Second)
		run.Answer = <-ended
		stop()
		c.becomesWhole("the weather")
	} else {
		run.Answer = exit(c.Command(c.first(), args...))
	}
	run.Got, run.After = c.Record.Now(), listed[record.State](c, "row/")
	c.Record.Change(func() { c.Record.Imports = append(c.Record.Imports, run) })
	c.run.Logf("the import ends with %d and %d objects", run.Status, len(run.After))
}

// race has a client create some of the file's keys, and notes those that it was first to.
func (k *catalogue) race(created map[string]record.State) (stop func()) {
	c, keys := k.cluster, slices.Collect(maps.Keys(k.rows))
	return c.meanwhile(50*time.Millisecond, func() {
		key, state := rig.Any(keys), record.State{Value: &record.Value{By: "a client"}}
		reply := c.repeat(rig.Request{Method: "PUT", Path: objects + key, Body: load.JSON(state.Value), Headers: []string{"If-None-Match: *"}})
		if reply.Status == 200 && reply.Into(&state) {
			created[key] = state
		}
	})
}

// importAmidFaults imports a bad file, a good one and a replacement into a cluster under load.
func importAmidFaults(r *Run) {
	c := r.start(size(4, 2))
	c.startLoad(60)
	c.catalogue("bad", 17, 3001).play(record.Import{})
	first, second := c.catalogue("first"), c.catalogue("second")
	for _, run := range []record.Import{{DryRun: true}, {Disturbed: true}, {Disturbed: true}, {}} {
		first.play(run)
	}
	for _, run := range []record.Import{{Replace: true, DryRun: true}, {Replace: true, Disturbed: true}, {Replace: true}} {
		second.play(run)
	}
	c.mustFinish()
}
