package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newFollowUps) }

func newFollowUps() *cobra.Command {
	cmd := &cobra.Command{Use: "follow-ups", GroupID: groupOperate, Short: "Count, list, retry and drop the calls and messages that procedures have scheduled"}
	retry := newFollowUpsStep("retry", "Start failed follow-ups afresh", "retried", (*client.Client).RetryFollowUp)
	drop := newFollowUpsStep("drop", "Remove follow-ups for good", "dropped", (*client.Client).DropFollowUp)
	cmd.AddCommand(newFollowUpsCount(), newFollowUpsList(), retry, drop)
	return cmd
}

func newFollowUpsCount() *cobra.Command {
	cmd := &cobra.Command{Use: "count", Short: "Count those that are pending, late and failed", Example: "  fletch follow-ups count", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		page, err := c.ListFollowUps(ctx, client.Pending, "", 0)
		if err != nil {
			return err
		}
		if len(page.Unanswered) > 0 {
			out.note("The shelves %v did not answer, and are left out.", page.Unanswered)
		}
		counts := map[string]any{"pending": page.Pending, "late": page.Late, "failed": page.Failed, "unanswered": page.Unanswered}
		return out.line(counts, "%d pending, of which %d late; %d failed", page.Pending, page.Late, page.Failed)
	})
	return cmd
}

// selection picks follow-ups.
type selection struct {
	state, target, key string
	// unanswered are the shelves that some page has left out.
	unanswered []uint32
}

func addSelectionFlags(cmd *cobra.Command, state client.FollowUpState) *selection {
	s := &selection{}
	cmd.Flags().StringVar(&s.state, "state", string(state), "pending, late or failed")
	cmd.Flags().StringVar(&s.target, "for", "", "only those for one procedure or endpoint, by its `name`")
	states := cobra.FixedCompletions([]string{"pending", "late", "failed"}, cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("state", states))
	return s
}

// each visits the follow-ups in the order in which they are due, for as long as visit asks for more.
func (s *selection) each(ctx context.Context, c *client.Client, visit func(client.FollowUp) (more bool)) error {
	for after := ""; ; {
		page, err := c.ListFollowUpsOf(ctx, s.key, client.FollowUpState(s.state), after, 1000)
		if err != nil {
			return err
		}
		s.unanswered = append(s.unanswered, page.Unanswered...)
		for _, f := range page.FollowUps {
			if selected := s.target == "" || s.target == targetOf(f); selected && !visit(f) {
				return nil
			}
		}
		if page.Next == "" {
			return nil
		}
		after = page.Next
	}
}

// checkWhole keeps a script from taking a part for all.
func (s *selection) checkWhole() error {
	if len(s.unanswered) == 0 {
		return nil
	}
	shelves := slices.Compact(slices.Sorted(slices.Values(s.unanswered)))
	return hinted(fmt.Errorf("the shelves %v did not answer, and their follow-ups are left out", shelves), "run this again once `fletch status` shows them serving")
}

func targetOf(f client.FollowUp) string { return cmp.Or(f.Procedure, f.Endpoint) }

func newFollowUpsList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List follow-ups in the order in which they are due",
		Example: `  fletch follow-ups list --state failed
  fletch follow-ups list --for shop.expire --limit 10 --json`,
		Args: exactly(0),
	}
	chosen := addSelectionFlags(cmd, client.Pending)
	cmd.Flags().StringVar(&chosen.key, "key", "", "only the calls that name this `key`")
	limit := cmd.Flags().Int("limit", 100, "the most to show; 0 for all")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		found := []client.FollowUp{}
		err := chosen.each(ctx, c, func(f client.FollowUp) bool {
			found = append(found, f)
			return len(found) != *limit
		})
		if err != nil {
			return err
		}
		err = out.print(found, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tDUE\tFOR\tKEYS\tTRIES\tERROR")
			for _, f := range found {
				keys := strings.Join(slices.Concat(f.Write, f.Read), ",")
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%s\n", f.ID, f.Due.Format(time.RFC3339), targetOf(f), keys, f.Tries, f.Error)
			}
		})
		return cmp.Or(chosen.checkWhole(), err)
	})
	return cmd
}

// stepsAtOnce keeps a retry of thousands from crowding out clients.
const stepsAtOnce = 16

func newFollowUpsStep(verb, short, past string, step func(*client.Client, context.Context, string, string, ...client.Option) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   verb + " {ID... | --all}",
		Short: short,
		Example: fmt.Sprintf(`  fletch follow-ups %s 019b8c1e-7a40-7c3e-9d52-6f1b0c8e4a77
  fletch follow-ups %[1]s --all --for warehouse`, verb),
	}
	chosen := addSelectionFlags(cmd, client.Failed)
	all := cmd.Flags().Bool("all", false, "all that --state and --for select")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, ids []string) error {
		if *all == (len(ids) > 0) {
			return hinted(errors.New("give either IDs or --all"), "`fletch follow-ups list --state failed` shows the IDs")
		}
		if *all && verb == "drop" {
			return chosen.dropInBulk(ctx, c, out)
		}
		// All are listed first, since one that is retried may fail again at once.
		var found []client.FollowUp
		err := chosen.each(ctx, c, func(f client.FollowUp) bool {
			if *all || slices.Contains(ids, f.ID) {
				found = append(found, client.FollowUp{ID: f.ID, Carrier: f.Carrier})
			}
			return *all || len(found) < len(ids)
		})
		if err != nil {
			return err
		}
		if len(found) < len(ids) {
			return cmp.Or(chosen.checkWhole(), hinted(fmt.Errorf("only %d of those are among the %s follow-ups", len(found), chosen.state), "--state chooses others"))
		}
		var done atomic.Int64
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(stepsAtOnce)
		for _, f := range found {
			group.Go(func() error {
				err := step(c, ctx, f.ID, f.Carrier)
				if err == nil {
					done.Add(1)
				} else if client.OutcomeOf(err) != client.Rejected { // which means that it has been done meanwhile
					return err
				}
				return nil
			})
		}
		err = group.Wait()
		if *all {
			err = cmp.Or(err, chosen.checkWhole())
		}
		return cmp.Or(err, out.line(map[string]int64{past: done.Load()}, "%d %s", done.Load(), past))
	})
	return cmd
}

// dropInBulk goes on for as long as the shelves that are unfinished make progress.
func (s *selection) dropInBulk(ctx context.Context, c *client.Client, out *printer) error {
	for total := 0; ; {
		step, err := c.DropFollowUps(ctx, client.FollowUpState(s.state), s.target)
		total += step.Dropped
		if err != nil || step.Dropped == 0 || len(step.Unfinished) == 0 {
			s.unanswered = step.Unfinished
			return cmp.Or(err, s.checkWhole(), out.line(map[string]int{"dropped": total}, "%d dropped", total))
		}
	}
}

// printFollowUps shows those that a call has made.
func printFollowUps(w io.Writer, made []client.FollowUp) {
	for _, f := range made {
		if f.Endpoint != "" {
			fmt.Fprintf(w, "sends %s to %s\n", f.Value, f.Endpoint)
		} else {
			fmt.Fprintf(w, "calls %s on %s at %s\n", f.Procedure, strings.Join(slices.Concat(f.Write, f.Read), ","), f.Due.Format(time.RFC3339))
		}
	}
}
