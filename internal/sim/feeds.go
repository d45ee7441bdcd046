package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/feedpage"
)

// AddFeeds has change feeds created and read during a plan's faults.
func (p *Plan) AddFeeds() { p.Load.Consumers = newRng(p.Seed, feedStream).count(1, 4) }

// feedTrial creates a feed for each consumer of a trial, at some time amid its faults.
type feedTrial struct {
	cluster   *Cluster
	clients   *clients
	rng       rng
	creating  int
	broken    bool // some machine's files have been
	consumers []*Consumer
}

func newFeedTrial(c *Cluster, cs *clients) *feedTrial {
	if cs.Consumers > 0 {
		c.CheckFeeds()
	}
	return &feedTrial{cluster: c, clients: cs, rng: newRng(c.options.Seed, feedStream)}
}

// roomyFeed is the limit of a feed that must never drop a record.
const roomyFeed = 1 << 40

func (ft *feedTrial) start(count int, length time.Duration) {
	for i := range count {
		key := string(pick(ft.rng, ft.clients.keys...))
		feed := atlas.Feed{
			Name: fmt.Sprint("feed", i), Salt: ft.rng.Uint64(), Prefix: key[:pick(ft.rng, 0, 0, ft.rng.count(1, len(key)))],
			Keep: 100_000 * time.Hour, MaxBytes: pick[int64](ft.rng, roomyFeed, roomyFeed, roomyFeed, 8<<10),
		}
		options := ConsumerOptions{Snapshot: ft.rng.chance(0.5), Since: pick(ft.rng, changefeed.Oldest, changefeed.Now), PageBytes: pick(ft.rng, 500, 10<<10, 1<<20)}
		// One that sleeps through the faults needs all that repair has saved.
		pauseAfter := pick(ft.rng, ft.rng.between(0, length/2), never/2)
		ft.creating++
		ft.troubleDisks(newRng(feed.Salt, feedStream), length)
		for range 4 {
			ft.cluster.After(ft.rng.between(0, length), ft.scrubAndErase)
		}
		ft.cluster.After(pick(ft.rng, 0, ft.rng.between(0, length)), func() {
			ft.cluster.createFeed(feed, func(created atlas.Feed) {
				options.ReadsBack = true
				consumer := ft.cluster.Consume(created, options)
				ft.consumers = append(ft.consumers, consumer)
				ft.cluster.After(min(pauseAfter, length), func() {
					consumer.Paused = pauseAfter < length
					ft.creating--
				})
			})
		})
	}
}

// troubleDisks has the feeds' disks run low, stall or fail for a while, on few machines or on all.
func (ft *feedTrial) troubleDisks(d rng, length time.Duration) {
	c := ft.cluster
	for range d.count(0, 3) {
		start, share, kind := d.between(0, length), pick(d, 0.2, 0.6, 1), d.count(0, 2)
		c.After(start, func() {
			for _, m := range c.where(func(m *Machine) bool { return d.chance(share) && m.life.disk.feeds != nil }) {
				mend := func() { m.feedsLack, m.feedsStall = 0, false }
				switch {
				case kind == 0:
					m.SetFeedsLack(1 << 20)
				case kind == 1 || ft.broken: // records that no disk could take would wait for a restart
					m.StallFeeds(true)
				default:
					mend, ft.broken = m.BreakFeeds(), true
				}
				c.After(d.between(0, length-start), mend)
			}
		})
	}
}

// scrubAndErase has some proxies scrub their logs, and the key that was last deleted erased. Neither may disturb anything else.
func (ft *feedTrial) scrubAndErase() {
	c := ft.cluster
	for _, m := range c.where(func(m *Machine) bool { return m.Running() && ft.rng.chance(0.5) }) {
		m.process.accept(input{call: func(core *node.Node) { core.Scrub() }})
	}
	for _, w := range slices.Backward(c.checker.fed.writes) {
		if m := c.anyRunning(); len(w.value) == 0 && m.Running() {
			m.Command(atlas.Command{Erase: &atlas.Erasure{Key: w.key, Through: w.version}}, Timeout, func(node.CommandResult) {})
			return
		}
	}
}

func (ft *feedTrial) finish() error {
	c := ft.cluster
	if ft.creating > 0 && !c.Until(2*settleLimit, func() bool { return ft.creating == 0 }) {
		return errors.New("a feed is never confirmed")
	}
	for _, k := range ft.consumers {
		if err := k.Finish(); err != nil {
			return err
		}
		k.Paused = true
		for _, gap := range k.Gaps {
			if !c.atlas.IsLost(gap.Shelf) && (gap.Reason != feedpage.Dropped || k.feed.MaxBytes == roomyFeed) {
				return fmt.Errorf("%s has a gap that nothing explains: %+v", k.feed.Name, gap)
			}
		}
	}
	for _, k := range ft.consumers {
		if k.feed.MaxBytes != roomyFeed {
			continue
		} else if err := cmp.Or(c.Settle(settleLimit), c.checkCopies(&k.feed)); err != nil {
			return err
		}
	}
	return nil
}
