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
	"github.com/halden-market/fletch/internal/watchcursor"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// These follow the API's streams and the Go client.
const (
	reviewEvery    = 50 * time.Millisecond
	heartbeatEvery = time.Second
	// A pass does so much work at once. It then gives the core as long, unless the last pass took borrowAbove and it has a processor of its own.
	workAtOnce, borrowAbove = 400 * us, 10 * time.Millisecond
	// changeBytes is about what a block's change takes, and writeBytes the most of one write.
	changeBytes, writeBytes = 25, 8 << 10
	// mostTrails bounds the keys that are followed one by one. Beyond that, each watcher stands for several of her kind.
	mostTrails = 1 << 20
	// leaveAfter is how long a watcher stays with a proxy that is silent, or at which a key is stale.
	leaveAfter = 3 * time.Second
)

// watcher is a client with a stream. It belongs to the region of the proxy that it is at, or on its way to.
type watcher struct {
	*workload.Watcher
	// weight is how many she stands for. They share her fate, and each has her costs.
	weight int
	trails []*watchers.Trail // nil for a visitor
	// leavesAt is never if it stays to the end.
	cameAt, leavesAt time.Duration
	tries            int
	versions         []object.Version // that it has been shown

	cursors           []watchcursor.Cursor
	copies            []*watch.Copy
	heardAt, doubtsAt time.Duration // doubtsAt is 0 unless its stream has a stale key
	doubted           []bool
}

func newWatcher(w *workload.Watcher, at time.Duration) *watcher {
	keys := len(w.Keys)
	return &watcher{
		Watcher: w, weight: 1, cameAt: at, leavesAt: never,
		versions: make([]object.Version, keys), cursors: make([]watchcursor.Cursor, keys), copies: make([]*watch.Copy, keys), doubted: make([]bool, keys),
	}
}

// streams stands in for the API's: the watchers of one process, and the passes that write to them.
type streams struct {
	process *process
	all     []*watcher
	copies  map[object.Key]*watch.Copy
	// The pass under way began at began, is at all[next], and has done some work.
	began, work  time.Duration
	next         int
	told, events int // its writes that had more than a heartbeat, and their events
	borrows      bool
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
	keys := 0
	for i := range all {
		keys += len(all[i].Keys)
	}
	type group struct {
		kind        workload.WatcherKind
		first, last int
	}
	latest := map[group]*watcher{}
	for i := range all {
		g := group{all[i].Kind(), all[i].First, all[i].Last}
		if w := latest[g]; w != nil && w.weight*mostTrails < keys {
			w.weight++
			w.trails[0].Watchers++
			continue
		}
		w := newWatcher(&all[i], max(c.playAt+watchers.Arrives(&c.layout.Workload, &all[i], i, len(all)), c.now))
		if w.Last < len(c.layout.Phases)-1 {
			w.leavesAt = c.playAt + c.layout.Start(w.Last+1) + watchers.Linger
		}
		w.trails = watchers.NewTrails(w.Watcher, w.cameAt)
		latest[g] = w
		c.watchers = append(c.watchers, w)
		c.regions[w.Region].queue.push(w.cameAt, action(func() {
			c.connect(w, c.regions[w.Region])
			c.planVisit(w, c.playAt+c.layout.Start(w.First))
		}))
	}
}

// planVisit sends the visitors that come beside a watcher after some time.
func (c *cluster) planVisit(beside *watcher, after time.Duration) {
	if beside.VisitEvery == 0 {
		return
	}
	home := c.regions[beside.Region]
	at := after + time.Duration(home.rand.ExpFloat64()*float64(beside.VisitEvery)/float64(beside.weight))
	if at < c.playAt+c.layout.Start(beside.Last+1) {
		home.queue.push(at, action(func() {
			visitor := newWatcher(beside.Watcher, at)
			c.connect(visitor, home)
			c.planVisit(beside, at)
		}))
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
	cost := httpCost + time.Duration(len(w.Keys))*watchKeyCost
	p.processor.inShell(inWatchers, cost)
	if w.weight > 1 { // the others would come one by one, and not hold up a round together
		cost *= time.Duration(w.weight - 1)
		p.processor.aside += cost
		p.processor.inBackground(inWatchers, cost, p.region.now)
	}
	w.heardAt = p.region.now
	w.doubtsAt = 0
	for i, key := range w.Keys {
		if s.copies[key] == nil {
			s.copies[key] = &watch.Copy{Key: key}
		}
		w.cursors[i], w.copies[i], w.doubted[i] = watchcursor.New(p.region.now), s.copies[key], false
	}
	if p.member.pauses > 0 {
		c := p.cluster // the process may exit meanwhile
		p.region.queue.push(p.region.now+leaveAfter, action(func() { c.connect(w, p.region) }))
		return
	}
	s.all = append(s.all, w)
	s.plan(p.region.now + reviewEvery)
	p.call(func(core *node.Node) {
		if core.Watch(w.Keys) != nil {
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
		s.borrows = s.work >= borrowAbove
		s.work, s.told, s.events = 0, 0, 0
		s.news = false
		s.all = slices.DeleteFunc(s.all, s.leaves)
	}
	before := s.work
	for ; p.member.pauses == 0 && s.next < len(s.all) && s.work-before < workAtOnce; s.next++ {
		at := now
		if !s.borrows {
			at = p.processor.shellFreeAt(now) + p.processor.shell
		}
		s.write(s.all[s.next], at+s.work-before)
	}
	if resumeAt := s.charge(s.work - before); p.member.pauses == 0 && s.next < len(s.all) {
		s.plan(resumeAt)
		return
	}
	s.next = 0
	s.restedAt = max(now+1, s.began+api.PassLength(s.told, s.events, p.processor.load))
	if s.news {
		s.plan(s.restedAt)
	} else if len(s.all) > 0 {
		s.plan(max(s.restedAt, now+reviewEvery))
	}
}

// charge turns some work of a pass into time, and returns when the pass may go on.
func (s *streams) charge(work time.Duration) time.Duration {
	p := s.process
	switch {
	case work == 0:
	case s.borrows:
		p.processor.aside += work
		return p.processor.inBackground(inWatchers, work, p.region.now)
	default:
		p.processor.inShell(inWatchers, work)
		p.nudge()
	}
	return p.region.now + 2*work
}

// leaves sends a watcher away if it is time.
func (s *streams) leaves(w *watcher) bool {
	p := s.process
	now := p.region.now
	if now < w.leavesAt && now-w.heardAt < leaveAfter && (w.doubtsAt == 0 || now-w.doubtsAt < leaveAfter) {
		return false
	}
	p.call(func(core *node.Node) { core.Unwatch(w.Keys) })
	if now < w.leavesAt {
		s.lose(w)
	}
	return true
}

func (s *streams) lose(w *watcher) {
	for _, t := range w.trails {
		t.SetStale(true, s.process.region.now)
	}
	s.process.cluster.connect(w, s.process.region)
}

// write tells a watcher what is due. It leaves at some time.
func (s *streams) write(w *watcher, at time.Duration) {
	p := s.process
	now := p.region.now
	at += p.region.oneWay[w.Region] + hopDelay.mean
	events, bytes := 0, 0
	for i, latest := range w.copies {
		had := w.cursors[i].Version()
		for event := w.cursors[i].Next(latest, now); event != watchcursor.Nothing; event = w.cursors[i].Next(latest, now) {
			events++
			bytes += changeBytes
			if event == watchcursor.Object && had == 0 {
				bytes += len(latest.Value)
			}
			w.take(i, event, p.region.shoppers.recorder, at)
		}
	}
	if !slices.Contains(w.doubted, true) {
		w.doubtsAt = 0
	} else if w.doubtsAt == 0 {
		w.doubtsAt = now
	}
	s.told += min(events, 1) * w.weight
	s.events += events * w.weight
	if events > 0 || now-w.heardAt >= heartbeatEvery {
		w.heardAt = now
		each := time.Duration(1+bytes/writeBytes)*eventCost + time.Duration(len(w.Keys))*watchedKeyCost + time.Duration(bytes)*networkByteCost
		s.work += time.Duration(w.weight) * each
	}
}

// take records an event of a watcher's ith key.
func (w *watcher) take(i int, event watchcursor.Event, recorder *watchers.Recorder, at time.Duration) {
	latest := w.copies[i]
	news := event == watchcursor.Object && latest.Version != w.versions[i]
	if news {
		w.versions[i] = latest.Version
	} else if event != watchcursor.Object {
		w.doubted[i] = event == watchcursor.Stale
	}
	switch {
	case w.trails != nil:
		if news {
			recorder.Shown(w.trails[i], latest.Visible(), at)
		}
		w.trails[i].SetStale(w.doubted[i], at)
	case news && w.leavesAt == never:
		if i == int(w.cameAt)%len(w.Keys) {
			recorder.ShownFirst(latest.Key, latest.Visible(), w.cameAt, at)
		}
		if !slices.Contains(w.versions[i:], 0) && !slices.Contains(w.versions, 0) {
			recorder.Visited(w.cameAt, at)
			w.leavesAt = at
		}
	}
}

// dismissWatchers gives them time to catch up after the play, and sends them home.
func (c *cluster) dismissWatchers(ctx context.Context) error {
	if len(c.watchers) == 0 {
		return nil
	}
	waits := func(w *watcher) bool {
		return w.leavesAt == never && slices.ContainsFunc(w.trails, func(t *watchers.Trail) bool { return !t.Live() })
	}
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
		c.regions[w.Region].shoppers.recorder.Left(w.trails...)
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
