package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// Unarchive moves values from the table to the cluster. It overwrites nothing but markers.
func (j *Job) Unarchive(ctx context.Context) (Counts, error) {
	first, last := j.bounds()
	rows, err := j.table.countValues(ctx, first, last)
	if err != nil {
		return Counts{}, err
	}
	j.Counted(rows)
	err = j.Engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		return j.table.eachKey(ctx, listValues, first, last, func(key string) error {
			return start(j.task(key, func(ctx context.Context) (Verdict, error) { return j.unarchive(ctx, key) }))
		})
	})
	return j.counts, err
}

func (j *Job) unarchive(ctx context.Context, key string) (Verdict, error) {
	r, err := j.settled(ctx, key)
	if err != nil || !r.hasValue() {
		return already, err
	}
	now, err := j.Engine.Get(ctx, key)
	switch {
	case err != nil:
		return "", err
	case !now.Exists() && r.marked:
		return markerGone, nil
	case now.Exists() && !j.isMarker(now) && !same(now.Value, r.value):
		return differs, nil
	case j.DryRun:
		return moved, nil
	case now.Exists() && !j.isMarker(now):
		return already, j.table.swap(ctx, r, nil)
	}
	next := *r
	next.state, next.version = returning, now.Version
	if r, err = j.begin(ctx, r, next); err == nil && r != nil { // the key has changed since it was read
		return "", errOvertaken
	}
	return moved, err
}

// Erase rids the table of some keys' values, and returns those that had one. In between it has them erased in the cluster.
// The table comes first, so that nothing brings a value back, and again afterwards, for a command that had read one in the cluster.
// The rows that stay stop those.
func (j *Job) Erase(ctx context.Context, keys []string, inCluster func() error) (had []string, _ error) {
	for _, key := range keys {
		if r, err := j.eraseRow(ctx, key); err != nil {
			return had, err
		} else if r.hasValue() {
			had = append(had, key)
		}
	}
	failures := []error{inCluster()}
	for _, key := range keys {
		r, err := j.eraseRow(ctx, key)
		if err != nil {
			return had, errors.Join(append(failures, err)...)
		} else if r == nil || r.hasValue() { // its value may have been in the table while the cluster was erased, and have come back
			failures = append(failures, fmt.Errorf("%s was being moved meanwhile, and the cluster may have its value: erase it again", key))
		}
	}
	return had, errors.Join(failures...)
}

// eraseRow returns the row that it has replaced.
func (j *Job) eraseRow(ctx context.Context, key string) (r *row, _ error) {
	err := errOvertaken
	for try := 0; errors.Is(err, errOvertaken) && try < rowTries; try++ {
		if r, err = j.settled(ctx, key); err == nil {
			err = j.table.swap(ctx, r, &row{key: key, state: erased, op: client.NewID()})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not erased in the archive: %w", key, err)
	}
	return r, nil
}
