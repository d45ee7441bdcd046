// Package crashguard stops a follow-up that kills or hangs its holder.
//
// No procedure should be able to. But if one finds a way, nobody gives up on it as a client would: each new
// holder runs it again. So the proxy notes in a file which follow-up is running, and a start that finds a note
// counts a death against that one. The file is mapped and never synced, so a note costs no system call, and
// outlives the process. If it is lost or damaged, that costs at most some more deaths.
package crashguard

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// mostDeaths is more than one, since the proxy may be killed for another reason while an innocent call runs.
	mostDeaths = 2
	// hangTicks is how many ticks one run may last. To count them, and not the time, makes a pause of the process harmless.
	hangTicks = 10

	noteBytes = len(object.OpID{}) + 8
	// The file has the note of the run under way, or zeros, and then those of the latest deaths.
	fileBytes = 170 * noteBytes
)

// note names a follow-up, and the code that it runs.
type note [noteBytes]byte

// Guard implements followup.Guard. Enter and Leave are for one goroutine.
type Guard struct {
	file   []byte
	deaths map[note]int
	runs   atomic.Uint64 // odd during one
	closed chan struct{}
}

// Open counts the death that the file tells of, if any. Hung must end the process. It is
// called if a run lasts for hangTicks ticks.
func Open(path string, tick time.Duration, hung func()) (*Guard, error) {
	file, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	g := &Guard{file: file, deaths: map[note]int{}, closed: make(chan struct{})}
	g.access(g.countDeaths)
	go g.watch(tick, hung)
	return g, nil
}

func mapFile(path string) (mapped []byte, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := f.Truncate(int64(fileBytes)); err != nil {
		return nil, err
	}
	return syscall.Mmap(int(f.Fd()), 0, fileBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func (g *Guard) countDeaths() {
	if note(g.file) != (note{}) {
		copy(g.file[noteBytes:], g.file)
		clear(g.file[:noteBytes])
	}
	for rest := g.file[noteBytes:]; len(rest) > 0; rest = rest[noteBytes:] {
		g.deaths[note(rest)]++
	}
}

// access does without the file if the disk is full or failing, which a mapping tells by a fault.
func (g *Guard) access(use func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	use()
}

// Enter implements followup.Guard.
func (g *Guard) Enter(id object.OpID, code uint64) (allowed bool) {
	var n note
	binary.BigEndian.PutUint64(n[copy(n[:], id[:]):], code)
	if g.deaths[n] >= mostDeaths {
		return false
	}
	g.access(func() { copy(g.file, n[:]) })
	g.runs.Add(1)
	return true
}

// Leave implements followup.Guard.
func (g *Guard) Leave() {
	g.runs.Add(1)
	g.access(func() { clear(g.file[:noteBytes]) })
}

func (g *Guard) watch(tick time.Duration, hung func()) {
	var last uint64
	for ticks := 0; ticks < hangTicks; {
		select {
		case <-g.closed:
			return
		case <-time.After(tick):
		}
		ticks++
		if run := g.runs.Load(); run%2 == 0 || run != last {
			last, ticks = run, 0
		}
	}
	hung()
}

// Close must come after the last Leave.
func (g *Guard) Close() error {
	close(g.closed)
	return syscall.Munmap(g.file)
}
