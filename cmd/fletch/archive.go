package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/archive"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

func init() { commands = append(commands, newArchive, newUnarchive) }

func newArchive() *cobra.Command {
	cmd := &cobra.Command{
		Use: "archive PREFIX", GroupID: groupOperate, Short: "Move the values of keys to a table in PostgreSQL",
		Long: `Move the values of all keys with a prefix to a table in PostgreSQL, which is made if there is none.
A prefix ends in / or *, and anything else is one key. Each value is always in the cluster, in the table,
or in both. If the command is interrupted, run it again. The archive is only as safe as that database.

Each key keeps a small marker, "archived", so that no procedure takes it for a new one and pays twice.
A key that is written meanwhile, or that a follow-up needs, is left and named. The command then ends with 1.`,
		Example: `  fletch archive order/7/ --to postgres://db.example.com/shop --table old_orders`,
		Args:    exactly(1),
	}
	m := newMove(cmd, "to")
	m.place.Create = true
	cmd.Flags().BoolVar(&m.Delete, "delete", false, "leave no markers. A procedure then cannot tell an archived key from a new one")
	cmd.Flags().BoolVar(&m.Replace, "replace", false, "overwrite a row whose key has got another value since")
	marker := cmd.Flags().String("leave", "", "the `JSON` of a new table's marker (default "+archive.DefaultMarker+")")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) (err error) {
		if *marker != "" {
			if m.place.Marker, err = readJSON(cmd, *marker); err != nil {
				return err
			}
			if _, refusal := operations.ReadValue(m.place.Marker); refusal != nil {
				return fmt.Errorf("--leave: %s", refusal.Detail)
			}
		}
		progress := watchJob(ctx, out, "archiving", c, bulk.Scope(args[0]), m.DryRun)
		return m.run(ctx, c, progress, args[0], "the cluster", m.Archive)
	})
	return cmd
}

func newUnarchive() *cobra.Command {
	cmd := &cobra.Command{
		Use: "unarchive PREFIX", GroupID: groupOperate, Short: "Move archived values back into the cluster",
		Long: `Move the values of all keys with a prefix from an archive back into the cluster. A prefix ends in / or *,
and anything else is one key. If the command is interrupted, run it again.
A key that has got another value, or whose marker has been deleted, is left and named. The command then ends with 1.`,
		Example: `  fletch unarchive order/7/ann/1 --from postgres://db.example.com/shop --table old_orders`,
		Args:    exactly(1),
	}
	m := newMove(cmd, "from")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		progress := watchJob(ctx, out, "unarchiving", c, "", m.DryRun)
		m.Counted = progress.total.Store
		return m.run(ctx, c, progress, args[0], "the archive", m.Unarchive)
	})
	return cmd
}

// addArchiveFlags takes the name of the flag for the database.
func addArchiveFlags(cmd *cobra.Command, place *archive.Place, database string) {
	cmd.Flags().StringVar(&place.URL, database, "", "the `URL` of the archive's PostgreSQL database; the password may be in $PGPASSWORD")
	cmd.Flags().StringVar(&place.Name, "table", "", "the archive's `name` there")
	cmd.Flags().BoolVar(&place.Adopt, "adopt", false, "take the archive over from the cluster whose backup this one was restored from")
	cmd.MarkFlagsRequiredTogether(database, "table")
}

// move is a command that moves values one way or the other.
type move struct {
	archive.Job
	place  archive.Place
	limits bulk.Limits
}

func newMove(cmd *cobra.Command, database string) *move {
	m := &move{}
	addArchiveFlags(cmd, &m.place, database)
	cmd.MarkFlagsOneRequired(database)
	cmd.Flags().BoolVar(&m.DryRun, "dry-run", false, "write nothing, and say what would be")
	addPaceFlags(cmd, &m.limits)
	return m
}

func (m *move) run(ctx context.Context, c *client.Client, progress *jobProgress, scope, source string, work func(context.Context) (archive.Counts, error)) error {
	defer progress.end()
	m.Engine, m.Scope, m.Progress = bulk.New(c, m.limits), bulk.Scope(scope), progress.show
	m.Report = func(key string, why archive.Verdict) { progress.report(key, "left", string(why)) }
	if err := cmp.Or(m.Scope.Check(), m.limits.Check()); err != nil {
		return err
	}
	if err := m.Open(ctx, m.place); err != nil {
		return stopped(err)
	}
	defer m.Close()
	n, err := work(ctx)
	progress.end()
	result := struct {
		archive.Counts
		DryRun   bool `json:"dry_run"`
		Finished bool `json:"finished"`
	}{n, m.DryRun, err == nil}
	printed := progress.out.line(result, "%s%d moved, %d had been, %d left", progress.mood, n.Moved, n.Already, n.Left)
	switch {
	case err != nil:
		return hinted(stopped(cmp.Or(context.Cause(ctx), err)), "no value is lost, and the same command goes on from there")
	case n.Left > 0:
		return errors.New("not every key has been moved")
	case n == archive.Counts{}:
		return m.Scope.Nothing(source)
	}
	return printed
}
