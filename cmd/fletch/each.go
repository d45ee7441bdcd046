package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/cli/each"
	"github.com/halden-market/fletch/internal/cli/place"
)

func init() { commands = append(commands, newEach) }

func newEach() *cobra.Command {
	cmd := &cobra.Command{
		Use: "each PREFIX MODULE.FUNCTION", GroupID: groupOperate, Short: "Call a procedure for every key with a prefix, once",
		Long: `Call a procedure for every key with a prefix, at low priority. A prefix ends in / or *, and anything else
is one key. Each key is the first object of its call, which may write it. The job as a whole is not atomic.

Every call is entered in a file of progress before it is sent. That file is also the report, and stays.
Run the same command again to go on: it calls only keys that are new, or whose calls have failed.
If it was killed, do so within five minutes. After that the cluster cannot tell whether the last
calls have run. Their keys are then named as unknown, and called again only with --repeatable.

It ends with 0 only if every call has succeeded. Otherwise that is 1 if it has stopped early,
3 if a key is unknown, 4 if a call has failed, and 2 if one was rejected.`,
		Example: `  fletch each order/7/ tix.refund --dry-run
  fletch each order/7/ tix.refund --args '{"reason": "cancelled"}' --rate 500`,
		Args: exactly(2),
	}
	job, flags := &each.Job{}, cmd.Flags()
	args := flags.StringP("args", "a", "null", "the arguments of every call: `JSON`, or @FILE, or - for the standard input")
	flags.StringSliceVarP(&job.Read, "read", "r", nil, "further `keys` that every call reads")
	flags.BoolVar(&job.DryRun, "dry-run", false, "run the procedure on this machine, with the cluster's values, and write nothing")
	flags.BoolVar(&job.Repeatable, "repeatable", false, "a second call does no harm, so call the unknown keys again")
	flags.IntVar(&job.MaxFailures, "max-failures", 100, "stop once more than this `many` calls have failed")
	version := flags.String("module-version", "", "the `version` that must be deployed, or any (default: the one with which the job began)")
	flags.StringVar(&job.File, "progress-file", "", "the job's `file` (default: one in this folder, named after the procedure and the prefix)")
	addPaceFlags(cmd, &job.Limits)
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, words []string) (err error) {
		job.Cluster, job.Scope, job.Procedure = c, bulk.ParseScope(words[0]), words[1]
		if job.Args, err = readJSON(cmd, *args); err != nil {
			return err
		}
		if job.ModuleVersion, err = parseModuleVersion(*version); err != nil {
			return err
		}
		if err := cmp.Or(job.Scope.Check(), job.Check(), place.Local("--progress-file", job.File)); err != nil {
			return err
		}
		if !strings.Contains(job.Procedure, ".") || job.MaxFailures < 0 {
			return errors.New("a procedure is named like MODULE.FUNCTION, and --max-failures is not negative")
		}
		job.File = cmp.Or(job.File, url.QueryEscape(job.Procedure+"-"+strings.ReplaceAll(string(job.Scope), "/", "_"))+".progress")
		return runEach(ctx, job, out)
	})
	return cmd
}

func parseModuleVersion(text string) (uint64, error) {
	if text == "any" {
		return each.AnyVersion, nil
	}
	version, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 63)
	if err != nil {
		return 0, fmt.Errorf("--module-version is a number or any, and not %q", text)
	}
	return version, nil
}

func runEach(ctx context.Context, job *each.Job, out *printer) error {
	progress := watchJob(ctx, out, "calling", job.Cluster, job.Scope, job.DryRun)
	job.Progress = progress.show
	job.Report = func(key string, what each.Outcome, detail string) { progress.report(key, string(what), detail) }
	job.Begins = func() {
		fmt.Fprintf(out.cmd.ErrOrStderr(), "This is a new job, so it calls every key. To go on with it, a command needs its file, %s\n", job.File)
	}
	n, err := job.Run(ctx)
	progress.end()
	if err != nil && n == (each.Counts{}) {
		return stopped(err)
	}
	result := struct {
		each.Counts
		DryRun   bool   `json:"dry_run"`
		Finished bool   `json:"finished"`
		File     string `json:"file"`
	}{n, job.DryRun, err == nil, job.File}
	printed := out.line(result, "%s%d succeeded, %d rejected, %d failed, %d unknown, %d gone, %d repeated",
		progress.mood, n.Succeeded, n.Rejected, n.Failed, n.Unknown, n.Gone, n.Repeated)
	return cmp.Or(verdictOfEach(job, n, err), printed)
}

func verdictOfEach(job *each.Job, n each.Counts, err error) error {
	where := "they are named in " + job.File
	if job.DryRun {
		where = "nothing has been written"
	}
	switch {
	case errors.Is(err, each.ErrTooManyFailures):
		return hinted(stopped(err), "mend the procedure, or raise --max-failures; the same command then goes on")
	case err != nil && n.Unknown > 0 && !job.DryRun:
		return hinted(stopped(err), "the same command goes on from there. Run it within five minutes, while the cluster can tell whether the unknown calls have run")
	case err != nil:
		return hinted(stopped(err), "the same command goes on from there")
	case n.Unknown > 0:
		return exit{3, hinted(fmt.Errorf("the calls of %d keys may or may not have run; %s", n.Unknown, where), "look at those keys, or if a second call does no harm, say --repeatable")}
	case n.Failed > 0:
		return exit{4, hinted(fmt.Errorf("%d calls have failed, with no effect; %s", n.Failed, where), "the same command tries those again")}
	case n.Rejected > 0:
		return exit{2, fmt.Errorf("%d calls were rejected; %s", n.Rejected, where)}
	case n.Total() == 0 && !job.HasKeys():
		return job.Scope.Nothing("the cluster")
	}
	return nil
}
