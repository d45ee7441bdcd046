package erasure

import (
	"bytes"
	"os"
	"testing"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

// shownBy reports whether a change of the key k keeps its value in a page, in a gift, and in the files of a disk that has missed its erasure.
func (c *cluster) shownBy(s *Service, version object.Version, at object.Millis) [3]bool {
	record, _ := (&changefeed.Record{At: at, Changes: []changefeed.Change{{Key: []byte("k"), Version: version, Value: []byte(secret)}}}).MarshalMsg(nil)
	page := &feedpage.Page{Records: [][]byte{record}, Cursor: &changefeed.Cursor{}}
	if err := s.MaskPage(c.t.Context(), page); err != nil {
		c.t.Fatal(err)
	}
	has := func(records []byte) bool { return bytes.Contains(records, []byte(secret)) }
	return [3]bool{has(page.Records[0]), has(s.Mask(record)), has(changefeed.NewMask(s.Owed(c.atlas).Erasures).Apply(record))}
}

// oldDisk starts the first proxy on a disk from before all erasures.
func (c *cluster) oldDisk() *Service {
	if err := os.Remove(c.proxies[0].file); err != nil {
		c.t.Fatal(err)
	}
	c.restart(0)
	return c.proxies[0].service
}

// withStored is oldDisk, among proxies whose ledgers have only some entry.
func (c *cluster) withStored(stored entry) *Service {
	for i, p := range c.proxies {
		if err := (&ledger{Entries: []entry{stored}, Done: stored.ID}).write(p.file); err != nil {
			c.t.Fatal(err)
		}
		c.start(i)
	}
	return c.oldDisk()
}

// Bugs 1485, 1730, 1731 and 1930.
func TestAnOldDiskBringsBackNoErasedValueWhateverItsDate(t *testing.T) {
	c := newCluster(t)
	dates := []object.Millis{1, c.now, c.now + day, c.now + 3*day}
	c.erase("k")
	c.now += 2 * day
	s := c.oldDisk()
	for _, at := range dates {
		if erased, later := c.shownBy(s, 6, at), c.shownBy(s, 7, at); erased != [3]bool{} || later != [3]bool{true, true, true} {
			t.Errorf("of the date %d, the erased value is shown %v, and a later one %v", at, erased, later)
		}
	}
}

func TestAnErasureOfAnEarlierReleaseKeepsToItsDates(t *testing.T) {
	c := newCluster(t)
	id, done := c.erase("k"), c.now
	c.now += 2 * day
	s := c.withStored(entry{ID: id, Key: "k", Through: 1 << 60, DoneAt: done, DoneIn: id, Misdated: []object.Span{{First: done + day, Last: done + day}}})
	for at, want := range map[object.Millis]bool{done: false, done + 1: true, done + day: false, done + day + 1: true} {
		if got := c.shownBy(s, 5, at); got != [3]bool{want, want, want} {
			t.Errorf("a change of %d ms after the erasure is shown %v", at-done, got)
		}
	}
}

// Bug 2280. A change that is dated in the future has not followed the erasure, whether or not that has a note of its date.
func TestAnErasureOfAnEarlierReleaseStillHidesAFutureDate(t *testing.T) {
	c := newCluster(t)
	id := c.erase("k")
	s := c.withStored(entry{ID: id, Key: "k", Through: 6, DoneAt: c.now, DoneIn: id})
	if erased, later := c.shownBy(s, 6, c.now+day), c.shownBy(s, 7, c.now+day); erased != [3]bool{} || later != [3]bool{true, true, true} {
		t.Errorf("the erased value is shown %v, and a later one %v", erased, later)
	}
}

func TestAnErasureEndsOnlyOnceItsKeysHolderHasAnswered(t *testing.T) {
	c := newCluster(t)
	c.last = 0
	id := c.begin("k")
	if _, known := c.proxies[0].service.entriesFor(c.atlas, id); known {
		t.Error("it would end with a version that nobody has checked")
	}
}

// An earlier release takes such a key, and its erasure would hold up all later ones.
func TestAnErasureOfAKeyInAnUnknownRegionNeedsNoHolder(t *testing.T) {
	c := newCluster(t)
	c.last = 0
	id := c.begin("k@atlantis")
	if entries, known := c.proxies[0].service.entriesFor(c.atlas, id); !known || entries[0].Through != 0 {
		t.Errorf("it ends with %+v: %v", entries, known)
	}
}
