package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// fedWrites has every write that has committed, to hold the change feeds against. It goes
// by the writes themselves, and not by what the logs say that they publish.
type fedWrites struct {
	kept   bool // nothing is noted until this is set
	writes []fedWrite
	byName map[written]int
	marks  []fedMark
}

type fedWrite struct {
	written
	shelf  object.ShelfID
	value  []byte
	before object.Value
	// merged is set if the entry has left out earlier writes to the key.
	merged bool
}

// fedMark says that a shelf's marker for some cuts came after so many writes, of all shelves.
type fedMark struct {
	shelf          object.ShelfID
	after, through atlas.Version
	writes         int
}

func (f *fedWrites) noteWrite(id object.ShelfID, before, after *object.Object) {
	if f.kept {
		name := written{after.Key, after.Version}
		f.byName[name] = len(f.writes)
		f.writes = append(f.writes, fedWrite{name, id, after.Value, before.Visible(), after.Version != before.Version+1})
	}
}

func (f *fedWrites) noteMark(s *shelf.State, mark *shelf.Mark) {
	if f.kept && mark != nil {
		f.marks = append(f.marks, fedMark{s.ID, s.Cut, mark.Cut, len(f.writes)})
	}
}

// CheckFeeds has all writes from now on remembered, as consumers need.
func (c *Cluster) CheckFeeds() { c.checker.fed = fedWrites{kept: true, byName: map[written]int{}} }

// mustHaveCommitted checks a record that a consumer has got.
func (w *checker) mustHaveCommitted(r *changefeed.Record) {
	outcome, ran := w.outcome(r.ID)
	for i := range r.Changes {
		c := &r.Changes[i]
		at, committed := w.fed.byName[written{object.Key(c.Key), c.Version}]
		if len(w.void) > 0 && (!committed || !ran) { // the checker no longer follows a lost shelf
			continue
		}
		if !committed || !ran || !c.Deleted() && !slices.Contains(outcome.Versions, c.Version) {
			violate("a feed has version %d of %s by operation %v, which has not committed", c.Version, c.Key, r.ID)
		}
		truth := &w.fed.writes[at]
		if !c.Erased && !bytes.Equal(c.Value, truth.value) || c.Previous != truth.before.Version ||
			!c.PreviousErased && !bytes.Equal(c.AppendPrevious(nil), truth.before.JSON) {
			violate("a feed has version %d of %s as %s, and not as %s", c.Version, c.Key, brief(c), brief(truth.value))
		}
	}
}

// atCut has the objects under a prefix as the writes before a cut's markers have left them.
func (f *fedWrites) atCut(cut atlas.Version, prefix string) map[object.Key]object.Value {
	before := map[object.ShelfID]int{}
	for _, m := range f.marks {
		if m.after < cut && cut <= m.through {
			before[m.shelf] = m.writes
		}
	}
	objects := map[object.Key]object.Value{}
	for i, w := range f.writes {
		count, marked := before[w.shelf]
		if !marked { // it has ended before the cut, or opened after all its markers
			count = slices.Min(slices.Collect(maps.Values(before)))
		}
		if i < count && strings.HasPrefix(string(w.key), prefix) && w.version > objects[w.key].Version {
			objects[w.key] = object.Value{Version: w.version, JSON: w.value}
		}
	}
	return objects
}

// checkCopies is for a cluster that is settled and quiet, and a feed that has dropped nothing: each voter must have
// every record of its shelf, and of those that have retired into that.
func (c *Cluster) checkCopies(feed *atlas.Feed) error {
	for i := range c.atlas.Shelves {
		s := &c.atlas.Shelves[i]
		heir := s
		for heir != nil && heir.Ended() {
			heir = c.atlas.Shelf(heir.Successor)
		}
		if heir == nil || s.State == atlas.Lost {
			continue
		}
		length, has := s.Remains.Length(feed.ID), map[*Machine]uint64{}
		keepers := c.where(func(m *Machine) bool { return c.member(m) && slices.Contains(heir.Voters, m.ID()) })
		for _, m := range keepers {
			var end uint64
			has[m], end = m.process.records(feed, s.ID)
			length = max(length, end)
		}
		for _, m := range keepers {
			if has[m] < length {
				return fmt.Errorf("the cluster is settled, but %s lacks record %d of the %d that shelf %d has in %s", m, has[m], length, s.ID, feed.Name)
			}
		}
	}
	return nil
}

// records counts those of a stream that a process has without a break, and those that it knows of.
func (p *process) records(feed *atlas.Feed, id object.ShelfID) (unbroken, known uint64) {
	for {
		want := changefeed.Want{Shelf: id, From: changefeed.Position{Next: unbroken}, Bytes: changefeed.MaxPageBytes}
		b := p.feeds.keeper.Answer(p.atlas, p.life.id, &changefeed.Question{Feed: feed.ID, Wants: []changefeed.Want{want}}, p.feedTime()).Batches[0]
		if len(b.Records) == 0 {
			return unbroken, b.To.Next
		}
		unbroken = b.To.Next
	}
}
