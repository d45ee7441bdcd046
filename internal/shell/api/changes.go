package api

import (
	"cmp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/patch"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// A stream may ask for changes. It then gets a patch from the state that it was last sent, in place of
// a whole new one. Its cursor has that state's version, and a version stands for one value, so all streams that
// have got as far share one patch, whatever else they watch. A patch is only a shorter way to write an
// object event: it is due when that would be, and counts for leases as that would. Whoever has no
// state, or one that is no longer kept, gets the whole.

const (
	// baseLife is how long a state is kept once there is a newer one. A stream that is further behind has lost its lease.
	baseLife = watchcursor.LiveFor
	// mostBaseBytes bounds those of all keys. Each counts twice, for its patch, and baseOverhead more.
	mostBaseBytes, baseOverhead = 32 << 20, 128
)

// base is an earlier state of a topic, which some stream has been sent.
type base struct {
	version  object.Version
	value    []byte
	outdated time.Duration // since when
	// change makes the topic's present state of it. It is nil until it is needed, and empty if the whole state is shorter.
	change []byte
}

// usualChange is a topic's change that was last asked for. Streams have their turns in the same order in each
// pass, so the next one has most likely got as far as the last.
type usualChange struct {
	version object.Version // that it starts from
	change  []byte
}

// changeFrom returns the growth of the version, the patch, and the end of an event. It is empty if the whole state must be sent.
func (t *topic) changeFrom(version object.Version, count *tally) []byte {
	for i := len(t.bases) - 1; i >= 0; i-- {
		if b := &t.bases[i]; b.version == version {
			if b.change == nil {
				b.change = encodeChange(b, &t.shown)
				count.compared += len(b.value) + len(t.shown.Value)
			}
			t.usual = usualChange{version, b.change}
			return b.change
		}
	}
	return nil
}

func encodeChange(from *base, to *watch.Copy) []byte {
	if to.Exists() && utf8.Valid(from.value) && utf8.Valid(to.Value) { // or a client's decoder would change their lengths
		b := patch.Append(patch.AppendNumber(make([]byte, 0, 32), uint64(to.Version-from.version)), from.value, to.Value)
		if len(b) < len(to.Key)+len(to.Value) {
			return append(b, endOfEvent...)
		}
	}
	return []byte{}
}

func (t *topic) baseBytes() (bytes int) {
	for i := range t.bases {
		bytes += 2*len(t.bases[i].value) + baseOverhead
	}
	return bytes
}

// history is the topics that have bases. Only the writer uses it.
type history []*topic

// advance gives a topic its latest copy.
func (h *history) advance(t *topic, now time.Duration) {
	if t.latest.Version != t.shown.Version {
		for i := range t.bases {
			t.bases[i].change = nil
		}
		if t.wanted && t.shown.Exists() {
			if len(t.bases) == 0 {
				*h = append(*h, t)
			}
			t.bases = append(t.bases, base{version: t.shown.Version, value: t.shown.Value, outdated: now})
		}
		t.encoded, t.wanted, t.usual = nil, false, usualChange{}
	}
	t.shown = t.latest
}

// trim forgets the bases that are too old. If the rest do not fit, the topics that have most lose theirs.
func (h *history) trim(now time.Duration) {
	bytes := 0
	for _, t := range *h {
		t.bases = slices.DeleteFunc(t.bases, func(b base) bool { return now-b.outdated > baseLife })
		t.usual = usualChange{} // its base may go
		bytes += t.baseBytes()
	}
	if bytes > mostBaseBytes {
		slices.SortFunc(*h, func(a, b *topic) int { return cmp.Compare(b.baseBytes(), a.baseBytes()) })
	}
	for i := 0; bytes > mostBaseBytes; i++ {
		bytes -= (*h)[i].baseBytes()
		(*h)[i].bases = nil
	}
	*h = slices.DeleteFunc(*h, func(t *topic) bool { return len(t.bases) == 0 })
}

// changeHeadBytes is the most that appendChange adds. A key's place has two digits at most.
const changeHeadBytes, changesEvent = len(changesEvent) + 2, "event: changes\ndata: "

// appendChange begins a change of a stream's key, by the number of keys that it skips. It shares the event of
// the key previous, with which b must end, unless that is -1.
func appendChange(b []byte, previous, key int) []byte {
	gap := key - previous - 1
	if previous < 0 {
		b = append(b, changesEvent...)
	} else {
		b = b[:len(b)-len(endOfEvent)]
	}
	return patch.AppendNumber(b, uint64(gap))
}
