// Package prefetch brings memory into the processor's cache. It changes nothing.
//
// A hot holder's thread waits for memory for much of its time: each request is some fifty cache lines that another
// core has written, linked by pointers, and it would miss them one after another. The misses of different requests do
// not depend on each other, so the processor overlaps them if they come close together. The callers therefore
// go over a batch once for each level of pointers, in loops that do nothing else.
package prefetch

import (
	"unsafe"
)

// Batch is enough requests to overlap their misses, and few enough to stay in the cache until they are used.
const Batch = 64

const (
	line = 64
	// most bounds what is read of one thing. The processor follows a longer one by itself.
	most = 8 * line
)

// Value fetches what a pointer points to, if anything.
func Value[T any](p *T) {
	if p != nil {
		read(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice fetches a slice's elements.
func Slice[T any](s []T) {
	read(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// String fetches a string's bytes.
func String[S ~string](s S) { read(unsafe.Pointer(unsafe.StringData(string(s))), uintptr(len(s))) }

func read(p unsafe.Pointer, size uintptr) {
	for at := uintptr(0); at < min(size, most); at += line {
		load((*byte)(unsafe.Add(p, at)))
	}
}

// load is a call, so that the compiler cannot leave it out.
//
//go:noinline
func load(p *byte) byte { return *p }
