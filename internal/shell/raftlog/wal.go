package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/shell/rawio"
)

// walCategory is how Pebble marks its write-ahead log.
const walCategory = "pebble-wal"

// keptBuffer is the largest buffer that a log keeps between syncs.
const keptBuffer = 1 << 20

// walFile is Pebble's write-ahead log, written through a ring. A write and its
// sync become one request to the kernel, for which no thread waits.
type walFile struct {
	vfs.File
	ring     *rawio.Ring
	synced   int64
	unsynced []byte
}

// throughRing makes a new log write through a ring, or returns it unchanged if there can be none.
func throughRing(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	ring, err := rawio.NewRing()
	if err != nil {
		return file
	}
	return &walFile{File: file, ring: ring}
}

func (f *walFile) Write(p []byte) (int, error) {
	f.unsynced = append(f.unsynced, p...)
	return len(p), nil
}

func (f *walFile) SyncData() error {
	if err := f.ring.WriteDurably(f.Fd(), f.unsynced, f.synced); err != nil {
		return err
	}
	f.synced += int64(len(f.unsynced))
	f.unsynced = f.unsynced[:0]
	if cap(f.unsynced) > keptBuffer {
		f.unsynced = nil
	}
	return nil
}

func (f *walFile) SyncTo(int64) (fullSync bool, err error) { return true, f.SyncData() }

func (f *walFile) Sync() error { return errors.Join(f.SyncData(), f.File.Sync()) }

func (f *walFile) Close() error { return errors.Join(f.SyncData(), f.ring.Close(), f.File.Close()) }
