package each

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/object"
)

// rehearsal runs the deployed procedure here, on the cluster's values. No call sees what another would have written.
type rehearsal struct {
	*Job
	module *offline.Module
	began  object.Millis // the time of every call, so that a second run finds the same keys

	running sync.Mutex // a module runs one call at a time
	counts  Counts
}

// rehearse tries the keys that a run would call.
func (j *Job) rehearse(ctx context.Context, deployed client.ModuleInfo) (Counts, error) {
	module, err := offline.FromSource(deployed.Name, deployed.Source)
	if err != nil {
		return Counts{}, err
	}
	r := &rehearsal{Job: j, module: module, began: object.Millis(time.Now().UnixMilli())}
	err = j.engine.Run(ctx, func(ctx context.Context, start bulk.Start) error {
		for _, key := range slices.Sorted(maps.Keys(j.ledger.open)) {
			if err := start(func(ctx context.Context) error { return r.try(ctx, key) }); err != nil {
				return err
			}
		}
		for key, err := range j.ledger.unentered(j.engine.Keys(ctx, j.Scope, "")) {
			if err == nil {
				err = start(func(ctx context.Context) error { return r.try(ctx, key) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return r.counts, err
}

// try runs a call again until it has read all the objects that it asks for.
func (r *rehearsal) try(ctx context.Context, key string) error {
	if r.ledger.open[key].id != "" && !r.Repeatable {
		return r.count(key, Unknown, "a run would ask the cluster whether its call has run")
	}
	read := map[object.Key]*object.Object{}
	for lacking := append([]string{key}, r.Read...); ; {
		for _, name := range lacking {
			o, err := r.engine.Get(ctx, name)
			if err != nil {
				return err
			}
			read[object.Key(name)] = &object.Object{Key: object.Key(name)}
			if o.Exists() {
				read[object.Key(name)].Version, read[object.Key(name)].Value = object.Version(o.Version), o.Value
			}
		}
		if !read[object.Key(key)].Exists() {
			return r.count(key, Gone, "it has been deleted")
		}
		var err error
		if lacking, err = r.run(key, read); len(lacking) == 0 {
			outcome, detail := outcomeOf(key, err)
			return r.count(key, outcome, detail)
		}
	}
}

func (r *rehearsal) run(key string, read map[object.Key]*object.Object) (lacking []string, _ error) {
	r.running.Lock()
	defer r.running.Unlock()
	stage := offline.New(r.began)
	stage.Lookup = func(key object.Key) *object.Object {
		if read[key] == nil {
			lacking = append(lacking, string(key))
			return &object.Object{Key: key}
		}
		return read[key]
	}
	if err := stage.Deploy(r.module); err != nil {
		return nil, err
	}
	if answer := stage.Call(offline.Request{Procedure: r.Procedure, Write: []string{key}, Read: r.Read, Args: r.Args, Region: offline.DefaultRegion}); answer.Err != nil {
		return lacking, answer.Err
	}
	return lacking, nil
}

func (r *rehearsal) count(key string, outcome Outcome, detail string) error {
	if outcome == Waiting { // here no refusal passes
		outcome = Failed
	}
	r.running.Lock()
	r.counts.add(outcome)
	r.running.Unlock()
	return r.ended(key, outcome, detail)
}
