package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newFeed) }

func newFeed() *cobra.Command {
	cmd := &cobra.Command{Use: "feed", GroupID: groupOperate, Short: "Keep every change under a prefix, and copy those elsewhere"}
	cmd.AddCommand(newFeedCreate(), newFeedList(), newFeedFollow(), newFeedRemove())
	return cmd
}

const day = 24 * time.Hour

// period is a flag that takes a time.Duration, or a number of days.
type period time.Duration

func (p *period) Type() string { return "period" }

func (p *period) Set(text string) error {
	d, err := time.ParseDuration(text)
	if days, notDays := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); notDays == nil && strings.HasSuffix(text, "d") {
		d, err = time.Duration(days)*day, nil
	}
	if err != nil || d < time.Second {
		return errors.New("it is a time like 90s, 12h or 7d")
	}
	*p = period(d)
	return nil
}

func (p *period) String() string {
	switch d := time.Duration(*p); {
	case d == 0:
		return ""
	case d%day == 0:
		return fmt.Sprint(int64(d/day), "d")
	default:
		return d.String()
	}
}

func keepOf(f client.Feed) *period { return new(period(time.Duration(f.KeepSeconds) * time.Second)) }

func newFeedCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a feed, or change its limits",
		Long: `Create a feed, which has every write and delete under its prefix from then on. A change is dropped
once it is older than --keep, or sooner on a proxy where the feed has filled --max-disk.
Run it again, with the same prefix, to change those limits.`,
		Example: "  fletch feed create orders --prefix order/ --keep 7d",
		Args:    exactly(1),
	}
	var keep period
	prefix := cmd.Flags().String("prefix", "", "the `start` of its keys (default: all keys)")
	cmd.Flags().Var(&keep, "keep", "how long changes are kept (1d in a new feed)")
	maxDisk := cmd.Flags().String("max-disk", "", "the most `bytes` that it takes on each proxy (1GiB in a new feed)")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		bytes, err := humanize.ParseBytes(*maxDisk)
		if *maxDisk != "" && (err != nil || bytes == 0 || bytes > math.MaxInt64) {
			return fmt.Errorf("--max-disk is a size like 500MiB, and not %q", *maxDisk)
		}
		f, err := c.PutFeed(ctx, client.Feed{Name: args[0], Prefix: *prefix, KeepSeconds: int64(time.Duration(keep).Seconds()), MaxBytes: int64(bytes)})
		if err != nil {
			return err
		}
		return out.line(f, "%s keeps the changes to %s* for %v, in up to %s on each proxy", f.Name, f.Prefix, keepOf(f), humanize.IBytes(uint64(f.MaxBytes)))
	})
	return cmd
}

func newFeedList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the feeds", Example: "  fletch feed list", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		feeds, err := c.Feeds(ctx)
		if err != nil {
			return err
		}
		return out.print(feeds, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tKEYS\tKEEP\tMAX DISK")
			for _, f := range feeds {
				fmt.Fprintf(w, "%s\t%s*\t%v\t%s\n", f.Name, f.Prefix, keepOf(f), humanize.IBytes(uint64(f.MaxBytes)))
			}
		})
	})
	return cmd
}

var errNoFeed = hinted(errors.New("no feed has that name"), "`fletch feed list` shows the names")

func findFeed(ctx context.Context, c *client.Client, name string) (client.Feed, error) {
	feeds, err := c.Feeds(ctx)
	if err != nil {
		return client.Feed{}, err
	}
	if i := slices.IndexFunc(feeds, func(f client.Feed) bool { return f.Name == name }); i >= 0 {
		return feeds[i], nil
	}
	return client.Feed{}, errNoFeed
}

func newFeedRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a feed, and the changes that it has kept", Example: "  fletch feed remove orders", Args: exactly(1)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		found, err := removeListed(ctx, args[0], func(f client.Feed) string { return f.Name }, c.Feeds, c.RemoveFeed)
		if err != nil {
			return err
		}
		if !found {
			return errNoFeed
		}
		return out.line(map[string]string{"removed": args[0]}, "%s is removed", args[0])
	})
	return cmd
}
