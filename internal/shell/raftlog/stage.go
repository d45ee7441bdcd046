package raftlog

import (
	"io"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
)

// stagedLife is how long a staged file waits for the write of its snapshot. Raft may
// ignore a snapshot, and then says nothing.
const stagedLife = time.Minute

// Stage saves a snapshot's data while it arrives, as read takes it from r. A write of
// that snapshot then costs no more than any other. Otherwise the writes of all groups
// would wait behind it, for seconds if it has gigabytes.
func (s *Store) Stage(snapshot *replica.Snapshot, r io.Reader, read func(io.Reader) error) error {
	w := &snapshotWriter{files: s.snapshots, pulse: new(pulse), progress: func() error { return nil }}
	err := w.finish(read(io.TeeReader(r, w)))
	switch id := w.record.file; {
	case w.err != nil:
		s.fail(w.err)
	case id == inline:
	case err != nil:
		s.discard([]fileID{id})
	default:
		s.snapshots.offer(&w.record)
		snapshot.Staged = uint64(id)
		time.AfterFunc(stagedLife, func() {
			if s.snapshots.claim(id) != nil {
				s.discard([]fileID{id})
			}
		})
	}
	return err
}

func (f *snapshotFiles) offer(record *snapshotRecord) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.staged[record.file] = record
}

// claim takes over a staged file, or returns nil if there is none.
func (f *snapshotFiles) claim(id fileID) *snapshotRecord {
	f.mu.Lock()
	defer f.mu.Unlock()
	record := f.staged[id]
	delete(f.staged, id)
	return record
}
