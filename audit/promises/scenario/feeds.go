package scenario

import (
	"encoding/json"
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

// consumer reads a feed, each page from another proxy.
type consumer struct {
	record.Reading
	cluster     *cluster
	feed        string
	start, next map[string]any
}

func (c *cluster) consumer(promise, feed string, start map[string]any) *consumer {
	reading := record.Reading{Promise: promise, Sent: c.Record.Now(), FromSnapshot: start["from"] == "snapshot"}
	return &consumer{Reading: reading, cluster: c, feed: feed, start: start, next: start}
}

func from(where string) map[string]any { return map[string]any{"from": where} }

// turn asks for one page, and tells whether that was the last.
func (k *consumer) turn(fromLeaders bool) (caughtUp bool) {
	var page struct {
		record.Page
		Cursor   string
		CaughtUp bool `json:"caught_up"`
	}
	read := maps.Clone(k.next)
	read["from_leaders"] = fromLeaders
	reply := rig.Any(k.cluster.Members()).Send(rig.Request{Method: "POST", Path: "/v1/feeds/" + k.feed + "/read", Body: load.JSON(read), Patience: 6 * time.Second})
	if reply.Code() == "snapshot_expired" {
		k.Pages, k.next = nil, k.start
	}
	if reply.Status != 200 || !reply.Into(&page) {
		return false
	}
	page.Got = k.cluster.Record.Now()
	k.Pages, k.next = append(k.Pages, page.Page), map[string]any{"cursor": page.Cursor}
	return page.CaughtUp
}

func (k *consumer) follow() (stop func()) {
	return k.cluster.meanwhile(100*time.Millisecond, func() { k.turn(false) })
}

// end reads the rest, as soon as all writes have ended. A page from leaders that is caught up must have them all.
func (k *consumer) end() *record.Reading {
	k.CaughtUp = k.cluster.run.until(recovery, func() bool { return k.turn(true) })
	return &k.Reading
}

func (c *cluster) noteReadings(readings ...*record.Reading) {
	c.Record.Change(func() { c.Record.Readings = append(c.Record.Readings, readings...) })
}

// feedAmidFaults has one consumer read all of a load's changes, and another start from a snapshot, while proxies, disks and a region fail.
func feedAmidFaults(r *Run) {
	c := r.start(size(5, 2))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	l := c.startLoad(150)
	whole := c.consumer("FEED-1", "all", from("oldest"))
	stopWhole := whole.follow()
	r.sleep(3 * time.Second)
	late := c.consumer("FEED-2", "all", from("snapshot"))
	stopLate := late.follow()
	for _, name := range shuffled([]string{"kill", "cut a region", "kill all", "old disk", "lose a region with its disks", "leave, and join"}) {
		r.sleep(2 * time.Second)
		target := c.holder(l.Hot)
		ended := c.Record.Begin(name, target.Name)
		faultNamed(name).play(c, target)
		ended()
		c.becomesWhole(name)
		r.Logf("%s (%s)", name, target)
	}
	c.mustFinish()
	stopWhole()
	stopLate()
	c.noteReadings(whole.end(), late.end())
}

// feedAmidRetirements retires the shelf of a proxy that leaves, and of one that dies. One consumer reads throughout,
// one sleeps until both shelves are gone, and one begins only then.
func feedAmidRetirements(r *Run) {
	const receipts = 15 * time.Second // a shelf is listed for as long as it has some
	c := r.start(size(4, 3, "--replace-after", "3s", "--retire-after", "5s", "--receipts", receipts.String()))
	c.Record.Change(func() { c.Record.Receipts = receipts })
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	l := c.startLoad(100)
	steady, sleeper := c.consumer("FEED-5", "all", from("oldest")), c.consumer("FEED-5", "all", from("oldest"))
	stop, sleep := steady.follow(), sleeper.follow()
	r.sleep(3 * time.Second)
	sleep()
	r.sleep(3 * time.Second)

	leaver := c.holder(l.Hot)
	dead := rig.Any(rig.Without(c.Members(), c.In(leaver.Region)...))
	leaver.MayExit()
	c.admin("POST", "/v1/proxies/"+leaver.Name+"/leave?retire=true", "")
	r.sleep(rand.N(2 * time.Second))
	heir := rig.Any(rig.Without(c.In(leaver.Region), leaver))
	rig.Kill(heir)
	c.startAll(heir)
	r.need(leaver.AwaitExit(recovery), "%s has not left", leaver)
	leaver.Forget()
	rig.Kill(dead)
	dead.Forget()
	r.need(r.until(2*recovery, func() bool { return len(c.status().Shelves) == len(c.Members()) }), "the shelves have not retired")
	c.weather(8 * time.Second)
	c.becomesWhole("two retirements")
	c.mustFinish()
	stop()
	c.noteReadings(steady.end(), sleeper.end(), c.consumer("FEED-5", "all", from("oldest")).end())
}

// feedGap has a consumer sleep through faults, for longer than its feed keeps changes.
func feedGap(r *Run) {
	c := r.start(size(4, 2))
	c.admin("PUT", "/v1/feeds/short", `{"prefix":"","keep_seconds":10}`)
	c.admin("PUT", "/v1/feeds/long", `{"prefix":""}`)
	c.startLoad(100)
	short, long := c.consumer("FEED-4", "short", from("oldest")), c.consumer("FEED-4", "long", from("oldest"))
	short.Keep = 10 * time.Second
	for range 3 {
		short.turn(false)
		long.turn(false)
	}
	r.need(len(short.Pages) > 0 && len(long.Pages) > 0, "a consumer got no cursor")
	c.weather(30 * time.Second)
	stop := short.follow()
	c.weather(6 * time.Second)
	c.becomesWhole("the weather")
	c.mustFinish()
	stop()
	c.noteReadings(short.end(), long.end())
	r.need(slices.ContainsFunc(short.Pages, func(p record.Page) bool { return len(p.Gaps) > 0 }), "the consumer got no gap")
}

// feedFollowers has three consumers share a feed amid faults, and a command copy it to a file, which is killed again and again.
func feedFollowers(r *Run) {
	const shares = 3
	c := r.start(size(4, 2))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	c.startLoad(100)
	file := r.scratch("all.jsonl")
	follow := func(d time.Duration, flags ...string) (int, string) {
		return c.CommandFor(d, c.first(), append([]string{"feed", "follow", "all", "--to", file, "--url", c.urls()}, flags...)...)
	}
	stops := []func(){c.meanwhile(0, func() { follow(100*time.Millisecond + rand.N(2*time.Second)) })}
	var sharers []*consumer
	for share := range shares {
		k := c.consumer("FEED-6", "all", map[string]any{"from": "oldest", "share": share, "shares": shares})
		sharers, stops = append(sharers, k), append(stops, k.follow())
	}
	c.weather(25 * time.Second)
	c.becomesWhole("the weather")
	for _, stop := range stops {
		stop()
	}
	c.mustFinish()

	together := &record.Reading{Promise: "FEED-6", CaughtUp: true}
	for _, k := range sharers {
		share := k.end()
		together.Pages, together.CaughtUp = append(together.Pages, share.Pages...), together.CaughtUp && share.CaughtUp
	}
	c.noteReadings(together)
	code, _ := follow(recovery, "--until-caught-up")
	c.noteReadings(&record.Reading{Promise: "FEED-7", CaughtUp: code == 0, Pages: []record.Page{c.readLines(file)}})
}

// readLines takes a follower's file for one page. A line that is torn ends it, so the checker misses the rest.
func (c *cluster) readLines(file string) record.Page {
	f, err := os.Open(file)
	c.run.must(err)
	defer f.Close()
	page := record.Page{Got: c.Record.Now()}
	for lines := json.NewDecoder(f); ; {
		var line struct {
			record.Change
			Gap *record.Gap
		}
		if lines.Decode(&line) != nil {
			return page
		}
		if line.Gap != nil {
			page.Gaps = append(page.Gaps, *line.Gap)
		} else {
			page.Changes = append(page.Changes, line.Change)
		}
	}
}

// feedTimes starts from a time with a consumer whose clock is an hour ahead, and then in a cluster whose clocks are slow.
// In one whose clocks are ten minutes ahead, it reverts the last few seconds.
func feedTimes(r *Run) {
	c := r.start(withClocks(3, 1))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	c.deploy("bad", badPrices)
	for i, clocks := range []struct{ cluster, consumer time.Duration }{{0, time.Hour}, {-30 * time.Second, 0}} {
		for _, p := range c.Members() {
			p.SetClock(clocks.cluster)
		}
		r.sleep(8 * time.Second)
		key, since := fmt.Sprint("timed/", i), time.Now().Add(clocks.consumer)
		r.sleep(timeSlack) // a start goes by dates, which may lag by that
		c.admin("PUT", objects+key, "1")
		pages, caughtUp := readFeed(c.first(), "all", map[string]any{"from": since, "from_leaders": true}, fmt.Sprint("Fletch-Clock: ", time.Now().Add(clocks.consumer).UnixMilli()))
		r.need(caughtUp, "the feed cannot be read: %s", pages)
		r.Check("FEED-9", strings.Contains(pages, key) || strings.Contains(pages, `"reason"`), "with the clocks %+v, a start from before a write has neither that nor a gap: %s", clocks, pages)
	}

	for _, p := range c.Members() {
		p.SetClock(10 * time.Minute)
	}
	for _, key := range []string{"price/early", "price/late"} {
		r.sleep(10 * time.Second)
		c.admin("PUT", objects+key, "10")
		c.admin("POST", "/v1/call/bad.spoil", `{"write":["`+key+`"]}`)
	}
	c.demand("FEED-9", "fletch revert --since 5s", exit(c.Command(c.first(), "revert", "--prefix", "price/", "--written-by", "bad", "--since", "5s")), 0)
	c.demand("FEED-9", "a key that was spoilt 10 s before", c.first().Do("GET", objects+"price/early", "").Answer, 200, `"value":0`)
	c.demand("FEED-9", "a key that was just spoilt", c.first().Do("GET", objects+"price/late", "").Answer, 200, `"value":10`)
}

// readFeed returns the text of all pages that one proxy gives from some start, with the values that were replaced.
func readFeed(p *rig.Proxy, feed string, read map[string]any, headers ...string) (pages string, caughtUp bool) {
	for range 20 {
		var page struct {
			Cursor   string
			CaughtUp bool `json:"caught_up"`
		}
		read["previous_values"] = true
		reply := p.Send(rig.Request{Method: "POST", Path: "/v1/feeds/" + feed + "/read", Body: load.JSON(read), Headers: headers, Patience: load.Timeout})
		if pages += reply.Body; reply.Status != 200 || !reply.Into(&page) || page.CaughtUp {
			return pages, page.CaughtUp
		}
		read["cursor"] = page.Cursor
		delete(read, "from")
	}
	return pages, false
}
