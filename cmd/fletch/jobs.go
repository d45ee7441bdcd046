package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// addPaceFlags is for the commands that work through the keys with some prefix.
func addPaceFlags(cmd *cobra.Command, limits *bulk.Limits) {
	cmd.Flags().IntVar(&limits.Rate, "rate", 0, "the most `keys` a second (default: all that the cluster has time for)")
	cmd.Flags().IntVar(&limits.Parallel, "parallel", 1024, "the most `keys` under way")
	cmd.Flags().DurationVar(&limits.Patience, "patience", 2*time.Minute, "how long an outage may last before the job stops")
}

// jobProgress shows how such a command is getting on.
type jobProgress struct {
	out   *printer
	bar   *bar
	stage string
	// mood begins every line of a dry run, so that none can be taken for a fact.
	mood  string
	total atomic.Int64
	stop  context.CancelFunc
}

// watchJob counts the cluster's keys beside the job, if there is a terminal for a bar and a scope to count.
func watchJob(ctx context.Context, out *printer, stage string, c *client.Client, scope bulk.Scope, dryRun bool) *jobProgress {
	p := &jobProgress{out: out, bar: newBar(out), stage: stage}
	if dryRun {
		p.mood = "dry run: "
	}
	if ctx, p.stop = context.WithCancel(ctx); p.bar.to != nil && scope != "" {
		go func() {
			total, _ := bulk.Count(ctx, c, scope) // the job needs no bar
			p.total.Store(int64(total))
		}()
	}
	return p
}

func (p *jobProgress) show(done int) {
	total := p.total.Load()
	p.bar.show(p.stage, min(int64(done), total), total)
}

// report names a key that needs a look.
func (p *jobProgress) report(key, what, detail string) {
	p.bar.clear()
	fmt.Fprintf(p.out.cmd.ErrOrStderr(), "%s%s: %s: %s\n", p.mood, key, what, detail)
}

func (p *jobProgress) end() {
	p.stop()
	p.bar.clear()
}

// stopped is the error of a job that has not come to its end. That is so whatever became of the request that stopped it.
func stopped(err error) error {
	text := err.Error()
	if e, answered := errors.AsType[*client.Error](err); answered && hints[e.Code] != "" {
		text += "\nhint: " + hints[e.Code]
	}
	return errors.New(text)
}
