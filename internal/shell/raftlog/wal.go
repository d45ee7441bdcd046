package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/shell/rawio"
)

// walCategory is how Pebble marks its write-ahead log.
const walCategory = "pebble-wal"

const (
	// keptBuffer is the largest buffer that a log keeps between syncs.
	keptBuffer = 1 << 20
	// zerosAhead is how far a log grows at once, unless a write is largeWrite or more, and so pays for its own growth.
	zerosAhead = 256 << 10
	largeWrite = 64 << 10
)

// durableWriter is a *rawio.Ring, but for tests.
type durableWriter interface {
	WriteDurablyThen(w, sequel rawio.Extent) (followed bool, err error)
	Close() error
}

// walFile is Pebble's write-ahead log, written through a ring. A write, its sync and the
// witness's note of it become one request to the kernel, for which no thread waits.
//
// Most of a sync's cost is the file system's: finding room, recording the file's new size, and writing back its cache.
// So the file grows by zeros, well ahead of its records, and those go straight to the disk, in whole blocks.
// A block that is written again has its synced bytes unchanged, as when the kernel writes back a page.
// Pebble and checkTail take zeros for the end of the newest log, and Pebble marks the end of every other.
//
// Invariants:
//   - start is a multiple of rawio.Block, and all before it is synced.
//   - tail has all that was written from start on, and then zeros up to its capacity.
type walFile struct {
	vfs.File
	ring    durableWriter
	witness *witness
	direct  bool
	start   int64
	tail    []byte
	synced  int   // of tail
	size    int64 // of the file, with its zeros
}

// throughRing makes a new log write through a ring, or returns it unchanged if there can be none.
func throughRing(file vfs.File, w *witness) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	ring, err := rawio.NewRing()
	if err != nil {
		return file
	}
	return &walFile{File: file, ring: ring, witness: w, direct: rawio.BypassCache(file.Fd())}
}

func (f *walFile) Write(p []byte) (int, error) {
	if needed := len(f.tail) + len(p); needed > cap(f.tail) {
		f.moveTail(max(2*needed, largeWrite+zerosAhead))
	}
	f.tail = append(f.tail, p...)
	return len(p), nil
}

func (f *walFile) moveTail(capacity int) { f.tail = append(rawio.AlignedBuffer(capacity), f.tail...) }

func (f *walFile) SyncData() error {
	if f.synced == len(f.tail) {
		return nil
	}
	length := rawio.WholeBlocks(len(f.tail))
	if f.start+int64(length) > f.size && length < largeWrite {
		length += zerosAhead
	}
	record, note := f.witness.noteFor(f.tail[f.synced:])
	noted, err := f.ring.WriteDurablyThen(rawio.Extent{File: f.Fd(), Data: f.tail[:length], Offset: f.start, Direct: f.direct}, note)
	if err != nil {
		return err
	}
	if noted {
		f.witness.noted.Store(record)
		f.witness.synced.Store(record)
	}
	f.size = max(f.size, f.start+int64(length))
	f.keepLastBlock()
	return nil
}

// keepLastBlock drops the full blocks of a tail that has been synced.
func (f *walFile) keepLastBlock() {
	full := len(f.tail) / rawio.Block * rawio.Block
	f.start += int64(full)
	f.synced = copy(f.tail, f.tail[full:])
	clear(f.tail[f.synced:])
	f.tail = f.tail[:f.synced]
	if cap(f.tail) > keptBuffer {
		f.moveTail(largeWrite + zerosAhead)
	}
}

func (f *walFile) SyncTo(int64) (fullSync bool, err error) { return true, f.SyncData() }

func (f *walFile) Sync() error { return errors.Join(f.SyncData(), f.File.Sync()) }

func (f *walFile) Close() error { return errors.Join(f.SyncData(), f.ring.Close(), f.File.Close()) }
