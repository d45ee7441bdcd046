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
	"github.com/halden-market/fletch/internal/cli/archive"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/cli/undo"
)

func init() { commands = append(commands, newErase) }

func newErase() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase KEY...", GroupID: groupOperate, Short: "Delete keys, and rid all proxies and feeds of their values",
		Long: `Delete keys, and rid all proxies of the values that they have had. In feeds, a marker takes each value's place.
First it waits, for up to half an hour, until the follow-ups that would read or write the keys have run, such as a hold's timer.
If one of those has failed, it erases nothing.
The rest takes as long as receipts are kept, and a minute or two more. That goes on if this command is stopped.
With --wait, it then has the proxies restart one at a time, since only that rids their memory of the values.
With --archive and --table, it erases the keys' rows in an archive too.
Backups, and whatever a consumer has copied, still have the values.`,
		Example: "  fletch erase customer/77 cart/77@osaka --wait", Args: cobra.MinimumNArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "end only once the values are gone from all disks and memory, and fail if a proxy is absent")
	// This spares a rolling restart, of about 7 s for each proxy. It is off because the values then stay in memory.
	// Turn it on for all but the last of several erasures in a row. See journal/bugs/bug-1300-erased-values-stay-in-memory.md.
	noRestart := cmd.Flags().Bool("no-restart", false, "with --wait, restart no proxy, so that a dump of its memory may still have the values")
	var inArchive archive.Place
	addArchiveFlags(cmd, &inArchive, "archive")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, keys []string) error {
		keys, calls := slices.Compact(slices.Sorted(slices.Values(keys))), newCallWait(out)
		if err := awaitCalls(ctx, c, calls, keys); err != nil {
			return err
		}
		done, err := eraseWithRows(ctx, c, inArchive, calls, keys)
		if err == nil && *wait {
			return awaitErasures(ctx, c, out, done, !*noRestart)
		} else if err != nil && len(done.Erasures)+len(done.Deleted)+len(done.Rows) == 0 {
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
	// Rows had values in the archive.
	Rows []string `json:"archived_keys,omitempty"`
}

func (e *erased) describe(keys int) string {
	var lines []string
	for _, key := range e.Deleted {
		lines = append(lines, key+" is deleted")
	}
	for _, key := range e.Rows {
		lines = append(lines, key+" is erased in the archive")
	}
	for _, key := range e.AbsentKeys {
		if !slices.Contains(e.Rows, key) {
			lines = append(lines, wasAbsent(key))
		}
	}
	which := "these keys"
	if len(e.Erasures) < keys {
		which = fmt.Sprintf("%d of the %d keys", len(e.Erasures), keys)
	}
	return strings.Join(append(lines, "any values that "+which+" have had will be gone in some minutes"), "\n")
}

// eraseWithRows is eraseAll, and erases the keys in an archive too.
func eraseWithRows(ctx context.Context, c *client.Client, place archive.Place, calls undo.CallWait, keys []string) (*erased, error) {
	if place.URL == "" {
		if err := refuseMarkers(ctx, c, keys); err != nil {
			return &erased{}, err
		}
		return eraseAll(ctx, c, calls, keys)
	}
	job := &archive.Job{Engine: bulk.New(c, bulk.Limits{Parallel: 1})}
	if err := job.Open(ctx, place); err != nil {
		return &erased{}, fmt.Errorf("nothing is erased: %w", err)
	}
	defer job.Close()
	done := &erased{}
	rows, err := job.Erase(ctx, keys, func() (err error) {
		done, err = eraseAll(ctx, c, calls, keys)
		return err
	})
	done.Rows = rows
	return done, err
}

// refuseMarkers keeps an erasure from passing for whole while the value is in some archive.
func refuseMarkers(ctx context.Context, c *client.Client, keys []string) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(8)
	for _, key := range keys {
		all.Go(func() error {
			o, err := c.Get(ctx, key)
			if string(o.Value) == archive.DefaultMarker {
				return hinted(fmt.Errorf("nothing is erased: the value of %s is in an archive", key), "name that with --archive and --table. If there is none, `fletch delete` the key first")
			}
			return err
		})
	}
	return all.Wait()
}

// eraseAll goes on after one key's failure, and names every key that has failed.
func eraseAll(ctx context.Context, c *client.Client, calls undo.CallWait, keys []string) (*erased, error) {
	done := &erased{Erasures: []client.Erasure{}, Deleted: []string{}, AbsentKeys: []string{}}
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

func awaitErasures(ctx context.Context, c *client.Client, out *printer, done *erased, restart bool) error {
	out.note("%s", done.describe(0))
	out.note("Waiting for the receipts to expire, and for the proxies to rewrite their files.")
	bar := newBar(out)
	absent, err := undo.AwaitErasures(ctx, c, done.Erasures, func(done, total int) { bar.show("erasing", int64(done), int64(total)) })
	bar.clear()
	if err != nil {
		return err
	}
	result, where := struct {
		*erased
		Absent    []string `json:"absent"`
		Restarted bool     `json:"restarted"`
	}{erased: done, Absent: absent}, "files of every proxy that runs, but may be in its memory"
	if len(absent) > 0 {
		err = hinted(fmt.Errorf("the disks of %s are absent, and may still have them", strings.Join(absent, ", ")),
			"each erases them when it returns; destroy the disk of any that will not, and `fletch remove` it. Then run this again, to restart the proxies")
	} else if restart {
		err = restartAll(ctx, c, out)
		result.Restarted = err == nil
	}
	if result.Restarted {
		where = "files and the memory of every proxy"
	}
	return cmp.Or(err, out.line(result, "any values that these keys have had are gone from the %s", where))
}

func restartAll(ctx context.Context, c *client.Client, out *printer) error {
	const usual = 30 * time.Second // for one proxy
	out.note("Restarting the proxies, one at a time.")
	bar, restarted, told := newBar(out), 0, time.Now()
	defer bar.clear()
	err := undo.RestartAll(ctx, c, func(done, total int, obstacle string) {
		if done > restarted {
			restarted, told = done, time.Now()
		} else if obstacle != "" && time.Since(told) > usual {
			bar.clear()
			out.note("Held up: %s.", obstacle)
			told = time.Now()
		}
		bar.show("restarting", int64(done), int64(total))
	})
	if err != nil {
		return hinted(fmt.Errorf("not all proxies have restarted: %w", err), "run this again once that is mended, or restart each proxy in turn yourself")
	}
	return nil
}
