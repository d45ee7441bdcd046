package runtimetune

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"reflect"
	"runtime"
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

func TestAHeapGrowsOntoHugePages(t *testing.T) {
	const size = 256 << 20
	var heap pages
	heap.reserve(2 * size)
	defer heap.withdraw()
	if !asksForHugePages(t) {
		t.Skip("the kernel has no huge pages")
	}
	growth := make([]byte, size)
	middle := reflect.ValueOf(growth).Pointer() + size/2
	mappings, _ := os.ReadFile("/proc/self/smaps")
	inside := false
	for line := range bytes.Lines(mappings) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x", &from, &to); err == nil {
			inside = from <= middle && middle < to
		} else if inside && bytes.HasPrefix(line, []byte("VmFlags:")) && !bytes.Contains(line, []byte(" hg ")) {
			t.Errorf("what the heap has grown by is on small pages: %s", line)
		}
	}
	runtime.KeepAlive(growth)
}
