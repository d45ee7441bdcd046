package erasure

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"math"
	"path/filepath"
	"slices"
	"sort"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// LedgerFile is the ledger's name in a data folder.
const LedgerFile = "erasures"

// remembered is how many erasures a ledger keeps.
const remembered = 16384

// ledger has the erasures that some proxy has done, for after the atlas has dropped them. It is never changed once it is shared.
//
// Invariant: it has every erasure after Forgotten and up to its last, by ascending ID, but for those that a later one of the same key has replaced.
type ledger struct {
	Forgotten atlas.Version `json:"forgotten"`
	Entries   []entry       `json:"erasures"`
	// Done is the last that this disk has had.
	Done atlas.Version `json:"done"`
	// Cleared is the last whose receipts this disk has outlasted (agreement.go).
	Cleared atlas.Version `json:"cleared,omitempty"`

	mask changefeed.Mask
}

type entry struct {
	ID      atlas.Version  `json:"id"`
	Key     object.Key     `json:"key"`
	Through object.Version `json:"through"`
	// DoneAt is anyDate, unless an earlier release has made the entry. That one's Through may be any number, so it covers
	// only the changes that are dated up to DoneAt, within Misdated, or in the future.
	DoneAt object.Millis `json:"done_at"`
	// DoneIn is the atlas at which some proxy had done it. It does not concern later cuts.
	DoneIn   atlas.Version `json:"done_in"`
	Misdated []object.Span `json:"misdated,omitempty"`
}

// anyDate has earlier releases go by versions alone too, and they pass it on unchanged.
const anyDate object.Millis = math.MaxInt64

func (l *ledger) last() atlas.Version {
	if len(l.Entries) == 0 {
		return l.Forgotten
	}
	return l.Entries[len(l.Entries)-1].ID
}

// after returns the entries that follow some ID.
func after(entries []entry, id atlas.Version) []entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].ID > id }):]
}

func erasuresOf(entries []entry) []atlas.Erasure {
	erasures := make([]atlas.Erasure, len(entries))
	for i, e := range entries {
		erasures[i] = atlas.Erasure{ID: e.ID, Key: e.Key, Through: e.Through}
		if e.DoneAt != anyDate {
			erasures[i].Dates = &object.Dates{Through: e.DoneAt, Later: e.Misdated}
		}
	}
	return erasures
}

// with returns a ledger that also has some entries, which leave out nothing after its last but what has been forgotten.
func (l *ledger) with(entries []entry, forgotten atlas.Version) *ledger {
	next := &ledger{Forgotten: l.Forgotten, Entries: slices.Concat(l.Entries, after(entries, l.last())), Done: l.Done, Cleared: l.Cleared}
	if forgotten > l.last() {
		next.Forgotten = forgotten
	}
	if excess := len(next.Entries) - remembered; excess > 0 {
		next.Forgotten = max(next.Forgotten, next.Entries[excess-1].ID)
	}
	next.Entries = after(next.Entries, next.Forgotten)
	next.mask = changefeed.NewMask(erasuresOf(next.Entries))
	return next
}

// maskOfCut is for the objects of a snapshot, which have no dates.
func (l *ledger) maskOfCut(cut atlas.Version) changefeed.Mask {
	var since []entry
	for _, e := range l.Entries {
		if e.DoneIn >= cut {
			since = append(since, e)
		}
	}
	return changefeed.NewMask(erasuresOf(since))
}

// doubtfulInCut covers every version of the keys that were erased after a cut. An erasure's version is too low if feeds had
// dropped the key's delete. So an object that it does not cover may have an erased value or a later one, and can be neither shown nor hidden.
func (l *ledger) doubtfulInCut(cut atlas.Version) changefeed.Mask {
	var since []atlas.Erasure
	for _, e := range l.Entries {
		if e.ID >= cut {
			since = append(since, atlas.Erasure{Key: e.Key, Through: math.MaxUint64})
		}
	}
	return changefeed.NewMask(since)
}

// ledgerFile has a checksum, since a wrong digit would hide values that nobody has erased.
type ledgerFile struct {
	Ledger   json.RawMessage `json:"ledger"`
	Checksum uint32          `json:"crc32"`
}

func (l *ledger) write(path string) error {
	text, _ := json.Marshal(l) // it has only numbers and strings
	return statefile.Write(path, ledgerFile{text, crc32.ChecksumIEEE(text)})
}

// readLedger returns an empty one if there is no file, and also with any error.
func readLedger(path string) (*ledger, error) {
	var file ledgerFile
	var l ledger
	if found, err := statefile.Read(path, &file); !found {
		return &ledger{}, err
	}
	if crc32.ChecksumIEEE(file.Ledger) != file.Checksum || json.Unmarshal(file.Ledger, &l) != nil {
		return &ledger{}, errors.New(path + " is damaged")
	}
	return l.with(nil, 0), nil
}

// InFolder returns the erasures that a stopped proxy knew to have been done somewhere, and the ID of the last that it had done itself.
func InFolder(dir string) (known []atlas.Erasure, done atlas.Version, err error) {
	l, err := readLedger(filepath.Join(dir, LedgerFile))
	return erasuresOf(l.Entries), l.Done, err
}
