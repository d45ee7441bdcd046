package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// secondsPerLook is how long a job with a rate goes by one look for follow-ups.
const secondsPerLook = 5

// Archive moves values from the cluster to the table.
func (j *Job) Archive(ctx context.Context) (Counts, error) {
	if !j.DryRun {
		if err := j.settleAll(ctx); err != nil {
			return j.counts, err
		}
	}
	err := j.Engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		for batch, err := range j.Engine.Objects(ctx, j.Scope) {
			if err != nil {
				return err
			}
			for part := range slices.Chunk(batch.Objects, cmp.Or(secondsPerLook*min(j.Engine.Rate, math.MaxInt32), math.MaxInt)) {
				if err := j.archiveBatch(ctx, part, start); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return j.counts, err
}

// archiveBatch looks for follow-ups after the objects were read. One that is made later by a write of its key fails that key's condition.
func (j *Job) archiveBatch(ctx context.Context, batch []client.Object, start bulk.Start) error {
	inUse, err := j.namedByFollowUps(ctx, batch)
	if err != nil {
		return fmt.Errorf("looking for follow-ups: %w", err)
	}
	for _, o := range batch {
		if inUse[o.Key] {
			j.count(o.Key, needed)
		} else if err := start(j.task(o.Key, j.archiving(o))); err != nil {
			return err
		}
	}
	return nil
}

// archiving first takes a key to have no row, as most have none.
func (j *Job) archiving(listed client.Object) func(context.Context) (Verdict, error) {
	hopeful := !j.DryRun && !j.isMarker(listed)
	return func(ctx context.Context) (Verdict, error) {
		switch {
		case j.table == nil:
			return moved, nil
		case hopeful:
			hopeful = false
			return j.take(ctx, nil, listed)
		}
		return j.archive(ctx, listed)
	}
}

func (j *Job) archive(ctx context.Context, listed client.Object) (Verdict, error) {
	r, err := j.settled(ctx, listed.Key)
	if err != nil {
		return "", err
	}
	hasValue := r.hasValue()
	if hasValue && j.isMarker(listed) && !j.Delete {
		return already, nil
	}
	now, err := j.Engine.Get(ctx, listed.Key)
	switch {
	case err != nil || !now.Exists():
		return already, err
	case j.isMarker(now) && !hasValue:
		return noRow, nil
	case j.isMarker(now):
		return j.unmark(ctx, r, now.Version)
	case now.Version != listed.Version:
		return changed, nil
	case hasValue && !same(r.value, now.Value) && !j.Replace:
		return differs, nil
	case j.DryRun:
		return moved, nil
	}
	return j.take(ctx, r, now)
}

// take puts the marker in the place of a value that was read after its key's row.
func (j *Job) take(ctx context.Context, old *row, o client.Object) (Verdict, error) {
	r, err := j.begin(ctx, old, row{key: o.Key, value: o.Value, state: leaving, version: o.Version, marked: true})
	if err != nil || r == nil {
		return changed, err
	}
	if !j.Delete {
		return moved, nil
	}
	now, err := j.Engine.Get(ctx, o.Key) // the row is also kept where the marker may never have come
	if err != nil || !j.isMarker(now) {
		return changed, err
	}
	return j.unmark(ctx, r, now.Version)
}

// unmark deletes a marker, if the job is to leave none.
func (j *Job) unmark(ctx context.Context, r *row, version uint64) (Verdict, error) {
	if !j.Delete || j.DryRun {
		return moved, nil
	}
	next := *r
	next.op, next.marked = client.NewID(), false
	if err := j.table.swap(ctx, r, &next); err != nil {
		return "", err
	}
	err := j.Engine.Write(ctx, bulk.Write{Send: func(options ...client.Option) error {
		return j.Engine.Cluster.Delete(ctx, r.key, append(options, client.IfVersion(version))...)
	}})
	if client.OutcomeOf(err) == client.Rejected {
		return "", errOvertaken
	}
	return moved, err
}

// namedByFollowUps picks the keys of those of some ascending objects that a call which is pending, or has failed, would read or write.
// It lists twice, since a listing misses a call that moves between its questions to two shelves.
func (j *Job) namedByFollowUps(ctx context.Context, objects []client.Object) (map[string]bool, error) {
	named := map[string]bool{}
	for _, state := range []client.FollowUpState{client.Pending, client.Failed, client.Pending, client.Failed} {
		for page := (client.FollowUpPage{}); ; {
			var err error
			if page, err = j.followUps(ctx, state, page.Next); err != nil {
				return nil, err
			}
			for _, f := range page.FollowUps {
				for _, key := range slices.Concat(f.Write, f.Read) {
					if _, listed := slices.BinarySearchFunc(objects, key, func(o client.Object, key string) int { return cmp.Compare(o.Key, key) }); listed {
						named[key] = true
					}
				}
			}
			if page.Next == "" {
				break
			}
		}
	}
	return named, nil
}

// followUps takes a page that lacks a shelf for an outage.
func (j *Job) followUps(ctx context.Context, state client.FollowUpState, after string) (client.FollowUpPage, error) {
	return bulk.Ask(ctx, j.Engine, func() (client.FollowUpPage, error) {
		page, err := j.Engine.Cluster.ListFollowUps(ctx, state, after, 1000)
		if err == nil && len(page.Unanswered) > 0 {
			err = &client.Error{Outcome: client.Refused, Status: http.StatusServiceUnavailable, Code: "unavailable", Detail: fmt.Sprintf("the shelves %v do not answer", page.Unanswered)}
		}
		return page, err
	})
}
