// Package archive is the work of `fletch archive` and `fletch unarchive`: it moves values to a table in PostgreSQL, and back.
//
// It promises that each value is always in the cluster, in the table, or in both, whatever is killed and however
// many commands run at once. If the cluster has a value that is not the marker, that one counts.
//
// The argument has three rules, and needs no lock.
//
//  1. Only one kind of write takes a value from the cluster: that of the marker, on condition of the value's version.
//     It is sent only once a row with that value, and with the write's ID, is durable. Deleting a marker loses nothing.
//  2. Such a row stays as it is until its write can no longer run. Whoever finds it finishes it, under the same ID.
//     A row loses its value only if the cluster has been seen to have that value or a later one, after the row was read.
//  3. Every change of a row is on condition that the row is as it was read. So what was seen in between still holds,
//     since a new marker would have needed a change of the row.
//
// Where it cannot be learnt what has happened, the row is kept, and the key is reported.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Job moves the values of some keys, one way or the other.
type Job struct {
	Engine *bulk.Engine
	Scope  bulk.Scope
	// Delete leaves no marker. Replace overwrites a row that has another value than its key. DryRun only reads.
	Delete, Replace, DryRun bool
	// Report is told of each key that is left where it is, and Progress of how many are done. Calls do not overlap.
	Report   func(key string, why Verdict)
	Progress func(done int)
	// Counted is told how many rows Unarchive has before it.
	Counted func(rows int64)

	table *table // nil in a dry run that would make it

	mu     sync.Mutex
	counts Counts
}

// Open connects to a table. Close must follow.
func (j *Job) Open(ctx context.Context, p Place) error {
	cluster, err := j.Engine.ClusterID(ctx)
	if err != nil {
		return err
	}
	p.dryRun = j.DryRun
	if j.table, err = openTable(ctx, p, cluster, j.Engine.Patience); errors.Is(err, errWouldCreate) {
		return nil
	}
	return err
}

// Close hangs up.
func (j *Job) Close() {
	if j.table != nil {
		j.table.close()
	}
}

// Counts says what has become of the keys.
type Counts struct {
	Moved int `json:"moved"`
	// Already counts those that had been moved, or have been deleted meanwhile.
	Already int `json:"already"`
	Left    int `json:"left"`
}

// Verdict is what has become of a key. All but the first two say why it is left as it is.
type Verdict string

const (
	moved   Verdict = "moved"
	already Verdict = "already"

	changed    Verdict = "it was written meanwhile"
	needed     Verdict = "a follow-up needs it"
	differs    Verdict = "the cluster and the table have different values, and the cluster's counts"
	noRow      Verdict = "it has the marker, but the table has no value for it"
	markerGone Verdict = "its marker has been deleted, or may never have been written, and its row is kept"
)

func same(a, b json.RawMessage) bool {
	return bytes.Equal(a, b) || bytes.Equal(operations.CanonicalJSON(a), operations.CanonicalJSON(b))
}

func (j *Job) isMarker(o client.Object) bool { return o.Exists() && same(o.Value, j.table.marker) }

// bounds are the first and the last key that the scope can have.
func (j *Job) bounds() (first, last string) {
	if j.Scope.Single() {
		return j.Scope.Prefix(), j.Scope.Prefix()
	}
	return j.Scope.Prefix(), j.Scope.Prefix() + "\x7f"
}

// rowTries is how often in a row other commands may change a key's row before this one leaves the key to them.
const rowTries = 8

// task makes a task of a step that begins by reading a key's row.
func (j *Job) task(key string, step func(context.Context) (Verdict, error)) func(context.Context) error {
	return func(ctx context.Context) error {
		verdict, err := step(ctx)
		for try := 1; errors.Is(err, errOvertaken) && try < rowTries; try++ {
			verdict, err = step(ctx)
		}
		if errors.Is(err, errOvertaken) {
			verdict = changed
		} else if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		j.count(key, verdict)
		return nil
	}
}

func (j *Job) count(key string, verdict Verdict) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch verdict {
	case "":
		return
	case moved:
		j.counts.Moved++
	case already:
		j.counts.Already++
	default:
		j.counts.Left++
		j.Report(key, verdict)
	}
	j.Progress(j.counts.Moved + j.counts.Already + j.counts.Left)
}
