package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/invariants"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// Backup asks for one during the play. It is checked against the history and the books.
type Backup struct {
	// At counts from the start of the first phase. 0 means no backup.
	At time.Duration
	// Into, if it has regions, is a cluster to start on the runner's machine and restore into.
	Into dev.Options
	// Dir is where the run keeps the backup and that cluster for a while.
	Dir string
}

// takenBackup is a run's backup, from the play until the check.
type takenBackup struct {
	dir     string
	cut     history.Cut        // by the runner's clock; it has its values once it has been opened
	pending []*object.FollowUp // likewise
	report  *report.Backup
}

func (b *takenBackup) files() string { return filepath.Join(b.dir, "backup") }

func (c *runner) takeBackup(ctx context.Context, start time.Time) error {
	if c.Backup.At == 0 || !fleet.Sleep(ctx, time.Until(start.Add(c.Backup.At))) {
		return nil
	}
	_ = os.MkdirAll(c.Backup.Dir, 0o750) // a runner without proxies has not made it; the next line reports a failure
	dir, err := os.MkdirTemp(c.Backup.Dir, c.run+"-backup-")
	if err != nil {
		return err
	}
	b := &takenBackup{dir: dir, report: &report.Backup{AtMs: report.Ms(time.Since(start))}}
	if err := c.backUp(ctx, b); err != nil {
		return errors.Join(fmt.Errorf("the backup failed: %w", err), os.RemoveAll(dir))
	}
	c.display.say("the backup took %v s", b.report.Seconds)
	c.backup = b
	c.report.Backup = b.report
	return nil
}

// admin makes a client of all proxies.
func (c *runner) admin() (*client.Client, error) {
	trust, err := c.Trust()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{URLs: slices.Concat(c.fleet.Directory()...), Token: c.Bundle.AdminToken, TLS: trust})
}

func (c *runner) backUp(ctx context.Context, b *takenBackup) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	dest, err := backup.Open(b.files())
	if err != nil {
		return err
	}
	c.display.say("taking a backup")
	b.cut.Began = time.Since(c.origin)
	m, err := backup.Take(ctx, admin, dest, backup.TakeOptions{SpoolDir: b.dir, Restarted: func(why error) {
		b.report.Restarts++
		c.warn("the backup started again: %v", why)
	}})
	if err != nil {
		return err
	}
	b.cut.Ended = time.Since(c.origin)
	b.report.Seconds = report.Figure((b.cut.Ended - b.cut.Began).Seconds())
	b.report.Objects, b.report.FollowUps, b.report.Bytes = m.Objects, m.FollowUps, m.Bytes
	return nil
}

// openBackup reads the backup, balances its books, and restores it.
func (c *runner) openBackup(ctx context.Context) error {
	b := c.backup
	if b == nil {
		return nil
	}
	defer c.timed("restore")()
	defer os.RemoveAll(b.dir)
	source, err := backup.Verify(ctx, b.files(), nil)
	if err == nil {
		b.cut.Values = make(map[object.Key]object.Value, source.Objects)
		err = source.Each(ctx, func(o *jsonl.Object) error {
			b.pending = append(b.pending, o.FollowUps...)
			if len(o.Value) > 0 {
				b.cut.Values[o.Key] = object.Value{Version: o.Version, JSON: o.Value}
			}
			return nil
		})
	}
	if err != nil {
		c.backup = nil
		return fmt.Errorf("the backup cannot be read: %w", err)
	}
	if c.Layout.Shop() != workload.Allotted {
		violations := invariants.Balance(b.cut.Values)
		b.report.Balanced = len(violations) == 0
		c.failBackup(violations)
	}
	if c.Backup.Into.Regions == 0 {
		return nil
	}
	if err := c.restore(ctx, b, source); err != nil {
		return fmt.Errorf("the restore failed: %w", err)
	}
	return nil
}

func (c *runner) failBackup(violations []history.Violation) {
	for _, v := range violations {
		c.fail(fmt.Errorf("in the backup: %v", v))
	}
}

func (c *runner) restore(ctx context.Context, b *takenBackup, source *backup.Source) error {
	options := c.Backup.Into
	options.Dir, options.NoDelays = filepath.Join(b.dir, "cluster"), true
	c.display.say("restoring the backup into %d regions of %d", options.Regions, options.Proxies)
	starting, cancel := context.WithTimeout(ctx, c.WaitLimit)
	defer cancel()
	cluster, err := dev.Start(starting, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	var urls []string
	for _, p := range cluster.Processes() {
		urls = append(urls, p.URL)
	}
	admin, err := client.New(client.Config{URLs: urls, Token: cluster.Token})
	if err != nil {
		return err
	}
	defer admin.Close()
	began := time.Now()
	if _, err := source.Restore(ctx, admin, backup.RestoreOptions{}); err != nil {
		return err
	}
	b.report.RestoredInto, b.report.RestoreSeconds = len(urls), report.Figure(time.Since(began).Seconds())
	expected, err := afterExpiries(c.Layout.ShopSource(), b.cut.Values, b.pending)
	if err := errors.Join(err, awaitExpiries(ctx, admin)); err != nil {
		return err
	}
	return compare(ctx, admin, urls, expected)
}

// compare lists a whole cluster, a range of keys at each proxy.
func compare(ctx context.Context, admin *client.Client, urls []string, values map[object.Key]object.Value) error {
	keys := slices.Sorted(maps.Keys(values))
	all, ctx := errgroup.WithContext(ctx)
	for i := range urls {
		all.Go(func() error {
			lister, err := admin.At(slices.Concat(urls[i:], urls[:i])...)
			if err != nil {
				return err
			}
			return compareRange(ctx, lister, keys, i*len(keys)/len(urls), (i+1)*len(keys)/len(urls), values)
		})
	}
	return all.Wait()
}

// compareRange reads on until a key beyond the range, so that nothing can hide at its end.
func compareRange(ctx context.Context, lister *client.Client, keys []object.Key, from, to int, values map[object.Key]object.Value) error {
	after := ""
	if from > 0 {
		after = string(keys[from-1])
	}
	for next := from; next <= to; {
		page, err := lister.ListObjects(ctx, "", after, 0)
		if err != nil {
			return err
		}
		for _, o := range page.Objects {
			if next == len(keys) || object.Key(o.Key) != keys[next] || !bytes.Equal(o.Value, values[keys[next]].JSON) {
				return fmt.Errorf("the restored cluster has %s as %.200s, which is not the backup's object number %d", o.Key, o.Value, next+1)
			}
			next++
		}
		after = page.Next
		if after == "" && next < len(keys) {
			return fmt.Errorf("the restored cluster lacks %s", keys[next])
		} else if after == "" {
			break
		}
	}
	return nil
}

// backupReads has a read of each of the backup's objects, for the history.
func (c *runner) backupReads(options history.Options) *history.Part {
	part := history.NewPart(options)
	if c.backup == nil {
		return part
	}
	cut := &c.backup.cut
	for _, g := range c.generators {
		cut.Began -= g.clock.width()
		cut.Ended += g.clock.width()
	}
	for key := range cut.Values {
		read := cut.Read(key)
		read.Shrink()
		part.Add(&read)
	}
	return part
}

func (c *runner) checkBackup(h *history.History) {
	if c.backup != nil {
		verdict := h.CheckCut(&c.backup.cut)
		c.backup.report.OverlapMs = report.Ms(verdict.Overlap)
		c.failBackup(verdict.Violations)
	}
}

// tallyBackup compares the checkouts during the backup with those before it.
func (c *runner) tallyBackup(samples []report.Sample) {
	b := c.report.Backup
	if b == nil {
		return
	}
	length := time.Duration(float64(b.Seconds) * float64(time.Second))
	b.CheckoutP99Ms = report.CheckoutP99(samples, c.Backup.At, c.Backup.At+length)
	b.CheckoutP99BeforeMs = report.CheckoutP99(samples, c.Backup.At-length, c.Backup.At)
}
