package sim

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/feedpage"
)

// feedFiles implements changefeed.Files. A power cut leaves the names as they are or as they were
// at the last sync, and of each file what was synced and some more.
type feedFiles struct {
	named, durable map[string]*feedFile
	// broken tears every write, and fails every sync.
	broken bool
}

var errFeedFiles = errors.New("the feeds' folder is broken")

type feedFile struct {
	data   []byte
	synced int
}

func newFeedFiles() *feedFiles {
	return &feedFiles{named: map[string]*feedFile{}, durable: map[string]*feedFile{}}
}

func (f *feedFiles) clone() *feedFiles {
	c := newFeedFiles()
	if f != nil {
		for name, file := range f.named {
			c.named[name] = &feedFile{slices.Clip(file.data), len(file.data)}
		}
	}
	c.durable = maps.Clone(c.named)
	return c
}

func (f *feedFiles) cutPower(d rng) {
	if len(f.named) > 0 && d.chance(0.5) {
		f.named = maps.Clone(f.durable)
	}
	for _, name := range slices.Sorted(maps.Keys(f.named)) {
		file := f.named[name]
		file.data = slices.Clip(file.data[:d.count(file.synced, len(file.data))])
	}
}

func (f *feedFiles) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, file := range f.named {
		sizes[name] = int64(len(file.data))
	}
	return sizes, nil
}

func (f *feedFiles) Append(name string, data []byte) error {
	if f.named[name] == nil {
		f.named[name] = &feedFile{}
	}
	if f.broken {
		f.named[name].data = append(f.named[name].data, data[:len(data)/2]...)
		return errFeedFiles
	}
	f.named[name].data = append(f.named[name].data, data...)
	return nil
}

func (f *feedFiles) ReadAt(name string, into []byte, offset int64) error {
	if f.named[name] == nil {
		return changefeed.ErrNoFile
	}
	copy(into, f.named[name].data[offset:int(offset)+len(into)])
	return nil
}

func (f *feedFiles) Rename(from, to string) error {
	f.named[to] = f.named[from]
	return f.Remove(from)
}

func (f *feedFiles) Remove(name string) error {
	delete(f.named, name)
	return nil
}

func (f *feedFiles) Sync(names []string) error {
	if f.broken {
		return errFeedFiles
	}
	for _, name := range names {
		f.named[name].synced = len(f.named[name].data)
	}
	f.durable = maps.Clone(f.named)
	return nil
}

// feedShell stands in for package feeds of the shell.
type feedShell struct {
	store  *changefeed.Store
	keeper *changefeed.Keeper
	tended bool
	silent map[object.ProxyID]time.Duration // until when
}

const (
	feedPatience = 1500 * time.Millisecond
	feedSilence  = 3 * time.Second
)

func (p *process) openFeeds() *changefeed.Recorder {
	store, err := changefeed.Open(p.life.disk.feeds)
	if err != nil {
		violate("%s cannot open its feeds: %v", p.machine, err)
	}
	part := func(cut atlas.Version, id object.ShelfID) *backup.Part { return p.core.Part(cut, id) }
	p.feeds = feedShell{store: store, keeper: changefeed.NewKeeper(p.life.id, store, part), silent: map[object.ProxyID]time.Duration{}}
	return changefeed.NewRecorder(store)
}

// tendFeeds starts the timers once there is anything for them to do.
func (p *process) tendFeeds() {
	if !p.feeds.tended && !p.feeds.store.Idle() {
		p.feeds.tended = true
		p.maintainFeeds()
		p.offerFeeds()
	}
}

func (p *process) feedTime() object.Millis { return p.core.Stats().Wall }

func (p *process) maintainFeeds() {
	p.after(changefeed.MaintainEvery+p.machine.diskDelay, p.maintainFeeds)
	if p.paused || p.machine.feedsStall {
		return
	}
	spare := cmp.Or(-p.machine.feedsLack, math.MaxInt32)
	if err := p.feeds.store.Maintain(p.atlas, p.feedTime(), spare); err != nil && !errors.Is(err, errFeedFiles) {
		violate("%s cannot maintain its feeds: %v", p.machine, err)
	}
}

func (p *process) offerFeeds() {
	p.after(changefeed.OfferEvery, p.offerFeeds)
	if !p.paused {
		for _, ask := range p.feeds.keeper.Offers(p.atlas, p.feedTime()) {
			p.repairFeeds(ask)
		}
	}
}

func (p *process) repairFeeds(ask changefeed.Ask) {
	p.askKeeper(ask, func(answer *changefeed.Answer) {
		if answer == nil {
			return
		}
		if next := p.feeds.keeper.Give(ask, answer); next != nil {
			p.repairFeeds(changefeed.Ask{To: ask.To, Question: next})
		}
	})
}

// askKeeper calls back with nil if no answer comes in time. The question and the answer get through if a harmless message would.
func (p *process) askKeeper(ask changefeed.Ask, done func(*changefeed.Answer)) {
	c, to, over := p.cluster, p.cluster.lifeOf(ask.To), false
	end := func(answer *changefeed.Answer) {
		if !over {
			over = true
			done(answer)
		}
	}
	p.after(feedPatience, func() { end(nil) })
	if to != p.life && (!reachable(p.atlas, ask.To) || !c.passes(p.machine, to.machine, &wire.WhoLeads{})) {
		return
	}
	c.After(c.delay(p.machine, to.machine), func() {
		other := to.machine.process
		if other == nil || other.life != to || other.paused || !reachable(other.atlas, p.life.id) {
			return
		}
		other.answerKeeper(p.life.id, ask.Question, func(answer *changefeed.Answer) {
			if to == p.life || c.passes(to.machine, p.machine, &wire.WhoLeads{}) {
				p.after(c.delay(to.machine, p.machine), func() { end(answer) })
			}
		})
	})
}

// answerKeeper calls back once the core has given the proofs and witnesses that a question needs, or has had its time for them.
func (p *process) answerKeeper(from object.ProxyID, q *changefeed.Question, done func(*changefeed.Answer)) {
	forShelves(p, p.feeds.keeper.ToProve(q), changefeed.ProofPatience, (*node.Node).ProveFeedEnd, func(proofs map[object.ShelfID]atlas.Version) {
		answer := changefeed.Proofs(proofs).Limit(q, p.feeds.keeper.Answer(p.atlas, from, q, p.feedTime()))
		forShelves(p, answer.ToWitness(q), changefeed.WitnessPatience, (*node.Node).AwaitWitness, func(witnessed map[object.ShelfID]bool) {
			done(answer.OnlyWitnessed(q, witnessed))
		})
	})
}

// forShelves asks the core about several shelves at once, and calls back with the results that come in time.
func forShelves[T any](p *process, shelves []object.ShelfID, timeout time.Duration, ask func(*node.Node, object.ShelfID, func(T)), done func(map[object.ShelfID]T)) {
	results, left := map[object.ShelfID]T{}, len(shelves)
	end := sync.OnceFunc(func() { done(results) })
	if left == 0 {
		end()
		return
	}
	p.after(timeout, end)
	for _, id := range shelves {
		p.accept(input{call: func(core *node.Node) {
			ask(core, id, func(result T) {
				results[id] = result
				if left--; left == 0 {
					p.after(0, end)
				}
			})
		}})
	}
}

// StallFeeds stops the machine from maintaining its feeds' files, or lets it again. Its log is not affected.
func (m *Machine) StallFeeds(stalled bool) { m.feedsStall = stalled }

// SetFeedsLack has the machine's disk lack some bytes of its reserve, whatever its feeds give up. With 0 it has room again.
func (m *Machine) SetFeedsLack(bytes int64) { m.feedsLack = bytes }

// BreakFeeds has all writes to the feeds' files of the machine's disk fail, until they are mended. Its log is not affected.
func (m *Machine) BreakFeeds() (mend func()) {
	files := m.life.disk.feeds
	files.broken = true
	return func() { files.broken = false }
}

// FeedBytes is the size of the feeds' files on the machine's disk.
func (m *Machine) FeedBytes() (bytes int) {
	for _, file := range m.life.disk.feeds.named {
		bytes += len(file.data)
	}
	return bytes
}

// makePage carries out a read. It never calls back if the process ends.
func (p *process) makePage(read *feedpage.Read, done func(*feedpage.Page)) {
	asks := read.Next()
	if len(asks) == 0 {
		done(read.Page())
	}
	left := len(asks)
	for _, ask := range asks {
		p.askKeeper(ask, func(answer *changefeed.Answer) {
			if answer != nil {
				read.Hear(ask, answer)
			} else {
				p.feeds.silent[ask.To] = p.cluster.now + feedSilence
			}
			left--
			if left == 0 {
				p.makePage(read, done)
			}
		})
	}
}
