package runtimetune

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// pages keeps the heap on huge pages, which Go does not ask for. A proxy's objects
// are touched at random, so with small ones most of its time goes to finding them.
//
// It also fetches memory before the heap needs it. The first touch of a huge page's worth can take 30 ms in a
// virtual machine, whose host must find it first, and a heap grows just when its proxy has no time to spare.
//
// Both rest on Go's using the lowest addresses first. Where the kernel declines, nothing changes.
type pages struct {
	// asked has the pages that are to be huge, and whether any small ones there have been merged.
	asked map[uintptr]bool
	supply
}

// rest is how many times as long as a page took is left before the next, if that may have held up requests.
const rest = 20

// newPages has Go map some bytes for its heap, which it otherwise does only as it uses them. That takes addresses, and no memory.
func newPages(ahead uint64) *pages {
	// Go clears a block if any of it has been used before, so blocks must be small enough for that.
	const block = 2 * hugePage
	percent := debug.SetGCPercent(-1)
	for range ahead / block {
		runtime.KeepAlive(make([]byte, block))
	}
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
	return &pages{asked: map[uintptr]bool{}}
}

// tend fetches what is wanted, and enlarges the pages that are in use.
//
// Go keeps to its limit by giving back small pages, which the kernel fills in again to make huge
// ones. So all that Go has ever mapped may be resident, and once that is over the limit, the asking ends.
func (p *pages) tend(limit uint64) {
	if readMetric("/memory/classes/total:bytes") > limit {
		p.withdraw()
		p.fetched.Store(limit)
		return
	}
	all := p.list()
	p.fetch(all)
	for _, at := range all[:min(heapInUse()/hugePage+1, uint64(len(all)))] {
		if !p.asked[at] {
			// The kernel copies the page, and stops any thread that touches it meanwhile.
			restAfter(p.enlarge(at, unix.MADV_COLLAPSE))
			p.fetch(all)
		}
	}
}

func (p *pages) fetch(all []uintptr) {
	p.fetched.Store(max(min(p.fetched.Load(), p.wanted.Load()), heapInUse())) // Go gives the rest back
	for ; p.fetched.Load() < p.wanted.Load(); p.fetched.Add(hugePage) {
		next := p.fetched.Load() / hugePage
		if next >= uint64(len(all)) {
			continue
		}
		if took := p.enlarge(all[next], unix.MADV_POPULATE_WRITE); cores == 1 {
			restAfter(took)
		}
	}
}

// enlarge asks for a huge page, in one of the kernel's two ways.
func (p *pages) enlarge(at uintptr, how int) (took time.Duration) {
	BorrowProc() // but not for the rests, since all work costs more on two processors
	defer ReturnProc()
	began := time.Now()
	p.asked[at] = p.asked[at] || how == unix.MADV_COLLAPSE
	advise(at, unix.MADV_HUGEPAGE)
	advise(at, how)
	return time.Since(began)
}

func advise(at uintptr, advice int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, uintptr(advice))
}

func restAfter(took time.Duration) { time.Sleep(min(rest*took, 10*time.Second)) }

// heapInUse is the bytes of the heap that Go has not given back.
func heapInUse() (bytes uint64) {
	for _, class := range []string{"objects", "unused", "stacks", "free"} {
		bytes += readMetric("/memory/classes/heap/" + class + ":bytes")
	}
	return bytes
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// withdraw takes back all requests. A huge page stays one until Go gives back a part of it.
func (p *pages) withdraw() {
	for at := range p.asked {
		advise(at, unix.MADV_NOHUGEPAGE)
	}
	clear(p.asked)
}

// list has the addresses of the heap's huge pages, lowest first.
func (p *pages) list() (addresses []uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x rw-p", &from, &to); err != nil || !p.isHeap(from, to) {
			continue
		}
		for at := from; at < to; at += hugePage {
			addresses = append(addresses, at)
		}
	}
	return addresses
}

// isHeap goes by a mapping's alignment, and its nearness to something on the heap.
func (p *pages) isHeap(from, to uintptr) bool {
	const reach = 1 << 36
	landmark := reflect.ValueOf(p.asked).Pointer()
	return (from|to)%hugePage == 0 && uint64(max(from, landmark)-min(from, landmark)) < reach
}

// ReserveHugePages puts the heap's next gigabytes on huge pages, for a program that can wait for each.
func ReserveHugePages(gigabytes int) {
	for _, at := range newPages(uint64(gigabytes) << 30).list() {
		advise(at, unix.MADV_HUGEPAGE)
	}
}
