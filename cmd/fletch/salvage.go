package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/shell/server"
)

func init() { commands = append(commands, newSalvage) }

// salvageResult is what fletch salvage tells.
type salvageResult struct {
	backupSummary
	Lost *backup.Losses `json:"lost"`
}

func newSalvage() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "salvage DEST FOLDER...",
		GroupID: groupOperate,
		Short:   "Make a backup of the data folders that are left of a lost cluster",
		Long: `A cluster that has lost half of its proxies for good cannot go on, since those may only be
cut off, and be going on themselves. The rest can found a new cluster:

  1. Stop the proxies that are left, and bring all their data folders to one machine.
  2. Run this. It needs no cluster, and writes a backup to an empty folder or to S3.
  3. Create a cluster with fletch init, and join proxies with empty folders.
  4. Run fletch restore, create tokens, and give clients those and the new authority.

The backup has the newest copy of each object that these folders have. It is not one moment:
confirmed writes and whole objects MAY BE MISSING. It has no tokens, and no endpoint's secret.`,
		Example: `  fletch salvage /backups/salvaged osaka-1/ osaka-2/ seoul-1/`,
		Args:    cobra.MinimumNArgs(2),
	}
	out := newPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dest, err := openDestination(args[0])
		if err != nil {
			return err
		}
		m, lost, err := backup.Salvage(cmd.Context(), args[1:], server.ReadFolder, dest)
		if err != nil {
			return fmt.Errorf("there is no backup: %w", err)
		}
		return out.print(salvageResult{summarize(m), lost}, func(w io.Writer) {
			for _, key := range lost.Names {
				fmt.Fprintf(w, "lost\t%s\n", key)
			}
			fmt.Fprintf(w, "%d objects and %d follow-ups are in %v. Each may lack its last writes, and pending calls are marked as failed.\n", m.Objects, m.FollowUps, dest)
			if len(lost.Shelves) > 0 || lost.NameCount > 0 {
				fmt.Fprintf(w, "LOST: %d names that were in use have no copy. Shelves without any replica: %v. Their other objects are in no list.\n", lost.NameCount, lost.Shelves)
			}
			if len(lost.Outdated) > 0 {
				fmt.Fprintf(w, "OUTDATED: shelves %v are only in folders that stopped before the others. Keys that were created since may be missing, and in no list.\n", lost.Outdated)
			}
			if lost.BlankBuckets > 0 {
				fmt.Fprintf(w, "LOST: %d name buckets have no copy. Keys of any age may be missing, and in no list.\n", lost.BlankBuckets)
			}
		})
	}
	return cmd
}
