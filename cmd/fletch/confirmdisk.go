package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/server"
)

func init() { commands = append(commands, newConfirmDisk) }

func newConfirmDisk() *cobra.Command {
	cmd := newChange((*client.Client).ConfirmDisk, suggestProxies, &cobra.Command{
		Use:   "confirm-disk [PROXY]",
		Short: "Swear that restarted proxies have their own, current disks",
		Long: `A proxy that has restarted cannot know that its disk is not an old copy. Normally its
fellow voters prove that within a second. Where too few of them are left, its groups stay
stranded until you say so. A new cluster's first proxy waits for it too, before it admits
others. Send this to the proxy itself.

With --data it runs on any proxy's machine, needs no token, and takes any number of names.
With --all too, it finds the disks that the cluster waits for, shows them, and asks. It leaves
out those that look like copies, and any proxy that restarts before you have answered.

If a disk is a copy or was restored, acknowledged writes can be lost without any error.`,
		Example: `  fletch confirm-disk osaka-3 --url https://osaka-3.example.net:7100
  fletch confirm-disk --all --data /var/lib/fletch
  fletch confirm-disk --all --except seoul-2 --data /var/lib/fletch
  fletch confirm-disk osaka-1 osaka-2 seoul-1 --data /var/lib/fletch`,
	})
	all := cmd.Flags().Bool("all", false, "review and confirm every disk that the cluster waits for; needs --data")
	except := cmd.Flags().StringSlice("except", nil, "with --all, the `names` of proxies whose disks were restored or copied")
	sure := cmd.Flags().Bool("yes", false, "with --all, do not ask")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch dir, _ := cmd.Flags().GetString("data"); {
		case *all && (dir == "" || len(args) > 0):
			return errors.New("--all takes no names, and runs on any proxy's machine, with that proxy's folder as --data")
		case !*all && (*sure || len(*except) > 0):
			return errors.New("--except and --yes go with --all")
		case *all, dir != "" && len(args) > 0:
			return nil
		}
		return exactly(1)(cmd, args)
	}
	return orByFolder(cmd, "the replicas now count in full", func(ctx context.Context, dir string, args []string) error {
		if *all {
			return confirmAll(cmd, dir, *except, *sure)
		}
		return server.RequestDiskConfirmation(ctx, dir, args...)
	})
}

func confirmAll(cmd *cobra.Command, dir string, except []string, sure bool) error {
	review, err := server.RequestDiskReview(cmd.Context(), dir)
	if err != nil {
		return err
	}
	for _, name := range except {
		if _, runs := review.Runs[name]; !runs && !slices.Contains(review.Silent, name) { // a slip here would confirm the disk that was meant
			return fmt.Errorf("no proxy is named %.80q, so nothing was confirmed", name)
		}
	}
	review.Unsure = slices.DeleteFunc(review.Unsure, func(name string) bool { return slices.Contains(except, name) })
	describeReview(cmd.ErrOrStderr(), review)
	if len(review.Unsure) == 0 {
		return hinted(errors.New("there is no disk to confirm"), "`fletch status` says what has stopped, and why")
	}
	if !sure && !typed(cmd, fmt.Sprintf("confirm %d", len(review.Unsure))) {
		return errors.New("not confirmed, so nothing was changed")
	}
	return review.Confirm(cmd.Context(), dir)
}

func describeReview(w io.Writer, review *server.DiskReview) {
	if review.Stopped != "" {
		fmt.Fprintf(w, "Waiting for your word: %s.\n", review.Stopped)
	}
	for _, list := range []struct {
		title string
		names []string
	}{
		{"Silent. Starting these may end the wait without your word", review.Silent},
		{"Left out, since their folders look like COPIES. Name any that has all that it ever wrote", review.Copies},
		{"Left out, since a witness knows of writes that they lack, so some run on OLD COPIES", review.Refuted},
		{"To be confirmed. If one of these disks is a copy or was restored, writes MAY BE LOST; leave it out with --except", review.Unsure},
	} {
		if len(list.names) > 0 {
			fmt.Fprintf(w, "\n%s (%d):\n  %s\n", list.title, len(list.names), strings.Join(list.names, " "))
		}
	}
}
