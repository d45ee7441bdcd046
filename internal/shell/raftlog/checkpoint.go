package raftlog

import (
	"errors"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/replica"
)

// errClosing ends a checkpoint that nobody needs any more.
var errClosing = errors.New("the store is closing")

// pendingWork is the work that waits for the checkpointer.
type pendingWork struct {
	checkpoints []*checkpoint // at most one for each group
	garbage     []fileID
	atlas       *atlas.Atlas
	atlasSaved  func()
}

// checkpoint is a snapshot on its way to the disk.
type checkpoint struct {
	id       replica.GroupID
	group    *group            // as it was when asked for; only the committer looks inside
	snapshot *replica.Snapshot // until it has been saved
	record   *snapshotRecord   // from then on
}

func (s *Store) requestCheckpoint(id replica.GroupID, snapshot *replica.Snapshot) {
	g := s.groups[id]
	if g == nil || snapshot.Index <= g.base {
		return
	}
	request := &checkpoint{id: id, group: g, snapshot: snapshot}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.pendingWork.checkpoints, func(c *checkpoint) bool { return c.id == id }); i >= 0 {
		s.pendingWork.checkpoints[i] = request
	} else {
		s.pendingWork.checkpoints = append(s.pendingWork.checkpoints, request)
	}
	nudge(s.newWork)
}

// discard leaves deleting to the checkpointer, because a large file takes long.
func (s *Store) discard(files []fileID) {
	if len(files) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pendingWork.garbage = append(s.pendingWork.garbage, files...)
		nudge(s.newWork)
	}
}

func (s *Store) runCheckpointer() {
	for s.sleep(s.newWork) {
		err := errors.Join(s.writeCachedAtlas(), s.deleteGarbage(), s.saveCheckpoint())
		if err != nil {
			s.fail(err)
			return
		}
	}
}

func (s *Store) writeCachedAtlas() error {
	s.mu.Lock()
	a, saved := s.pendingWork.atlas, s.pendingWork.atlasSaved
	s.pendingWork.atlas = nil
	s.mu.Unlock()
	if a == nil {
		return nil
	}
	if err := s.writeAtlas(a); err != nil {
		return err
	}
	saved()
	return nil
}

func (s *Store) deleteGarbage() error {
	s.deleting.Lock()
	defer s.deleting.Unlock()
	s.mu.Lock()
	files := s.pendingWork.garbage
	s.pendingWork.garbage = nil
	s.mu.Unlock()
	for _, file := range files {
		if err := s.removing.during(func() error { return s.snapshots.remove(file) }); err != nil {
			return err
		}
	}
	return nil
}

// saveCheckpoint saves the checkpoint that has waited longest.
func (s *Store) saveCheckpoint() error {
	c := s.nextCheckpoint()
	if c == nil {
		return nil
	}
	record, err := s.snapshots.save(c.snapshot, &s.checkpointing, func() error {
		select {
		case <-s.closing:
			return errClosing
		default:
			return nil
		}
	})
	if errors.Is(err, errClosing) {
		return nil
	} else if err != nil {
		return err
	}
	c.snapshot = nil
	c.record = record
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inbox.finished = append(s.inbox.finished, c)
	nudge(s.newInbox)
	return nil
}

func (s *Store) nextCheckpoint() *checkpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pendingWork.checkpoints) == 0 {
		return nil
	}
	c := s.pendingWork.checkpoints[0]
	s.pendingWork.checkpoints = slices.Delete(s.pendingWork.checkpoints, 0, 1)
	nudge(s.newWork)
	return c
}
