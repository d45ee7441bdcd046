package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/undo"
)

func init() { commands = append(commands, newHistory, newRevert) }

// moment is a flag that takes a time, or how long ago that was.
type moment undo.Moment

func (m *moment) Type() string   { return "time" }
func (m *moment) String() string { return "" }

func (m *moment) Set(text string) error {
	at, err := time.Parse(time.RFC3339, text)
	if ago := new(period); ago.Set(text) == nil {
		*m = moment{Ago: (*time.Duration)(ago)}
		return nil
	} else if err != nil {
		return errors.New("it is a time like 2027-01-31T12:00:00Z, or how long ago that was, like 90m or 2d")
	}
	*m = moment{At: at}
	return nil
}

func addScopeFlags(cmd *cobra.Command, scope *undo.Scope, since *undo.Moment) {
	cmd.Flags().Var((*moment)(since), "since", "only changes from this time on, like 90m or 2027-01-31T12:00:00Z")
	cmd.Flags().StringVar(&scope.Feed, "feed", "", "the `name` of the feed to read (default: any that have these keys)")
}

// dateSpan gives a revert its times, by the cluster's clock.
func dateSpan(ctx context.Context, r *undo.Revert, since, until undo.Moment) (err error) {
	if r.Clock, err = undo.ReadClock(ctx, r.Cluster); err != nil {
		return err
	}
	for date, m := range map[*time.Time]undo.Moment{&r.Since: since, &r.Until: until} {
		if *date, err = r.Clock.Date(m); err != nil && !r.AcceptGaps {
			return hinted(err, "nothing was reverted; say how long ago it was, like 90m, or add --accept-gaps if it is a date that `fletch history` shows")
		} else if err != nil {
			*date = m.At
		}
	}
	return nil
}

func explainUndo(err error) error {
	if _, gap := errors.AsType[*client.GapError](err); gap {
		return hinted(err, "nothing was reverted; try a later --since, or --accept-gaps with --dry-run")
	} else if errors.Is(err, undo.ErrMisdated) {
		return hinted(err, "nothing was reverted; use --operation, or --accept-gaps with --dry-run")
	} else if errors.Is(err, undo.ErrNoFeed) {
		return hinted(err, "changes are kept only once `fletch feed create` has asked for them")
	}
	return err
}

func newHistory() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history KEY", GroupID: groupOperate, Short: "Show the changes to a key, as far as a feed has kept them",
		Example: "  fletch history event/7/prices --since 1h", Args: exactly(1),
	}
	var scope undo.Scope
	var since undo.Moment
	addScopeFlags(cmd, &scope, &since)
	limit := cmd.Flags().Uint16("limit", 100, "show only the last `number` of changes")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		if scope.Cluster, scope.Key = c, args[0]; scope.Key == "" {
			return errors.New("the key is empty")
		}
		clock, err := undo.ReadClock(ctx, c)
		if err != nil {
			return err
		}
		if scope.Since, err = clock.Date(since); err != nil {
			out.note("This starts from the earlier of two times, since %v.", err)
		}
		changes, count, gaps, err := scope.History(ctx, int(*limit))
		if err != nil {
			return explainUndo(err)
		}
		if len(changes) < count {
			out.note("These are the last %d of %d changes.", len(changes), count)
		}
		if len(gaps) > 0 {
			out.note("Some may be missing: %v.", &client.GapError{Gaps: gaps})
		}
		return out.print(map[string]any{"changes": append([]client.FeedChange{}, changes...), "count": count, "gaps": gaps}, func(w io.Writer) {
			fmt.Fprintln(w, "VERSION\tAT\tBY\tOPERATION\tVALUE")
			for _, c := range changes {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", c.Version, c.At.Format("2006-01-02T15:04:05.000Z07:00"), describeWriter(&c), c.Operation, describeValue(&c))
			}
		})
	})
	return cmd
}

func describeWriter(c *client.FeedChange) string {
	if c.Procedure == "" {
		return "-"
	}
	return fmt.Sprintf("%s@%d", c.Procedure, c.ModuleVersion)
}

func describeValue(c *client.FeedChange) string {
	switch {
	case c.Erased:
		return "(erased)"
	case c.Deleted:
		return "(deleted)"
	}
	return strings.NewReplacer("\n", " ", "\r", " ", "\t", " ").Replace(string(c.Value))
}

func newRevert() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revert", GroupID: groupOperate, Short: "Undo the changes of some time, module or operation",
		Long: `Undo the changes that meet all the conditions given, as far as a feed has kept them. Each key gets
back its value from before the first of them, by a new write. A key that anything else has changed
since then is reported and left alone. So are the keys that were changed together with it.
Up to 16 such keys are reverted in one operation, and more in several. If that is interrupted, run it again.
It is safe to run again, if its times are absolute.`,
		Example: `  fletch revert --prefix event/ --written-by prices@2 --since 2h --dry-run
  fletch revert --key event/7/prices --since 2027-01-31T12:00:00Z --until 2027-01-31T12:05:00Z`,
		Args: exactly(0),
	}
	r, flags := &undo.Revert{}, cmd.Flags()
	flags.StringVar(&r.Prefix, "prefix", "", "only keys with this `start`")
	flags.StringVar(&r.Key, "key", "", "only this `key`")
	var since, until undo.Moment
	addScopeFlags(cmd, &r.Scope, &since)
	flags.Var((*moment)(&until), "until", "only changes before this time")
	writer := flags.String("written-by", "", "only changes by this `module` or procedure, or one version of it, like prices or prices.raise@2")
	flags.StringVar(&r.Operation, "operation", "", "only the changes of the operation with this `ID`")
	flags.BoolVar(&r.DryRun, "dry-run", false, "change nothing, and say what would be")
	flags.BoolVar(&r.AcceptGaps, "accept-gaps", false, "undo what the feed has, although it may lack some of those changes")
	flags.BoolVar(&r.Split, "split", false, "revert each key by itself, even if that undoes only a part of an operation")
	cmd.MarkFlagsMutuallyExclusive("prefix", "key")
	cmd.MarkFlagsOneRequired("since", "written-by", "operation")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		r.Cluster = c
		for _, name := range []string{"key", "written-by", "operation"} { // an empty one would widen the revert
			if flags.Changed(name) && flags.Lookup(name).Value.String() == "" {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		if err := cmp.Or(parseCulprit(r, *writer), dateSpan(ctx, r, since, until), checkSpan(r)); err != nil {
			return err
		}
		keys, err := r.Run(ctx)
		if len(keys) == 0 && err != nil {
			return explainUndo(err)
		}
		return cmp.Or(err, printRevert(out, keys, r.DryRun))
	})
	return cmd
}

func parseCulprit(r *undo.Revert, writer string) error {
	name, version, versioned := strings.Cut(writer, "@")
	module, function, dotted := strings.Cut(name, ".")
	r.Module, r.Function = module, function
	r.ModuleVersion, _ = strconv.ParseUint(version, 10, 32) // an error leaves 0
	if versioned && (r.ModuleVersion == 0 || module == "") || dotted && (module == "" || function == "" || strings.Contains(function, ".")) {
		return fmt.Errorf("--written-by is a module or a procedure, like prices or prices.raise@2, and not %q", writer)
	}
	if r.Operation != "" {
		const length = 36 // an epoch may follow
		id, err := uuid.Parse(r.Operation[:min(len(r.Operation), length)])
		if err != nil {
			return fmt.Errorf("--operation is an ID as `fletch history` shows it, and not %q", r.Operation)
		}
		r.Operation = id.String()
	}
	return nil
}

// checkSpan refuses the reverts that could bring back a bad value, or undo good ones, and still report success.
func checkSpan(r *undo.Revert) error {
	switch {
	case !r.Until.IsZero() && !r.Until.After(r.Since):
		return errors.New("--until must be after --since")
	case r.Operation != "":
	case r.Module == "" && r.Until.IsZero():
		return hinted(errors.New("--since alone would also undo every later write"), "add --until, --written-by or --operation")
	case r.Since.IsZero() && !r.AcceptGaps:
		return hinted(errors.New("the feed may have dropped that module's first changes"), "add --since with a time before its deploy, or --accept-gaps")
	}
	return nil
}

// printRevert fails if any key is left as it is.
func printRevert(out *printer, keys []*undo.Key, dryRun bool) error {
	counts := map[undo.Verdict]int{}
	for _, k := range keys {
		counts[k.Verdict]++
	}
	err := out.print(map[string]any{"dry_run": dryRun, "keys": append([]*undo.Key{}, keys...)}, func(w io.Writer) {
		fmt.Fprintln(w, "KEY\tCHANGES\tVERDICT")
		for _, k := range keys {
			verdict := cmp.Or(k.Verdict, "unfinished")
			if dryRun && verdict == undo.Reverted {
				verdict = "would be " + verdict
			}
			fmt.Fprintf(w, "%s\t%d\t%s\n", k.Key, k.Changes, verdict)
		}
	})
	if dryRun {
		out.note("%d of %d keys would be reverted. Nothing has changed.", counts[undo.Reverted], len(keys))
		return err
	}
	out.note("%d of %d keys are reverted.", counts[undo.Reverted], len(keys))
	hint := "`fletch history KEY` shows what has happened to one"
	if counts[undo.Tied] > 0 {
		hint += ". Those that are tied were changed together with others, and --split reverts them without those"
	}
	if left := counts[undo.ChangedSince] + counts[undo.Erased] + counts[undo.Tied]; left > 0 {
		return hinted(fmt.Errorf("%d keys are left as they are", left), hint)
	}
	return err
}
