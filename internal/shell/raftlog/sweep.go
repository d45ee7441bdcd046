package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// sweep opens the folder of snapshots, and deletes those that no record names. All records must be there.
func (s *Store) sweep(db *pebble.DB) error {
	inUse, err := filesNamedIn(db)
	if err != nil {
		return err
	}
	if s.snapshots, err = openSnapshotFiles(s.config.FS, s.config.Dir); err != nil {
		return err
	}
	return s.snapshots.sweep(inUse)
}

func filesNamedIn(db *pebble.DB) (map[fileID]bool, error) {
	records, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{groupPrefix}})
	if err != nil {
		return nil, err
	}
	named := map[fileID]bool{}
	for ok := records.First(); ok && err == nil; ok = records.Next() {
		if name := records.Key(); len(name) == len(key{}) && key(name).part() == snapshotPart {
			var record snapshotRecord
			err = undecodable(name, record.decode(records.Value()))
			named[record.file] = true
		}
	}
	return named, errors.Join(err, records.Close())
}
