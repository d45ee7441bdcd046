package each

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/halden-market/fletch/internal/cli/bulk"
)

// firstBytes begin every ledger.
const firstBytes = `{"job":{`

// line is one of a ledger: a heading, a key that has been listed, the beginning of a call, or its end.
type line struct {
	Job *heading `json:"job,omitempty"`

	Key string `json:"key,omitempty"`
	// ID begins a call.
	ID string `json:"id,omitempty"`

	Outcome Outcome `json:"outcome,omitempty"`
	Detail  string  `json:"detail,omitempty"`
}

// first reports whether the line is the first of its key.
func (l *line) first() bool { return l.Key != "" && l.ID == "" && l.Outcome == "" }

// ledger is a job's file: its progress and its report in one, as JSON lines that are only ever added.
//
// A call's ID is on the disk before the call is sent. So a key without such a line has never been called, and one
// without an end can be asked about under the same ID. An end need not be synced, since losing it only costs that question.
//
// The keys of a pass are entered in order, so the file is a few ascending runs. Whether a key has been
// entered is found by reading those beside the listing, and only keys that are not done take memory.
type ledger struct {
	file *os.File // nil in a dry run of a job that has not begun

	mu      sync.Mutex
	heading heading
	size    int64
	broken  error   // after a failed write or sync, nothing may follow
	runs    []int64 // where each begins
	last    string  // the key that ends the last
	open    map[string]pending
	counts  Counts // without those that are open

	syncing sync.Mutex
	synced  int64
}

// pending is a key that a later run has to see to.
type pending struct {
	id      string // of a call that may have run
	outcome Outcome
}

// openLedger reads a file, which it makes unless it is only to read.
func openLedger(path string, write bool) (*ledger, error) {
	l, mode := &ledger{open: map[string]pending{}}, os.O_RDONLY
	if write {
		mode = os.O_RDWR | os.O_CREATE | os.O_APPEND
	}
	file, err := os.OpenFile(path, mode, 0o600)
	if !write && errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	l.file = file
	if err = claim(file, write); err == nil {
		err = l.replay()
	}
	if err == nil && write {
		// A kill may have left lines in memory alone, and a power cut the beginning of one.
		err = errors.Join(file.Truncate(l.size), file.Sync(), syncFolder(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

// claim refuses a file that cannot be a ledger, and one that another run writes, under whatever name.
func claim(file *os.File, write bool) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	head := make([]byte, len(firstBytes))
	if n, _ := file.ReadAt(head, 0); !info.Mode().IsRegular() || !strings.HasPrefix(firstBytes, string(head[:n])) {
		return fmt.Errorf("%s is not a file of progress as this command writes it, so name another", file.Name())
	}
	if !write {
		return nil
	}
	return bulk.LockFile("job", file.Name(), file)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (l *ledger) replay() error {
	reader := bufio.NewReader(l.file)
	for number := 1; ; number++ {
		text, err := reader.ReadBytes('\n')
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		var entry line
		if err := json.Unmarshal(text, &entry); err != nil {
			return fmt.Errorf("line %d of %s is damaged, so it is not known which keys have been called: %w", number, l.file.Name(), err)
		}
		l.apply(&entry, len(text))
	}
}

func (l *ledger) apply(entry *line, size int) {
	if entry.first() {
		if len(l.runs) == 0 || entry.Key < l.last {
			l.runs = append(l.runs, l.size)
		}
		l.last = entry.Key
	}
	l.size += int64(size)
	switch {
	case entry.Job != nil:
		l.heading = *entry.Job
	case entry.Outcome.final():
		delete(l.open, entry.Key)
		l.counts.add(entry.Outcome)
	case entry.Outcome == Unknown:
	case entry.Outcome == Repeated:
		l.open[entry.Key] = pending{outcome: Waiting}
		l.counts.add(Repeated)
	case entry.ID != "":
		l.open[entry.Key] = pending{entry.ID, Unknown}
	default:
		l.open[entry.Key] = pending{outcome: cmp.Or(entry.Outcome, Waiting)}
	}
}

// add writes a line, and returns where it ends.
func (l *ledger) add(entry line) (end int64, _ error) {
	text, err := json.Marshal(entry)
	if err != nil {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken == nil {
		_, l.broken = l.file.Write(append(text, '\n'))
	}
	if l.broken == nil {
		l.apply(&entry, len(text)+1)
	}
	return l.size, l.broken
}

// sync returns once the file is on the disk up to some place. All who wait share the next sync.
func (l *ledger) sync(upTo int64) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if l.synced >= upTo {
		return nil
	}
	l.mu.Lock()
	size, err := l.size, l.broken
	l.mu.Unlock()
	if err == nil {
		err = l.file.Sync()
	}
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.broken = err
		return err
	}
	l.synced = size
	return nil
}

// tally counts each key that has been entered by its last outcome.
func (l *ledger) tally() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := l.counts
	for _, p := range l.open {
		counts.add(p.outcome)
	}
	return counts
}

func (l *ledger) close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// unentered leaves out of some ascending keys those that the file has now.
func (l *ledger) unentered(keys iter.Seq2[string, error]) iter.Seq2[string, error] {
	l.mu.Lock()
	defer l.mu.Unlock()
	runs, end := make([]run, len(l.runs)), l.size
	for i := len(runs) - 1; i >= 0; i-- {
		runs[i].lines = json.NewDecoder(bufio.NewReader(io.NewSectionReader(l.file, l.runs[i], end-l.runs[i])))
		end = l.runs[i]
	}
	return func(yield func(string, error) bool) {
		for key, err := range keys {
			entered := false
			for i := 0; i < len(runs) && err == nil && !entered; i++ {
				entered, err = runs[i].has(key)
			}
			if !entered && !yield(key, err) {
				return
			}
		}
	}
}

// run reads an ascending part of a ledger.
type run struct {
	lines *json.Decoder
	key   string // the last that was read
}

// has must be asked about ascending keys.
func (r *run) has(key string) (bool, error) {
	for r.key < key {
		var entry line
		if err := r.lines.Decode(&entry); err == io.EOF {
			break
		} else if err != nil {
			return false, err
		}
		if entry.first() {
			r.key = entry.Key
		}
	}
	return r.key == key, nil
}
