package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// streamsOfChanges has each proxy stream the changes of a stadium, while its holder is killed and another proxy is paused.
// The record's checker compares each state that the patches give with what was written.
func streamsOfChanges(r *Run) {
	const blocks, writers, lasts = 256, 16, 16 * time.Second
	c := r.start(size(3, 2))
	keys := make([]string, blocks)
	for i := range keys {
		keys[i] = fmt.Sprintf("stadium/%d@osaka", i)
	}
	load.Each(keys, writers, func(key string) { c.Insist(load.Put(key, 0), failover, c.first()) })
	holder, far := c.holder(keys[0]), c.In("seoul")[0]

	watching, stop := context.WithCancel(r.ctx)
	var watchers, buyers sync.WaitGroup
	r.cleanup(func() { stop(); watchers.Wait(); buyers.Wait() })
	streams := make([][]*record.Stream, len(c.Members()))
	for i, p := range c.Members() {
		watchers.Go(func() {
			for watching.Err() == nil && c.Sleep(100*time.Millisecond) {
				if s := c.Follow(watching, p, keys, true); s != nil {
					streams[i] = append(streams[i], s)
				}
			}
		})
	}
	end := time.Now().Add(lasts)
	for own := range slices.Chunk(keys, blocks/writers) {
		buyers.Go(func() { c.redraw(own, end) })
	}
	r.sleep(lasts / 4)
	rig.Kill(holder)
	r.sleep(lasts / 4)
	c.startAll(holder)
	far.Pause()
	r.sleep(2500 * time.Millisecond) // which its streams outlast, and the states that their patches start from do not
	far.Resume()
	buyers.Wait()
	c.mustSettle()
	r.sleep(4 * time.Second)
	stop()
	watchers.Wait()

	for i, own := range streams {
		r.need(len(own) > 0, "%s had no stream", c.Members()[i])
		last := own[len(own)-1]
		last.Last = last.Ended-last.Sent > 3*time.Second
		whole, patched := -blocks*len(own), 0
		for _, s := range own {
			for _, e := range s.Events {
				if e.Patched {
					patched++
				} else if e.Kind == "object" {
					whole++
				}
			}
		}
		r.Check("WATCH-7", patched > max(whole, 0), "after their first states, the streams at %s had %d whole ones and %d patches", c.Members()[i], whole, patched)
	}
	c.mustFinish()
}

// redraw keeps changing the seat maps of some keys in a few places, by characters of one to four bytes. Now and then it deletes one.
func (c *cluster) redraw(keys []string, end time.Time) {
	maps, marks := map[string][]rune{}, []rune("x_é席🎫")
	for n := int64(1); time.Now().Before(end) && c.Sleep(10*time.Millisecond); n++ {
		key := rig.Any(keys)
		if maps[key] == nil {
			maps[key] = []rune(strings.Repeat(string(marks), 50))
		}
		for range 3 {
			at := rand.IntN(len(maps[key]))
			maps[key] = slices.Replace(maps[key], at, at+rand.IntN(2), rig.Any(marks))
		}
		op := load.Put(key, n)
		op.Pad = string(maps[key])
		if n%50 == 0 {
			op = &record.Op{Kind: record.Txn, ID: load.NewID(), Read: []string{key}, Remove: []string{key}}
		}
		c.Insist(op, failover, c.In("osaka")...)
	}
}
