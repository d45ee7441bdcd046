package timed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// These follow the API's streams and the Go client.
const (
	reviewEvery    = 50 * time.Millisecond
	heartbeatEvery = time.Second
	// A pass makes so many writes, and then gives the core as long.
	writesAtOnce = 25
	// leaveAfter is how long a watcher stays with a proxy that is silent, or at which a key is stale.
	leaveAfter = 3 * time.Second
)

// watcher is a client with a stream. It belongs to the region of the proxy that it is at, or on its way to.
type watcher struct {
	*workload.Watcher
	trails [2]*watchers.Trail
	// leavesAt is never if it stays to the end.
	leavesAt time.Duration
	tries    int
	versions [2]object.Version // that it has been shown

	cursors           [2]watch.Cursor
	heardAt, doubtsAt time.Duration // doubtsAt is 0 unless its stream has a stale key
	doubted           [2]bool
}

// streams stands in for the API's: the watchers of one process, and the passes that write to them.
type streams struct {
	process *process
	all     []*watcher
	copies  map[object.Key]*watch.Copy
	// The pass under way began at began, is at all[next], and has made writes.
	began        time.Duration
	next, writes int
	told         int // those writes that had more than a heartbeat
	// A pass may begin at restedAt, if there is news. planned is when the next event is.
	restedAt, planned time.Duration
	news              bool
}

// planWatchers has every watcher arrive ahead of its first phase.
func (c *cluster) planWatchers() {
	all := c.layout.Watchers()
	for _, r := range c.regions {
		r.shoppers.recorder = watchers.NewRecorder(all, func(read history.Record) {
			if !c.config.SkipCheck {
				r.shoppers.records.add(read)
			}
		})
	}
	for i := range all {
		w := &watcher{Watcher: &all[i], leavesAt: never}
		if w.Last < len(c.layout.Phases)-1 {
			w.leavesAt = c.playAt + c.layout.Start(w.Last+1) + watchers.Linger
		}
		at := max(c.playAt+watchers.Arrives(&c.layout.Workload, w.Watcher, i, len(all)), c.now)
		w.trails = watchers.NewTrails(w.Watcher, at)
		c.watchers = append(c.watchers, w)
		c.regions[w.Region].queue.push(at, action(func() { c.connect(w, c.regions[w.Region]) }))
	}
}

// connect sends a watcher to its next proxy: three of its own region, and then one of the nearest.
func (c *cluster) connect(w *watcher, from *region) {
	const perRound = triesPerRegion + 1
	region := c.regions[w.Region].shoppers.routes.nearest[w.tries%perRound/triesPerRegion]
	n := c.seats[region][(w.Proxy+w.tries%perRound)%len(c.seats[region])]
	pause := min(time.Duration(w.tries)*50*time.Millisecond, time.Second)
	w.tries++
	from.schedule(n.region, from.now+pause+from.oneWay[region]+from.draw(hopDelay), action(func() {
		switch p := n.process; {
		case n.region.now >= w.leavesAt:
		case p == nil:
			c.connect(w, n.region)
		default:
			p.streams.accept(w)
		}
	}))
}

func (s *streams) accept(w *watcher) {
	p := s.process
	p.processor.inShell(inWatchers, httpCost)
	w.cursors = [2]watch.Cursor{watch.NewCursor(p.region.now), watch.NewCursor(p.region.now)}
	w.heardAt = p.region.now
	w.doubtsAt = 0
	w.doubted = [2]bool{}
	for _, key := range w.Keys {
		if s.copies[key] == nil {
			s.copies[key] = &watch.Copy{Key: key}
		}
	}
	if p.member.pauses > 0 {
		c := p.cluster // the process may exit meanwhile
		p.region.queue.push(p.region.now+leaveAfter, action(func() { c.connect(w, p.region) }))
		return
	}
	s.all = append(s.all, w)
	s.plan(p.region.now + reviewEvery)
	p.call(func(core *node.Node) {
		if core.Watch(w.Keys[:]) != nil {
			s.all = slices.DeleteFunc(s.all, func(other *watcher) bool { return other == w })
			p.cluster.connect(w, p.region)
		}
	})
}

// publish takes a round's copies, which are out at some time.
func (s *streams) publish(copies []watch.Copy, at time.Duration) {
	for _, latest := range copies {
		*s.copies[latest.Key] = latest
		s.news = true
	}
	if len(copies) > 0 && s.next == 0 {
		s.plan(max(at, s.restedAt))
	}
}

func (s *streams) plan(at time.Duration) {
	if s.planned == 0 || at < s.planned {
		s.planned = at
		s.process.region.queue.push(at, s)
	}
}

// happen is a part of a pass.
func (s *streams) happen() {
	p := s.process
	now := p.region.now
	if p.exited || now != s.planned {
		return
	}
	s.planned = 0
	if s.next == 0 {
		s.began = now
		s.writes = 0
		s.told = 0
		s.news = false
		s.all = slices.DeleteFunc(s.all, s.leaves)
	}
	before := s.writes
	for ; p.member.pauses == 0 && s.next < len(s.all) && s.writes-before < writesAtOnce; s.next++ {
		s.write(s.all[s.next], p.processor.shellFreeAt(now)+p.processor.shell)
	}
	if s.writes > before {
		p.nudge() // which turns the work into time
	}
	if p.member.pauses == 0 && s.next < len(s.all) {
		s.plan(now + 2*writesAtOnce*eventCost)
		return
	}
	s.next = 0
	s.restedAt = max(now+1, s.began+api.PassLength(s.told, s.told, p.processor.load))
	if s.news {
		s.plan(s.restedAt)
	} else if len(s.all) > 0 {
		s.plan(max(s.restedAt, now+reviewEvery))
	}
}

// leaves sends a watcher away if it is time.
func (s *streams) leaves(w *watcher) bool {
	p := s.process
	now := p.region.now
	if now < w.leavesAt && now-w.heardAt < leaveAfter && (w.doubtsAt == 0 || now-w.doubtsAt < leaveAfter) {
		return false
	}
	p.call(func(core *node.Node) { core.Unwatch(w.Keys[:]) })
	if now < w.leavesAt {
		s.lose(w)
	}
	return true
}

func (s *streams) lose(w *watcher) {
	for _, t := range w.trails {
		t.SetStale(true)
	}
	s.process.cluster.connect(w, s.process.region)
}

// write tells a watcher what is due. It leaves at some time.
func (s *streams) write(w *watcher, at time.Duration) {
	p, due := s.process, false
	now := p.region.now
	at += p.region.oneWay[w.Region] + hopDelay.mean
	for i, key := range w.Keys {
		latest := s.copies[key]
		for event := w.cursors[i].Next(latest, now); event != watch.Nothing; event = w.cursors[i].Next(latest, now) {
			due = true
			if event != watch.Object {
				w.doubted[i] = event == watch.Stale
			} else if latest.Version != w.versions[i] {
				w.versions[i] = latest.Version
				p.region.shoppers.recorder.Shown(w.trails[i], latest.Visible(), at)
				p.processor.shell += p.processor.charge(inWatchers, time.Duration(len(latest.Value))*networkByteCost)
			}
			w.trails[i].SetStale(w.doubted[i])
		}
	}
	if w.doubted == [2]bool{} {
		w.doubtsAt = 0
	} else if w.doubtsAt == 0 {
		w.doubtsAt = now
	}
	if due {
		s.told++
	}
	if due || now-w.heardAt >= heartbeatEvery {
		w.heardAt = now
		s.writes++
		p.processor.inShell(inWatchers, eventCost)
	}
}

// dismissWatchers gives them time to catch up after the play, and sends them home.
func (c *cluster) dismissWatchers(ctx context.Context) error {
	if len(c.watchers) == 0 {
		return nil
	}
	waits := func(w *watcher) bool { return w.leavesAt == never && (!w.trails[0].Live() || !w.trails[1].Live()) }
	pass := func(d time.Duration) error {
		end := c.now + d
		return c.runUntil(ctx, never/2, "the watchers", func() bool { return c.now >= end })
	}
	var err error
	for end := c.now + watchers.Patience; err == nil && c.now < end && slices.ContainsFunc(c.watchers, waits); {
		err = pass(100 * time.Millisecond)
	}
	err = errors.Join(err, pass(watchers.Linger))
	for _, w := range c.watchers {
		w.leavesAt = min(w.leavesAt, c.now)
		c.regions[w.Region].shoppers.recorder.Left(w.trails[:]...)
	}
	return err
}

func (c *cluster) tallyWatchers() {
	var parts []watchers.Part
	for _, r := range c.regions {
		parts = append(parts, watchers.Part{Notes: r.shoppers.recorder.Notes(), Start: c.playAt})
	}
	for _, violation := range watchers.Tally(&c.layout.Workload, parts, c.report.Phases) {
		c.fail(errors.New(violation))
	}
}
