package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
)

func init() { commands = append(commands, newBackup, newRestore, newVerify) }

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "backup DEST",
		GroupID: groupOperate,
		Short:   "Copy a running cluster, as it is at one moment, to a folder or to S3",
		Long: `Copy a running cluster, as it is at one moment, to an empty folder or to s3://BUCKET/PREFIX.
The backup has the objects, pending follow-ups, procedures and access rules. It is not encrypted.

This machine must reach the proxies at the URLs that "fletch status" shows, and needs room
for one uncompressed copy in its temporary folder. See docs/backup.md.`,
		Example: `  fletch backup /backups/monday
  AWS_ENDPOINT_URL=https://s3.example.com fletch backup s3://backups/monday
  zcat /backups/monday/objects-*.jsonl.gz | jq -r .key`,
		Args: exactly(1),
	}
	var options backup.TakeOptions
	cmd.Flags().BoolVar(&options.Secrets, "secrets", false, "include the secrets with which messages to endpoints are signed")
	cmd.Flags().DurationVar(&options.Patience, "patience", 20*time.Second, "how long a shelf may keep the backup waiting before that starts again")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		dest, err := openDestination(args[0])
		if err != nil {
			return err
		}
		bar, began := newBar(out), time.Now()
		options.Progress = bar.show
		options.Restarted = func(why error) {
			bar.clear()
			out.note("Starting again: %v", why)
		}
		m, err := backup.Take(ctx, c, dest, options)
		bar.clear()
		if err != nil {
			return fmt.Errorf("there is no backup: %w", err)
		}
		if len(m.Setup.Endpoints) > 0 && !options.Secrets {
			out.note("The endpoints' secrets are left out, so a restore will make new ones. --secrets includes them.")
		}
		return out.line(summarize(m), "%s are in %v: %s, in %v.", describeContents(m), dest, humanize.IBytes(uint64(m.Bytes)), time.Since(began).Round(100*time.Millisecond))
	})
	return cmd
}

// openDestination finds where a new backup goes.
func openDestination(location string) (backup.Store, error) {
	dest, err := backup.Open(location)
	if err == nil && backup.NamesImport(location) {
		return nil, fmt.Errorf("%s would be taken for a file to import; a backup is a folder, so give it another name", location)
	}
	return dest, err
}

// backupSummary is a manifest without its setup, which may have secrets.
type backupSummary struct {
	At        time.Time `json:"at,omitzero"`
	Objects   int64     `json:"objects"`
	FollowUps int64     `json:"follow_ups"`
	Bytes     int64     `json:"bytes,omitzero"`
	*client.Restore
}

func summarize(m *backup.Manifest) backupSummary {
	return backupSummary{At: m.At, Objects: m.Objects, FollowUps: m.FollowUps, Bytes: m.Bytes}
}

func describeContents(m *backup.Manifest) string {
	text := fmt.Sprintf("%s objects and %s follow-ups", humanize.Comma(m.Objects), humanize.Comma(m.FollowUps))
	if !m.At.IsZero() {
		text += " as of " + m.At.Format(time.RFC3339)
	}
	return text
}

func newVerify() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify-backup SOURCE",
		GroupID: groupOperate,
		Short:   "Check a backup, or a file to import, without a cluster",
		Example: "  fletch verify-backup s3://backups/monday",
		Args:    exactly(1),
	}
	out := newPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		source, err := verify(cmd.Context(), args[0], backup.DefaultPatience, newBar(out))
		if err != nil {
			return err
		}
		return out.line(summarize(&source.Manifest), "%s is whole: %s.", args[0], describeContents(&source.Manifest))
	}
	return cmd
}

func verify(ctx context.Context, location string, patience time.Duration, bar *bar) (*backup.Source, error) {
	defer bar.clear()
	return backup.VerifyPatiently(ctx, location, patience, bar.show)
}

func newRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "restore SOURCE",
		GroupID: groupOperate,
		Short:   "Fill a new, empty cluster from a backup, or from a file of JSON lines",
		Long: `Fill a new, empty cluster of any size from a backup, or from a file with lines like
{"key": "greeting", "value": "hello"}, which may be gzipped. Either may be a path or an s3:// URL.

All of the source is checked first. The cluster then serves nothing until it has every object.
If the restore is interrupted, the same command finishes it. See docs/backup.md.`,
		Example: `  fletch restore /backups/monday
  fletch restore s3://backups/monday --no-endpoints    # a rehearsal, which must send no messages
  fletch restore catalogue.jsonl`,
		Args: exactly(1),
	}
	var options backup.RestoreOptions
	cmd.Flags().BoolVar(&options.NoEndpoints, "no-endpoints", false, "leave out the endpoints, so that pending messages are not sent")
	cmd.Flags().DurationVar(&options.Patience, "patience", backup.DefaultPatience, "how long any one step may go without progress")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		bar := newBar(out)
		source, err := verify(ctx, args[0], options.Patience, bar)
		if err != nil {
			return fmt.Errorf("nothing has been restored: %w", err)
		}
		options.Progress = bar.show
		restore, err := restoreOverExamples(ctx, c, source, options)
		bar.clear()
		if err != nil && restore.Stage != "" {
			return hinted(errors.New(err.Error()), "the cluster serves nothing until the restore is finished, which the same command does")
		} else if err != nil {
			return err
		}
		noteRestored(out, source, &restore, options)
		summary := summarize(&source.Manifest)
		summary.Restore = &restore
		return out.line(summary, "%s are restored, at version %d.", describeContents(&source.Manifest), restore.Version)
	})
	return cmd
}

// noteRestored tells what an operator may have to act on.
func noteRestored(out *printer, source *backup.Source, restore *client.Restore, options backup.RestoreOptions) {
	if len(restore.AbsentRegions) > 0 {
		out.note("Keys name regions that have no proxy: %s. They work, and are spread over all shelves.", strings.Join(restore.AbsentRegions, ", "))
	}
	if len(restore.Kept) > 0 {
		out.note("The cluster keeps its own %s.", strings.Join(restore.Kept, ", "))
	}
	if len(source.Setup.Tokens) > 0 {
		out.note("Any token that was revoked after the backup is valid again: see `fletch token list`.")
	}
	if !options.NoEndpoints && slices.ContainsFunc(source.Setup.Endpoints, func(e client.StoredEndpoint) bool { return e.Secret == "" }) {
		out.note("The endpoints have new secrets. `fletch endpoint set --secret-file` puts the old ones back.")
	}
}

// bar shows the progress of one stage after another, on a terminal only.
type bar struct {
	to      io.Writer // nil if there is none
	stage   string
	current *progressbar.ProgressBar
}

func newBar(out *printer) *bar {
	if file, isFile := out.cmd.ErrOrStderr().(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		return &bar{to: file}
	}
	return &bar{}
}

func (b *bar) show(stage string, done, total int64) {
	if b.to == nil || total == 0 {
		return
	}
	if stage != b.stage || done == 0 {
		b.clear()
		b.stage = stage
		b.current = progressbar.NewOptions64(total, progressbar.OptionSetWriter(b.to), progressbar.OptionSetDescription(stage),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	}
	_ = b.current.Set64(done) // a terminal that has gone is no reason to stop
}

func (b *bar) clear() {
	if b.current != nil {
		_ = b.current.Finish()
	}
	b.current = nil
	b.stage = ""
}
