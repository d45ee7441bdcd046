package archive

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// begin commits a row that announces a write to the cluster, and then makes that write.
func (j *Job) begin(ctx context.Context, old *row, next row) (*row, error) {
	if err := j.announce(ctx, old, &next); err != nil {
		return nil, err
	}
	return j.finish(ctx, &next)
}

// announce commits a row with a new ID.
func (j *Job) announce(ctx context.Context, old, next *row) (err error) {
	if next.op, err = bulk.Ask(ctx, j.Engine, func() (string, error) { return j.Engine.NewID(ctx) }); err != nil {
		return err
	}
	return j.table.swap(ctx, old, next)
}

// settled reads a key's row. If some command has left that unsettled, or is at work on it, it finishes that work first.
func (j *Job) settled(ctx context.Context, key string) (*row, error) {
	r, err := j.table.read(ctx, key)
	if err != nil || !r.unsettled() || j.DryRun {
		return r, err
	}
	// A row can be read although its commit never reached a standby. This commit waits for both.
	if err := j.table.swap(ctx, r, r); err != nil {
		return nil, err
	}
	return j.finish(ctx, r)
}

// finish makes the write that a row announces, or learns its outcome. It returns the row that follows from that, which may be nil.
func (j *Job) finish(ctx context.Context, r *row) (*row, error) {
	value := j.table.marker
	if r.state == returning {
		value = r.value
	}
	err := j.put(ctx, r, value)
	ran, forgotten := err == nil, bulk.Expired(err)
	if !ran && !forgotten && client.OutcomeOf(err) != client.Rejected {
		return nil, err
	}
	keep := ran == (r.state == leaving)
	if !ran && r.state == leaving {
		now, err := j.Engine.Get(ctx, r.key)
		switch {
		case err != nil:
			return nil, err
		case forgotten && now.Version == r.version: // it has not run, so the next try makes it anew
			return nil, cmp.Or(j.announce(ctx, r, new(*r)), errOvertaken)
		case j.isMarker(now):
			keep = true
		case forgotten: // the marker may have been there, unless the one write since has been another
			keep = now.Version != r.version+1
		}
	}
	var next *row
	if keep {
		next = new(*r)
		next.state = archived
	}
	return next, j.table.swap(ctx, r, next)
}

func (j *Job) put(ctx context.Context, r *row, value json.RawMessage) error {
	return j.Engine.Write(ctx, bulk.Write{ID: r.op, Send: func(options ...client.Option) error {
		_, err := j.Engine.Cluster.Put(ctx, r.key, value, append(options, client.IfVersion(r.version))...)
		return err
	}})
}

// settleAll finishes what earlier commands have left. No listing of the cluster would find those of the keys that are absent.
func (j *Job) settleAll(ctx context.Context) error {
	first, last := j.bounds()
	return j.Engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		return j.table.eachKey(ctx, listUnsettled, first, last, func(key string) error {
			return start(j.task(key, func(ctx context.Context) (Verdict, error) {
				r, err := j.settled(ctx, key)
				if err != nil || r == nil || !r.marked {
					return "", err
				}
				now, err := j.Engine.Get(ctx, key)
				if now.Exists() { // the listing will come to it
					return "", err
				}
				return markerGone, err
			}))
		})
	})
}
