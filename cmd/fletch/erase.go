package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/undo"
)

func init() { commands = append(commands, newErase) }

func newErase() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase KEY...", GroupID: groupOperate, Short: "Delete keys, and rid all proxies and feeds of their values",
		Long: `Delete keys, and rid all proxies of the values that they have had. In feeds, a marker takes each value's place.
First it waits, for up to half an hour, until the follow-ups that would read or write the keys have run, such as a hold's timer.
If one of those has failed, it erases nothing.
The rest takes as long as receipts are kept, and a minute or two more. That goes on if this command is stopped.
Backups, and whatever a consumer has copied, still have the values. See docs/erasure.md.`,
		Example: "  fletch erase customer/77 cart/77@osaka --wait", Args: cobra.MinimumNArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "end only once the values are gone, and fail if a proxy is absent")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, keys []string) error {
		keys, calls := slices.Compact(slices.Sorted(slices.Values(keys))), newCallWait(out)
		if err := awaitCalls(ctx, c, calls, keys); err != nil {
			return err
		}
		done, err := eraseAll(ctx, c, calls, keys)
		if err == nil && *wait {
			return awaitErasures(ctx, c, out, done)
		} else if err != nil && len(done.Erasures)+len(done.Deleted) == 0 {
			return err
		}
		return cmp.Or(err, out.line(done, "%s", done.describe(len(keys))))
	})
	return cmd
}

// erased is what the command has done.
type erased struct {
	Erasures []client.Erasure `json:"erasures"`
	// AbsentKeys had no value to delete. Each may be mistyped, or may have had values before.
	Deleted    []string `json:"deleted"`
	AbsentKeys []string `json:"absent_keys"`
}

func (e *erased) describe(keys int) string {
	var lines []string
	for _, key := range e.Deleted {
		lines = append(lines, key+" is deleted")
	}
	for _, key := range e.AbsentKeys {
		lines = append(lines, key+" was absent: check its spelling and its @region, unless you expected that")
	}
	which := "these keys"
	if len(e.Erasures) < keys {
		which = fmt.Sprintf("%d of the %d keys", len(e.Erasures), keys)
	}
	return strings.Join(append(lines, "any values that "+which+" have had will be gone in some minutes"), "\n")
}

// eraseAll goes on after one key's failure, and names every key that has failed.
func eraseAll(ctx context.Context, c *client.Client, calls undo.CallWait, keys []string) (*erased, error) {
	done := &erased{[]client.Erasure{}, []string{}, []string{}}
	atOnce, err := undo.ErasuresAtOnce(ctx, c, len(keys))
	if err != nil {
		return done, err
	}
	begun, deleted, failures := make([]client.Erasure, len(keys)), make([]bool, len(keys)), make([]error, len(keys))
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, key := range keys {
		all.Go(func() error {
			begun[i], deleted[i], failures[i] = undo.Erase(ctx, c, key, calls)
			return failures[i]
		})
	}
	first := all.Wait()
	var failed []string
	for i, key := range keys {
		if deleted[i] {
			done.Deleted = append(done.Deleted, key)
		} else if failures[i] == nil {
			done.AbsentKeys = append(done.AbsentKeys, key)
		}
		if failures[i] == nil {
			done.Erasures = append(done.Erasures, begun[i])
		} else {
			failed = append(failed, key)
		}
	}
	if first != nil {
		return done, fmt.Errorf("%s: not erased: %w", strings.Join(failed, ", "), first)
	}
	return done, nil
}

func newCallWait(out *printer) undo.CallWait {
	var notes sync.Mutex
	return undo.CallWait{Deadline: time.Now().Add(undo.LongestWaitForCalls), Note: func(obstacle string) {
		notes.Lock()
		defer notes.Unlock()
		out.note("Not erased yet: %s.", obstacle)
	}}
}

// awaitCalls comes before any delete, so that one key's distant call leaves all as they are.
func awaitCalls(ctx context.Context, c *client.Client, calls undo.CallWait, keys []string) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(8)
	for _, key := range keys {
		all.Go(func() error { return calls.Await(ctx, c, key) })
	}
	if err := all.Wait(); err != nil {
		return hinted(fmt.Errorf("nothing is erased: %w", err), "if no follow-up needs a key's value, `fletch delete` it, and then erase it")
	}
	return nil
}

func awaitErasures(ctx context.Context, c *client.Client, out *printer, done *erased) error {
	out.note("%s", done.describe(0))
	out.note("Waiting for the receipts to expire, and for the proxies to rewrite their files.")
	bar := newBar(out)
	absent, err := undo.AwaitErasures(ctx, c, done.Erasures, func(done, total int) { bar.show("erasing", int64(done), int64(total)) })
	bar.clear()
	if err != nil {
		return err
	}
	if err := out.line(struct {
		*erased
		Absent []string `json:"absent"`
	}{done, absent}, "any values that these keys have had are gone from the files of every proxy that runs"); err != nil || len(absent) == 0 {
		return err
	}
	return hinted(fmt.Errorf("the disks of %s are absent, and may still have them", strings.Join(absent, ", ")),
		"each erases them when it returns; destroy the disk of any that will not, and `fletch remove` it")
}
