// Package each is the work of `fletch each`: it calls a procedure for every key with some prefix.
//
// It promises that each key which exists throughout the job is called, that no key is called a second time unless the
// first call is known to have had no effect or the report says so, and that this holds however often the job is killed and run again.
package each

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// Job is what to call, and how.
type Job struct {
	Cluster *client.Client
	bulk.Limits
	Scope     bulk.Scope
	Procedure string
	// Read are further keys of every call.
	Read []string
	Args json.RawMessage
	// ModuleVersion is the version that must be deployed, or AnyVersion. If it is 0, that is the one with which the job began.
	ModuleVersion uint64
	// Repeatable calls a key again if it cannot be learnt whether its call has run.
	Repeatable bool
	// MaxFailures is how many calls may fail in this run before it stops.
	MaxFailures int
	// DryRun runs the procedure on this machine, and writes nothing.
	DryRun bool
	// File is the job's ledger.
	File string
	// Report is told of each call of this run that has not succeeded or is repeated, and Progress of how many keys are done. Calls do not overlap.
	Report   func(key string, what Outcome, detail string)
	Progress func(done int)
	// Begins is told if there is no earlier run to go on from.
	Begins func()

	engine *bulk.Engine
	ledger *ledger

	mu             sync.Mutex
	done, failures int
}

// ErrTooManyFailures stops a job whose procedure is probably wrong.
var ErrTooManyFailures = errors.New("too many calls have failed")

// Run does what is left of the job. Its counts include those of earlier runs, but in a dry run.
func (j *Job) Run(ctx context.Context) (Counts, error) {
	j.engine = bulk.New(j.Cluster, j.Limits)
	now, module, err := j.lookAtCluster(ctx)
	if err != nil {
		return Counts{}, err
	}
	if j.ledger, err = openLedger(j.File, !j.DryRun); err != nil {
		return Counts{}, err
	}
	defer func() { _ = j.ledger.close() }() // what matters has been synced
	if err := j.mayGoOn(j.ledger.heading, now); err != nil {
		return Counts{}, err
	}
	if j.DryRun {
		return j.rehearse(ctx, module)
	}
	if j.ledger.size == 0 {
		j.Begins()
	}
	if _, err := j.ledger.add(line{Job: &now}); err != nil {
		return Counts{}, err
	}
	err = j.whileDeployed(ctx, now.ModuleVersion, j.callAll)
	return j.ledger.tally(), cmp.Or(err, j.ledger.sync(j.ledger.size))
}

// HasKeys reports, after Run, whether any run has entered a key in the job's file.
func (j *Job) HasKeys() bool { return j.ledger.last != "" }

// callAll goes on from the last key, and then passes over all once more, for those that have been made behind it.
func (j *Job) callAll(ctx context.Context) error {
	earlier, last := maps.Clone(j.ledger.open), j.ledger.last
	j.done = j.ledger.counts.Total()
	unpaced := bulk.New(j.Cluster, bulk.Limits{Parallel: 1, Patience: j.Patience}) // the second pass calls few keys, so it needs no small pages
	return j.engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		for _, key := range slices.Sorted(maps.Keys(earlier)) {
			if err := start(func(ctx context.Context) error { return j.callAgain(ctx, key, earlier[key].id) }); err != nil {
				return err
			}
		}
		for _, pass := range []iter.Seq2[string, error]{j.engine.Keys(ctx, j.Scope, last), unpaced.Keys(ctx, j.Scope, "")} {
			for key, err := range j.ledger.unentered(pass) {
				if err == nil {
					_, err = j.ledger.add(line{Key: key})
				}
				if err == nil {
					err = start(func(ctx context.Context) error { return j.call(ctx, key, "") })
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// callAgain is for a key that an earlier run has listed, and which may have been deleted since.
func (j *Job) callAgain(ctx context.Context, key, earlier string) error {
	if earlier != "" {
		return j.call(ctx, key, earlier)
	}
	if o, err := j.engine.Get(ctx, key); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	} else if !o.Exists() {
		return j.end(key, Gone, "it has been deleted")
	}
	return j.call(ctx, key, "")
}

// call takes the ID of an earlier run's call that may have run, if there is one.
func (j *Job) call(ctx context.Context, key, earlier string) error {
	err := j.send(ctx, key, earlier)
	forgotten := earlier != "" && bulk.Expired(err)
	if forgotten && j.Repeatable {
		j.note(key, Repeated, "it is not known whether its first call has run")
		if _, err := j.ledger.add(line{Key: key, Outcome: Repeated}); err != nil {
			return err
		}
		return j.callAgain(ctx, key, "")
	}
	outcome, detail := outcomeOf(key, err)
	if stop := j.end(key, outcome, detail); stop != nil || forgotten || outcome != Waiting && outcome != Unknown {
		return stop
	}
	return fmt.Errorf("%s: %w", key, err)
}

// send lets an attempt end although the job is stopping, since its outcome would otherwise be unknown.
func (j *Job) send(ctx context.Context, key, earlier string) error {
	unhurried := context.WithoutCancel(ctx)
	return j.engine.Write(ctx, bulk.Write{
		ID: earlier,
		NewID: func() (string, error) {
			id, err := j.engine.NewID(ctx)
			if err != nil {
				return "", err
			}
			end, err := j.ledger.add(line{Key: key, ID: id})
			return id, cmp.Or(err, j.ledger.sync(end))
		},
		Send: func(options ...client.Option) error {
			_, err := j.Cluster.Call(unhurried, j.Procedure, client.Call{Write: []string{key}, Read: j.Read, Args: j.Args}, options...)
			return err
		},
	})
}

// outcomeOf tells a failure that is this key's own from one that any would have, after which it is still waiting.
func outcomeOf(key string, err error) (_ Outcome, detail string) {
	e, answered := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return Succeeded, ""
	case !answered:
		return Waiting, err.Error()
	case e.Outcome == client.Unknown:
		return Unknown, e.Detail
	case e.Outcome == client.Refused && e.Status != http.StatusBadRequest:
		return Waiting, e.Detail
	}
	if version, told := e.Versions[key]; told && version == 0 {
		return Gone, e.Detail
	} else if e.Outcome == client.Rejected && !e.Faulty {
		return Rejected, e.Detail
	}
	return Failed, e.Detail
}

func (j *Job) end(key string, outcome Outcome, detail string) error {
	if _, err := j.ledger.add(line{Key: key, Outcome: outcome, Detail: detail}); err != nil {
		return err
	}
	return j.ended(key, outcome, detail)
}

// ended tells the user, and returns an error if the job must stop.
func (j *Job) ended(key string, outcome Outcome, detail string) error {
	if outcome != Succeeded && outcome != Waiting {
		j.note(key, outcome, detail)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.done++
	j.Progress(j.done)
	if outcome == Failed {
		j.failures++
	}
	if j.failures > j.MaxFailures {
		return ErrTooManyFailures
	}
	return nil
}

func (j *Job) note(key string, what Outcome, detail string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.Report(key, what, detail)
}
