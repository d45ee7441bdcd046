package runtimetune

import (
	"bytes"
	"math"
	"os"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func asksForHugePages(t *testing.T) bool {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	return bytes.Contains(mappings, []byte(" hg "))
}

func TestAHeapThatHasReachedItsLimitAsksForNoHugePages(t *testing.T) {
	if asksForHugePages(t) {
		t.Skip("something else asks for huge pages")
	}
	heap := newPages(0)
	heap.tend(math.MaxInt64)
	if !asksForHugePages(t) {
		t.Skip("the kernel has no huge pages")
	}
	heap.tend(1 << 20)
	if asksForHugePages(t) {
		t.Error("the kernel may still fill in what Go gives back")
	}
}

func TestAHeapGrowsIntoFetchedMemoryWithoutFaults(t *testing.T) {
	const size = 128 << 20
	if _, _, errno := syscall.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_POPULATE_WRITE); errno != 0 {
		t.Skip("the kernel cannot fetch memory")
	}
	heap := newPages(4 * size)
	defer heap.withdraw()
	heap.wanted.Store(2 * size)
	heap.fetch(heap.list())

	growth, resident := make([]byte, size), make([]byte, size/os.Getpagesize())
	if _, _, errno := syscall.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&growth[0])), size, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if missing := bytes.Count(resident, []byte{0}); missing > len(resident)/10 || heap.lags() {
		t.Errorf("%d of %d pages have yet to be fetched", missing, len(resident))
	}
}
