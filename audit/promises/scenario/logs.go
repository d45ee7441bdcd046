package scenario

import (
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// pipeLog restarts a proxy with its log in a pipe, which nobody reads yet. The pipe ends with that process.
func (c *cluster) pipeLog(p *rig.Proxy) (reader *os.File) {
	reader, writer, err := os.Pipe()
	c.run.must(err)
	defer writer.Close()
	c.run.cleanup(func() { _ = reader.Close() })
	p.Terminate()
	p.LogTo = writer
	c.startAll(p)
	p.LogTo = nil
	c.mustSettle()
	return reader
}

// logCommands sends commands that change nothing and are logged, until one gets no answer. It counts those that got one.
func logCommands(p *rig.Proxy, n int) int {
	var answered atomic.Int64
	var silent atomic.Bool
	load.Each(make([]int, n), 4, func(int) {
		if silent.Load() {
			return
		}
		switch p.Send(rig.Request{Method: "POST", Path: "/v1/tokens", Body: "{", Patience: 5 * time.Second}).Status {
		case 400:
			answered.Add(1)
		case 0:
			silent.Store(true)
		}
	})
	return int(answered.Load())
}

// moreThanAPipe is a number of lines that do not fit into one.
const moreThanAPipe = 1500

// logReader is bug 295. The readers of all logs stall, and then go. Each time a proxy restarts, which the others log.
// In the control they read on.
func logReader(r *Run) {
	c := r.start(size(3, 2))
	keys := c.spread(3)
	piped, restarted := c.Members()[1:], c.first()
	var readers []*os.File
	for _, p := range piped {
		reader := c.pipeLog(p)
		readers = append(readers, reader)
		if r.Control {
			go func() { _, _ = io.Copy(io.Discard, reader) }()
		}
	}
	c.startLoad(20)
	for _, fate := range []string{"stalled", "gone"} {
		for i, p := range piped {
			if fate == "gone" && !r.Control {
				r.must(readers[i].Close())
			}
			answered := logCommands(p, moreThanAPipe)
			r.need(r.Check("OPS-13", answered == moreThanAPipe, "with the reader of its log %s, %s answered %d of %d commands", fate, p, answered, moreThanAPipe), "%s has stopped", p)
		}
		rig.Kill(restarted)
		r.sleep(3 * time.Second)
		left := c.unserved(keys, failover)
		r.Check("OPS-13", left == 0 && len(c.Awake()) == len(piped), "with the readers of the logs %s and one proxy dead, %d objects are not served, and %v run", fate, left, c.Awake())
		c.startAll(restarted)
		c.mustSettle()
	}
	c.mustFinish()
}

var droppedLines = regexp.MustCompile(`lines were dropped.* lines=(\d+)`)

// logAtExit is bugs 302 and 308. A proxy is told to stop while the reader of its log is behind, by less than its queue
// holds and by more. In the control the reader has caught up by then.
func logAtExit(r *Run) {
	const queue = 4096
	c := r.start(size(3, 2))
	for i, p := range c.Members()[:4] {
		commands, reader := moreThanAPipe+min(i, 1)*queue, c.pipeLog(p)
		r.need(logCommands(p, commands) == commands, "%s did not answer all commands", p)
		read := make(chan string, 1)
		time.AfterFunc(3*time.Second, func() {
			text, _ := io.ReadAll(reader)
			read <- string(text)
		})
		if r.Control {
			r.sleep(4 * time.Second)
		}
		p.Terminate()
		log, dropped := <-read, 0
		for _, match := range droppedLines.FindAllStringSubmatch(log, -1) {
			n, _ := strconv.Atoi(match[1])
			dropped += n
		}
		logged := strings.Count(log, "msg=command ")
		r.Check("AUTH-5", logged == commands || commands > queue && logged+dropped >= commands, "of %d commands before an exit, %d are logged, and %d lines are said to be dropped", commands, logged, dropped)
		r.need(commands < queue || logged < commands, "the log's queue did not overflow")
		c.startAll(p)
		c.mustSettle()
	}
}
