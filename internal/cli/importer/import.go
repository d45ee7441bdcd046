package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Import writes one file.
type Import struct {
	Cluster *client.Client
	Source
	// Replace overwrites the objects that have other values. SkipBad goes on although rows are bad. DryRun only reads.
	Replace, SkipBad, DryRun bool
	bulk.Limits
	// StateFile has how far an import that was interrupted has come.
	StateFile string
	// Report is told of each row that is bad or left out, and Progress of how many are done. Calls do not overlap.
	Report   func(Row)
	Progress func(done, total int)

	mu     sync.Mutex
	state  *state
	total  int
	engine *bulk.Engine
}

// Counts says what has become of the rows, or would.
type Counts struct {
	Created  int `json:"created"`
	Replaced int `json:"replaced"`
	// Same counts the objects that had their row's value already, and Kept those that keep another.
	Same int `json:"same"`
	Kept int `json:"kept"`
	Bad  int `json:"bad"`
}

// ErrBadRows says that nothing was written because of them.
var ErrBadRows = errors.New("nothing is imported, because of the bad rows")

var errChanged = errors.New("the file has changed since it was checked, or cannot be read twice")

// Run checks the file, and then writes it. Its counts include those of the runs that it goes on from.
func (im *Import) Run(ctx context.Context) (Counts, error) {
	if im.StateFile != "" && !im.DryRun {
		unlock, err := bulk.Lock("import", im.StateFile)
		if err != nil {
			return Counts{}, err
		}
		defer unlock()
	}
	counts, err := im.run(ctx)
	if err == nil {
		return counts, im.state.remove()
	}
	if ctx.Err() != nil { // the rows under way only know their last answers
		err = fmt.Errorf("the import was interrupted: %w", context.Cause(ctx))
	}
	if im.state != nil {
		err = errors.Join(err, im.state.save())
	}
	return counts, err
}

func (im *Import) run(ctx context.Context) (_ Counts, err error) {
	im.engine = bulk.New(im.Cluster, im.Limits)
	rows := &survey{cluster: im.Cluster}
	if err := im.Each(func(row Row) error { return rows.add(ctx, row, im.Report) }); err != nil {
		return Counts{}, err
	}
	if rows.bad > 0 && !im.SkipBad && !im.DryRun {
		return Counts{Bad: rows.bad}, ErrBadRows
	}
	im.total, im.state = len(rows.sums), &state{}
	if !im.DryRun {
		if im.state, err = resume(ctx, im.engine, im.StateFile, fmt.Sprintf("%x %v", rows.digest.Sum64(), im.Replace)); err != nil {
			return Counts{}, err
		}
	}
	im.state.Bad = rows.bad
	err = im.sendAndSave(ctx, rows)
	return im.state.Counts, err
}

// sendAndSave saves the state each second, whether or not a row ends then.
func (im *Import) sendAndSave(ctx context.Context, rows *survey) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent, tick := make(chan error), time.Tick(time.Second)
	go func() { sent <- im.send(ctx, rows) }()
	for {
		select {
		case err := <-sent:
			return err
		case <-tick:
		}
		im.mu.Lock()
		err := im.state.save()
		im.mu.Unlock()
		if err != nil {
			cancel()
			return errors.Join(err, <-sent)
		}
	}
}

func (im *Import) send(ctx context.Context, rows *survey) error {
	count, earlier := 0, state{Reached: im.state.Reached, Unfinished: slices.Clone(im.state.Unfinished)}
	err := im.engine.Run(ctx, func(_ context.Context, start bulk.Start) error {
		return im.Each(func(row Row) error {
			if row.Problem != nil || rows.refusals[region(row.Key)] != nil {
				return nil
			}
			count++
			if !rows.has(count, row) {
				return errChanged
			}
			if earlier.ended(count) {
				return nil
			}
			number := count
			return start(func(ctx context.Context) error { return im.importRow(ctx, number, row) })
		})
	})
	if err == nil && count != im.total {
		return errChanged
	}
	return err
}

func (im *Import) importRow(ctx context.Context, number int, row Row) error {
	result, err := im.write(ctx, row)
	if err != nil {
		return fmt.Errorf("line %d: %w", row.Line, err)
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if result.Kept > 0 {
		row.Problem = fmt.Errorf("%s has another value, and keeps it", row.Key)
		im.Report(row)
	}
	im.state.finish(number, result)
	im.Progress(im.state.Reached-len(im.state.Unfinished), im.total)
	return nil
}

// write first tries to create the object, which is what most rows need.
func (im *Import) write(ctx context.Context, row Row) (result, error) {
	if !im.DryRun {
		version, err := im.put(ctx, row, client.IfVersion(0))
		if client.OutcomeOf(err) != client.Rejected {
			return result{Counts{Created: 1}, witness{row.Key, version}}, err
		}
	}
	existing, err := im.engine.Get(ctx, row.Key)
	done := result{witness: witness{row.Key, existing.Version}}
	switch {
	case err != nil:
		return done, err
	case existing.Version == 0 && !im.DryRun: // it has just been deleted
		return im.write(ctx, row)
	case existing.Version == 0:
		done.Created++
	case bytes.Equal(operations.CanonicalJSON(existing.Value), operations.CanonicalJSON(row.Value)):
		done.Same++
	case !im.Replace:
		done.Kept++
	case im.DryRun:
		done.Replaced++
	default:
		done.Replaced++
		done.Version, err = im.put(ctx, row)
	}
	return done, err
}

func (im *Import) put(ctx context.Context, row Row, conditions ...client.Option) (version uint64, err error) {
	err = im.engine.Write(ctx, bulk.Write{Send: func(options ...client.Option) (err error) {
		version, err = im.Cluster.Put(ctx, row.Key, json.RawMessage(row.Value), append(options, conditions...)...)
		return err
	}})
	return version, err
}
