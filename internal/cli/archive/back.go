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
	err := j.Engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		return j.table.eachKey(ctx, listValues, first, last, func(key string) error {
			return start(j.task(key, func(ctx context.Context) (Verdict, error) { return j.unarchive(ctx, key) }))
		})
	})
	return j.counts, err
}

func (j *Job) unarchive(ctx context.Context, key string) (Verdict, error) {
	r, err := j.settled(ctx, key)
	if err != nil || r == nil || r.state == erased {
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

// Erase rids the table of some keys' values, and returns those that had one. Call it before their erasure in the cluster, so that
// nothing brings a value back, and again afterwards, for a command that had read one there. The rows that stay stop those.
func (j *Job) Erase(ctx context.Context, keys []string) (had []string, _ error) {
	for _, key := range keys {
		var r *row
		err := errOvertaken
		for try := 0; errors.Is(err, errOvertaken) && try < rowTries; try++ {
			if r, err = j.settled(ctx, key); err == nil {
				err = j.table.swap(ctx, r, &row{key: key, state: erased, op: client.NewID()})
			}
		}
		if err != nil {
			return had, fmt.Errorf("%s is not erased in the archive: %w", key, err)
		}
		if r != nil && r.state != erased {
			had = append(had, key)
		}
	}
	return had, nil
}
