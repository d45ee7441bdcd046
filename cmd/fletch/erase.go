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
The rest takes as long as receipts are kept, and a minute or two more. That goes on if this command is stopped.
Backups, and whatever a consumer has copied, still have the values. See docs/erasure.md.`,
		Example: "  fletch erase customer/77 cart/77@osaka --wait", Args: cobra.MinimumNArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "end only once the values are gone, and fail if a proxy is absent")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, keys []string) error {
		if err := awaitCalls(ctx, c, out, keys); err != nil {
			return err
		}
		begun := make([]client.Erasure, len(keys))
		var all errgroup.Group
		all.SetLimit(8)
		for i, key := range keys {
			all.Go(func() (err error) {
				if begun[i], err = undo.Erase(ctx, c, key); err != nil {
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

func awaitCalls(ctx context.Context, c *client.Client, out *printer, keys []string) error {
	deadline := time.Now().Add(undo.LongestWaitForCalls)
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(8)
	var notes sync.Mutex
	for _, key := range keys {
		all.Go(func() error {
			return undo.AwaitCalls(ctx, c, key, deadline, func(obstacle string) {
				notes.Lock()
				defer notes.Unlock()
				out.note("Nothing is erased yet: %s.", obstacle)
			})
		})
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
