package raftlog

import (
	"errors"
	"fmt"

	"github.com/halden-market/fletch/internal/core/replica"
)

// asideFolder has a store of its own for each group whose log has been set aside. Only the last of each group is kept.
const asideFolder = "aside"

// setAside durably copies a log that is about to be dropped. That may take longer than a commit may, so it is not timed.
func (s *Store) setAside(log *replica.Saved) error {
	s.beat.Add(1)
	defer s.beat.Add(1)
	fs := s.config.FS
	aside, _, err := Open(Config{Dir: fs.PathJoin(s.config.Dir, asideFolder, fmt.Sprint("group-", log.Group)), FS: fs, Log: s.config.Log})
	if err != nil {
		return err
	}
	copied := replica.Write{Group: log.Group, Drop: true, Snapshot: log.Snapshot, Entries: log.Entries, Vote: &log.Vote}
	err = aside.commit(&commit{batch: aside.db.NewBatch()}, &inbox{steps: []step{{Write: copied}}})
	return errors.Join(err, aside.deleteGarbage(), aside.Close())
}
