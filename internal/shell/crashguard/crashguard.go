// Package crashguard stops a follow-up that kills or hangs its holder.
//
// No procedure should be able to. But if one finds a way, nobody gives up on it as a client would: each new
// holder runs it again. So the proxy notes in a file which follow-up is running, and a start that finds a note
// counts a death against that one. The file is mapped and never synced, so a note costs no system call, and
// outlives the process. If it is lost or damaged, that costs at most some more deaths.
//
// A run is blamed for a death only on evidence: the process crashed by itself, or the run had taken far more
// time or memory than any call may (watch.go). Blame makes the follow-up fail. Any other death looks like a
// kill from outside, and only delays the next run.
package crashguard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// mostDeaths is more than one, since the proxy may crash for another reason while an innocent call runs.
	mostDeaths = 2
	// After mostDeaths without blame a follow-up waits for firstDelay from the proxy's start, and twice as
	// long after each further one, up to an hour. So a killer that leaves no evidence kills ever more rarely.
	firstDelay    = time.Second
	mostDoublings = 12

	noteBytes = len(object.OpID{}) + 8
	// A record is a note, and a byte that is 1 if the run is to blame.
	recordBytes = noteBytes + 1
	// The file has the record of the run under way, or zeros, and then those of the latest deaths.
	// The runtime appends its report of a crash.
	fileBytes = 160 * recordBytes
)

// note names a follow-up, and its chance.
type note [noteBytes]byte

func noteOf(id object.OpID, chance uint64) (n note) {
	binary.BigEndian.PutUint64(n[copy(n[:], id[:]):], chance)
	return n
}

// Guard implements followup.Guard.
type Guard struct {
	opened              time.Time
	blamed, unexplained map[note]int // deaths
	closed              chan struct{}

	turn sync.Mutex // held from Enter to Leave, since the file has room for one run

	mu   sync.Mutex
	file []byte
	run  uint64 // odd during one
}

// Open counts the death that the file tells of, if any. Hung must end the process. It is called if a run does not end.
func Open(path string, usage func() Usage, hung func()) (*Guard, error) {
	file, crashed, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	g := &Guard{opened: time.Now(), blamed: map[note]int{}, unexplained: map[note]int{}, closed: make(chan struct{}), file: file}
	g.access(func() { g.countDeaths(crashed) })
	go g.watch(usage, hung)
	return g, nil
}

// mapFile also tells whether the last process crashed by itself, and has this one's crash reported there.
func mapFile(path string) (mapped []byte, crashed bool, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	signal := []byte("SIG") // begins the report if the process was sent one, such as SIGQUIT
	report := make([]byte, len(signal))
	n, _ := f.ReadAt(report, int64(fileBytes))
	if err := errors.Join(f.Truncate(int64(fileBytes)), debug.SetCrashOutput(f, debug.CrashOptions{})); err != nil {
		return nil, false, err
	}
	mapped, err = syscall.Mmap(int(f.Fd()), 0, fileBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return mapped, n > 0 && !bytes.Equal(report, signal), err
}

func (g *Guard) countDeaths(crashed bool) {
	if note(g.file) != (note{}) {
		if crashed {
			g.blame()
		}
		copy(g.file[recordBytes:], g.file)
	}
	clear(g.file[:recordBytes])
	for rest := g.file[recordBytes:]; len(rest) > 0; rest = rest[recordBytes:] {
		if rest[noteBytes] == 1 {
			g.blamed[note(rest)]++
		} else {
			g.unexplained[note(rest)]++
		}
	}
}

// blame marks the run under way.
func (g *Guard) blame() { g.file[noteBytes] = 1 }

// access takes the lock. It does without the file if the disk is full or failing, which a mapping tells by a fault.
func (g *Guard) access(use func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	use()
}

// Delays implements followup.Guard.
func (g *Guard) Delays(id object.OpID, chance uint64) bool {
	further := g.unexplained[noteOf(id, chance)] - mostDeaths
	return further >= 0 && time.Since(g.opened) < firstDelay<<min(further, mostDoublings)
}

// Enter implements followup.Guard.
func (g *Guard) Enter(id object.OpID, chance uint64) (allowed bool) {
	n := noteOf(id, chance)
	if g.blamed[n] >= mostDeaths {
		return false
	}
	g.turn.Lock()
	g.access(func() {
		g.run++
		copy(g.file, n[:])
	})
	return true
}

// Leave implements followup.Guard.
func (g *Guard) Leave() {
	defer g.turn.Unlock()
	g.access(func() {
		g.run++
		copy(g.file, make([]byte, recordBytes))
	})
}

// Close must come after the last Leave.
func (g *Guard) Close() error {
	close(g.closed)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.run = 0
	return errors.Join(syscall.Munmap(g.file), debug.SetCrashOutput(nil, debug.CrashOptions{}))
}
