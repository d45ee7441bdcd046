package runtimetune

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// pages keeps the heap on huge pages, which Go does not ask for. A proxy's objects
// are touched at random, so with small ones most of its time goes to finding them.
type pages struct {
	asked map[uintptr]bool
}

// rest is how many times as long as a page took to enlarge is left before the next. The
// kernel copies the page, and stops any thread that touches it meanwhile. That takes up to
// several milliseconds, and a heap grows just when its proxy has no time to spare.
const rest = 20

// enlarge deals with what has been mapped since the last call. Where the kernel
// declines, nothing changes.
//
// Go keeps to its limit by giving back small pages, which the kernel fills in again to make huge
// ones. So all that Go has ever mapped may be resident, and once that is over the limit, the asking ends.
func (p *pages) enlarge(limit uint64) {
	if mapped() > limit {
		p.withdraw()
		return
	}
	for _, at := range p.fresh() {
		BorrowProc() // but not for the rests, since all work costs more on two processors
		began := time.Now()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
		took := time.Since(began)
		ReturnProc()
		time.Sleep(min(rest*took, 10*time.Second))
	}
}

// mapped includes what Go has given back, so it does not shrink.
func mapped() uint64 {
	total := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(total)
	return total[0].Value.Uint64()
}

// withdraw takes back all requests. A huge page stays one until Go gives back a part of it.
func (p *pages) withdraw() {
	for at := range p.asked {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_NOHUGEPAGE)
	}
	clear(p.asked)
}

// fresh lists the heap's huge pages that no earlier call has.
func (p *pages) fresh() (addresses []uintptr) {
	if p.asked == nil {
		p.asked = map[uintptr]bool{}
	}
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x rw-p", &from, &to); err != nil || !p.isHeap(from, to) {
			continue
		}
		for at := from; at < to; at += hugePage {
			if !p.asked[at] {
				p.asked[at] = true
				addresses = append(addresses, at)
			}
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

// reserve asks for huge pages where the heap will grow next, by so many bytes. It uses addresses, and no memory.
//
// A heap grows by hundreds of megabytes just when its proxy gets busy. Left to enlarge, that would take a fault
// for each small page, and then a copy, and the proxy would run on small pages for most of a minute.
func (p *pages) reserve(size uint64) {
	// Go clears a block if any of it has been used before, so a few must be small enough for that.
	const block = 2 * hugePage
	percent := debug.SetGCPercent(-1)
	p.asked = map[uintptr]bool{}
	for range size / block {
		from := reflect.ValueOf(make([]byte, block)).Pointer()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, block, unix.MADV_HUGEPAGE)
		for at := from &^ (hugePage - 1); at < from+block; at += hugePage {
			p.asked[at] = true
		}
	}
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}
