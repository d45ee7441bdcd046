package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
	"github.com/halden-market/fletch/internal/cli/place"
)

// following has the flags of fletch feed follow.
type following struct {
	follow.Follower
	to, table, cursorFile, share string
}

func newFeedFollow() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow NAME",
		Short: "Copy a feed to JSON lines, or keep a table in PostgreSQL equal to its objects",
		Long: `Copy a feed to JSON lines, or keep a table in PostgreSQL equal to its objects, until it is stopped.
The same command goes on where it left off, also after a crash. A file gets each change once, and a
table changes in one transaction with its cursor. Standard output may get a page again.

A key's changes can come out of order if it has moved, so readers of lines must go by their versions.
PostgreSQL's password may be in $PGPASSWORD or ~/.pgpass.`,
		Example: `  fletch feed follow orders --from now
  fletch feed follow orders --to orders.jsonl
  fletch feed follow orders --to postgres://reports@db.example.com/shop --table orders`,
		Args: exactly(1),
	}
	f, flags := &following{}, cmd.Flags()
	flags.StringVar(&f.to, "to", "", "a `file`, or a postgres:// URL (default: standard output)")
	flags.StringVar(&f.table, "table", "", "the table's `name` (default: the feed's)")
	flags.StringVar(&f.cursorFile, "cursor-file", "", "the `file` that has the cursor of lines (default, for a file: its name and .cursor)")
	flags.StringVar(&f.Read.From, "from", "", "`where` to start without a cursor: snapshot, oldest, now or a time (default: snapshot for a table, else oldest)")
	flags.StringVar((*string)(&f.OnGap), "on-gap", "", "`what` to do if changes are missing: stop, snapshot or continue (default: snapshot for a table, else stop)")
	flags.StringVar(&f.Read.Prefix, "prefix", "", "only the keys with this `start`")
	flags.StringVar(&f.share, "share", "", "only one `share` of the keys, like 0/3, 1/3 and 2/3 for three followers")
	flags.BoolVar(&f.Read.PreviousValues, "previous-values", false, "add to each line the value that it has replaced")
	flags.BoolVar(&f.UntilCaughtUp, "until-caught-up", false, "end once all that had been acknowledged at the start is copied")
	withCluster(cmd, func(ctx context.Context, c *client.Client, _ *printer, args []string) error {
		f.Cluster, f.Feed = c, args[0]
		f.Note = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
		if err := f.check(); err != nil {
			return err
		}
		cmd.SetOut(follow.Pin(cmd.OutOrStdout()))
		var feed client.Feed
		err := f.Prepare(ctx, func() (err error) {
			feed, err = findFeed(ctx, c, f.Feed)
			return err
		})
		if err != nil {
			return err
		}
		if f.To, err = f.destination(cmd, feed); err != nil {
			return err
		}
		err = errors.Join(f.Run(ctx), f.To.Close())
		if follow.IsGap(err) {
			return hinted(err, "--on-gap snapshot starts again from all objects, and --on-gap continue goes on without those changes")
		}
		return err
	})
	return cmd
}

func (f *following) toTable() bool {
	return strings.HasPrefix(f.to, "postgres://") || strings.HasPrefix(f.to, "postgresql://")
}

// check also fills in the defaults.
func (f *following) check() error {
	if f.toTable() {
		f.Read.From, f.OnGap = cmp.Or(f.Read.From, client.FromSnapshot), cmp.Or(f.OnGap, follow.Resnapshot)
	} else {
		f.Read.From, f.OnGap = cmp.Or(f.Read.From, client.FromOldest), cmp.Or(f.OnGap, follow.Stop)
	}
	_, _ = fmt.Sscanf(f.share, "%d/%d", &f.Read.Share, &f.Read.Shares) // checked by printing it again
	switch {
	case f.share != "" && (f.share != fmt.Sprintf("%d/%d", f.Read.Share, f.Read.Shares) || f.Read.Share >= f.Read.Shares):
		return fmt.Errorf("--share counts from 0, like 0/2 and 1/2, and is not %q", f.share)
	case !slices.Contains([]follow.GapRule{follow.Stop, follow.Resnapshot, follow.Continue}, f.OnGap):
		return fmt.Errorf("--on-gap is stop, snapshot or continue, and not %q", f.OnGap)
	case f.toTable() && (f.cursorFile != "" || f.Read.PreviousValues):
		return errors.New("--cursor-file and --previous-values are for lines, and not for a table")
	case f.toTable():
		return nil
	case f.table != "":
		return errors.New("--table needs --to with a URL that starts with postgres://")
	}
	if err := place.Local("--to", f.to); err != nil && f.to != "-" {
		return hinted(err, "a table takes a URL like postgres://USER@HOST/DATABASE")
	}
	return place.Local("--cursor-file", f.cursorFile)
}

func (f *following) destination(cmd *cobra.Command, feed client.Feed) (follow.Destination, error) {
	source := fmt.Sprintf("share %s of %s* in the feed %s", cmp.Or(f.share, "0/1"), cmp.Or(f.Read.Prefix, feed.Prefix), feed.Name)
	switch {
	case f.toTable():
		return follow.ToPostgres(f.to, cmp.Or(f.table, strings.ToLower(strings.ReplaceAll(feed.Name, "-", "_"))), source, time.Duration(*keepOf(feed)))
	case f.to == "" || f.to == "-":
		return follow.ToPipe(cmd.OutOrStdout(), f.cursorFile, source)
	}
	return follow.ToFile(f.to, cmp.Or(f.cursorFile, f.to+".cursor"), source)
}
