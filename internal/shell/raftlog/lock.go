package raftlog

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start reads the front log once, and then writes over it. So nobody else may write there from before that reading.
// That takes two locks, since the kernel may still have a write under way for a process that is gone.

// lockLog keeps other processes out until Close. A new store has no log yet, and Pebble locks the one that it makes.
func (s *Store) lockLog(dir string) (err error) {
	if s.lock, err = pebble.LockDirectory(dir, s.config.FS); err != nil && !errors.Is(err, os.ErrNotExist) {
		return whyNotOpen(err)
	}
	return nil
}

func (s *Store) unlockLog() error {
	if s.lock == nil {
		return nil
	}
	return s.lock.Close()
}

// outwaitWrites takes a lock that belongs to the open file, which each write under way keeps open. Only the holder
// of the log's lock waits for it, since anybody else might wait for a proxy that runs.
func (s *Store) outwaitWrites(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	how := syscall.LOCK_EX
	if s.lock == nil {
		how |= syscall.LOCK_NB
	}
	for {
		switch err := syscall.Flock(int(file.Fd()), how); {
		case errors.Is(err, syscall.EINTR):
		case errors.Is(err, syscall.EAGAIN):
			return whyNotOpen(err)
		default:
			return nil // also where the file system has no such locks
		}
	}
}
