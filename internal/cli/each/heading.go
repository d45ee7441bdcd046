package each

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// AnyVersion lets a job go on through deploys. It then needs no admin's token.
const AnyVersion = math.MaxUint64

// heading says which job a ledger is of. Each run writes one.
type heading struct {
	Keys          bulk.Scope `json:"keys"`
	Procedure     string     `json:"procedure"`
	Read          []string   `json:"read,omitempty"`
	Args          string     `json:"args"`
	Cluster       string     `json:"cluster"`
	ModuleVersion uint64     `json:"module_version,omitempty"`
	Began         time.Time  `json:"began"`
}

func (j *Job) module() string {
	module, _, _ := strings.Cut(j.Procedure, ".")
	return module
}

func (j *Job) deployed(ctx context.Context) (client.ModuleInfo, error) {
	return bulk.Ask(ctx, j.engine, func() (client.ModuleInfo, error) { return j.Cluster.Module(ctx, j.module(), 0) })
}

// lookAtCluster makes the heading of this run. The module is empty if the run has no need of it.
func (j *Job) lookAtCluster(ctx context.Context) (now heading, module client.ModuleInfo, err error) {
	now = heading{Keys: j.Scope, Procedure: j.Procedure, Read: j.Read, Args: string(operations.CanonicalJSON(j.Args)), Began: time.Now()}
	if now.Cluster, err = j.engine.ClusterID(ctx); err != nil || j.ModuleVersion == AnyVersion && !j.DryRun {
		return now, module, err
	}
	module, err = j.deployed(ctx)
	if e, refused := errors.AsType[*client.Error](err); refused && e.Code == "forbidden" {
		return now, module, errors.New("only an admin's token can read a module, for a dry run or to notice a deploy. Without one, say --module-version any")
	} else if err != nil {
		return now, module, err
	}
	if _, function, _ := strings.Cut(j.Procedure, "."); !slices.Contains(module.Procedures, function) {
		return now, module, fmt.Errorf("there is no procedure %s; the module has %s", j.Procedure, strings.Join(module.Procedures, ", "))
	}
	now.ModuleVersion = module.Version
	return now, module, nil
}

// mayGoOn compares a run with the last, if there was one.
func (j *Job) mayGoOn(last, now heading) error {
	switch {
	case j.ModuleVersion != 0 && j.ModuleVersion != AnyVersion && j.ModuleVersion != now.ModuleVersion:
		return fmt.Errorf("%s is at version %d, and not %d", j.module(), now.ModuleVersion, j.ModuleVersion)
	case last.Procedure == "":
	case last.Keys != now.Keys || last.Procedure != now.Procedure || last.Args != now.Args || !slices.Equal(last.Read, now.Read):
		return fmt.Errorf("%s is of a job with other keys, arguments or another procedure. With another --progress-file, every key is called anew", j.File)
	case last.Cluster != now.Cluster:
		return fmt.Errorf("%s is of a job in another cluster, or in one that has been restored since. With another --progress-file, every key is called anew", j.File)
	case j.ModuleVersion == 0 && last.ModuleVersion != 0 && last.ModuleVersion != now.ModuleVersion:
		return fmt.Errorf("the job has run version %d of %s. To call the keys that are left with the one that is deployed now, say --module-version %d",
			last.ModuleVersion, j.module(), now.ModuleVersion)
	}
	return nil
}

// whileDeployed stops some work within about a second of a deploy, unless the version is 0.
func (j *Job) whileDeployed(ctx context.Context, version uint64, work func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	look := func() {
		if module, err := j.deployed(ctx); err != nil {
			stop(fmt.Errorf("looking for a deploy of %s: %w", j.module(), err))
		} else if module.Version != version {
			stop(fmt.Errorf("version %d of %s has been deployed, and the last calls may have run that. To go on with it, say --module-version %[1]d", module.Version, j.module()))
		}
	}
	if version == 0 {
		look = func() {}
	}
	ended, tick := make(chan error), time.Tick(time.Second)
	go func() { ended <- work(ctx) }()
	for {
		select {
		case <-tick:
			look()
		case err := <-ended:
			if err == nil {
				look()
			}
			if ctx.Err() != nil { // the calls under way only know that they were stopped
				return context.Cause(ctx)
			}
			return err
		}
	}
}
