package runtimetune

import (
	"bytes"
	"math"
	"os"
	"testing"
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
	var heap pages
	heap.enlarge(math.MaxInt64)
	if !asksForHugePages(t) {
		t.Skip("the kernel has no huge pages")
	}
	heap.enlarge(1 << 20)
	if asksForHugePages(t) {
		t.Error("the kernel may still fill in what Go gives back")
	}
}
