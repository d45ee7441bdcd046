package raftlog

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halden-market/fletch/internal/core/replica"
)

// Scrub waits until some groups have snapshots of at least some indexes, or are gone. It then takes out of the files all that
// had been deleted, which Pebble would otherwise keep until it next has reason to compact. It must return before Close is called.
func (s *Store) Scrub(ctx context.Context, indexes map[replica.GroupID]uint64) error {
	for id, index := range indexes {
		if err := s.poll(ctx, func() (bool, error) { return s.hasSnapshot(id, index) }); err != nil {
			return err
		}
	}
	beat := s.beat.Load() // the commit of the last snapshot has yet to name the file that it replaces
	if err := s.poll(ctx, func() (bool, error) { return beat%2 == 0 || s.beat.Load() > beat, nil }); err != nil {
		return err
	}
	if err := s.await(func() error { return errors.Join(s.deleteGarbage(), s.compact()) }); err != nil {
		return err
	}
	// Pebble deletes the tables that it has replaced in the background.
	return s.poll(ctx, func() (bool, error) {
		tables := s.db.Metrics().Table
		return tables.ObsoleteCount+tables.ZombieCount == 0, nil
	})
}

func (s *Store) poll(ctx context.Context, holds func() (bool, error)) error {
	for {
		if held, err := holds(); held || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.failed:
			return s.Err()
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (s *Store) hasSnapshot(id replica.GroupID, index uint64) (bool, error) {
	key := keyOf(id, snapshotPart, 0)
	value, closer, err := s.db.Get(key[:])
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	var record snapshotRecord
	err = errors.Join(record.decode(value), closer.Close())
	return record.head.Index >= index, err
}

// compact leaves only tables without deleted records, a new write-ahead log, and a blank front log.
func (s *Store) compact() error {
	disk, dir := s.config.FS, s.config.FS.PathJoin(s.config.Dir, "log")
	if err := s.exclusively(s.scrubFront); err != nil {
		return err
	}
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	s.writing.Lock()
	flushed, err := s.db.AsyncFlush()
	s.writing.Unlock()
	if err != nil {
		return err
	}
	<-flushed
	// Pebble keeps some old logs, in the belief that they will be used again.
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }) {
		if err := unlessAbsent(disk.Remove(disk.PathJoin(dir, name))); err != nil {
			return err
		}
	}
	return s.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
