package main

import (
	"context"
	"fmt"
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
		calls := newCallWait(out)
		if err := awaitCalls(ctx, c, calls, keys); err != nil {
			return err
		}
		atOnce, err := undo.ErasuresAtOnce(ctx, c, len(keys))
		if err != nil {
			return err
		}
		begun := make([]client.Erasure, len(keys))
		var all errgroup.Group
		all.SetLimit(atOnce)
		for i, key := range keys {
			all.Go(func() (err error) {
				if begun[i], err = undo.Erase(ctx, c, key, calls); err != nil {
					return fmt.Errorf("%s: %w", key, err)
				}
				return nil
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
		if !*wait {
			return out.line(map[string]any{"erasures": begun}, "deleted; the values will be gone in some minutes")
		}
		return awaitErasures(ctx, c, out, begun)
	})
	return cmd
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

func awaitErasures(ctx context.Context, c *client.Client, out *printer, begun []client.Erasure) error {
	out.note("Deleted. Waiting for the receipts to expire, and for the proxies to rewrite their files.")
	bar := newBar(out)
	absent, err := undo.AwaitErasures(ctx, c, begun, func(done, total int) { bar.show("erasing", int64(done), int64(total)) })
	bar.clear()
	if err != nil {
		return err
	}
	if err := out.line(map[string]any{"erasures": begun, "absent": absent}, "the values are gone from every proxy that runs"); err != nil || len(absent) == 0 {
		return err
	}
	return hinted(fmt.Errorf("the disks of %s are absent, and may still have them", strings.Join(absent, ", ")),
		"each erases them when it returns; destroy the disk of any that will not, and `fletch remove` it")
}
