// Package backup is the work of `fletch backup` and `fletch restore`: it moves a cut between a
// cluster and a folder or a bucket. The package of the same name in the core says what a cut is.
//
// It promises that a backup either has passed the checks of a restore or lacks its list of checksums,
// and that a restore has read and checked all of its source before it sends the cluster anything.
package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/merge"
)

const (
	// shelvesAtOnce hides the round trips to far regions. Each proxy still serves about one shelf.
	shelvesAtOnce = 128
	// maxCuts is how often a backup starts before it gives up.
	maxCuts = 3
)

// Progress is told how much of each stage has been done. Calls do not overlap.
type Progress func(stage string, done, total int64)

// TakeOptions may all be left out.
type TakeOptions struct {
	// Secrets includes those with which messages are signed.
	Secrets bool
	// Patience is how long a shelf may keep the backup waiting before that starts again. The default is 20 s.
	Patience time.Duration
	// SpoolDir has the parts until they are merged. The default is the temporary folder.
	SpoolDir string
	Progress Progress
	// Restarted is told why the backup starts again.
	Restarted func(why error)
}

// Take backs a cluster up into a store, which must be empty.
func Take(ctx context.Context, c *client.Client, dest Store, options TakeOptions) (*Manifest, error) {
	options.Patience = cmp.Or(options.Patience, 20*time.Second)
	ctx = client.WithPatience(ctx, options.Patience)
	if err := dest.Prepare(ctx); err != nil {
		return nil, err
	}
	for cuts := 1; ; cuts++ {
		t := &taking{TakeOptions: options, cluster: c, id: rand.Text(), link: newWindow(backup.PageBytes, shelvesAtOnce*backup.PageBytes)}
		manifest, err := t.take(ctx, dest)
		c = t.cluster
		if !errors.Is(err, merge.ErrSpoiled) || ctx.Err() != nil {
			return manifest, err
		}
		if cuts == maxCuts {
			return nil, fmt.Errorf("giving up after %d tries: %w", cuts, err)
		}
		if options.Restarted != nil {
			options.Restarted(err)
		}
	}
}

// taking is one cut on its way to the spool.
type taking struct {
	TakeOptions
	cluster *client.Client
	id      string
	number  uint64
	link    *window
	spool   *spool
	parts   []*part

	mu    sync.Mutex
	whole merge.Whole
}

// part is a shelf's. Only one goroutine at a time works on it.
type part struct {
	shelf    uint32
	replicas *client.Client
	entries  int
	pages    []extent
}

func (t *taking) take(ctx context.Context, dest Store) (m *Manifest, err error) {
	if t.spool, err = newSpool(t.SpoolDir); err != nil {
		return nil, err
	}
	defer t.spool.close()
	cut, err := t.fetch(ctx)
	if err != nil {
		return nil, err
	}
	// Not earlier, so that a backup which gets no cut leaves the store empty for the next.
	if err := dest.Claim(ctx); err != nil {
		return nil, err
	}
	return t.write(ctx, dest, cut)
}

// write merges the spooled parts into the store.
func (t *taking) write(ctx context.Context, dest Store, cut client.Cut) (*Manifest, error) {
	progress := newMeter(t.Progress, "writing", t.entries())
	readers := make([]merge.Reader, len(t.parts))
	for i, p := range t.parts {
		readers[i] = t.spool.reader(p.pages, progress)
	}
	w := newWriter(ctx, dest, &Manifest{At: cut.At, Shelves: len(t.parts), RestoreSpec: client.RestoreSpec{
		ClusterVersion: cut.ClusterVersion,
		HighestVersion: uint64(t.whole.Highest), UsedIDs: describeDates(t.whole.Used), Regions: t.whole.Regions(), Setup: cut.Setup,
	}})
	return w.finish(t.whole.Merge(readers, w.add))
}

func describeDates(d object.Dates) client.Dates {
	described := client.Dates{Through: int64(d.Through), Epoch: uint64(d.Epoch)}
	for _, span := range d.Later {
		described.Later = append(described.Later, [2]int64{int64(span.First), int64(span.Last)})
	}
	return described
}

// fetch has the cluster keep the cut for as long as it takes to spool all its parts.
func (t *taking) fetch(ctx context.Context) (client.Cut, error) {
	cut, err := t.keep(ctx)
	defer t.end(ctx)
	if err != nil {
		return cut, err
	}
	t.widen(cut)
	ctx, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer stop()
	renewing.Go(func() { t.renew(ctx) })

	sleep(ctx, min(time.Duration(cut.InMs)*time.Millisecond, atlas.CutNotice))
	if cut, err = t.survey(ctx, cut); err != nil {
		return cut, err
	}
	progress := newMeter(t.Progress, "fetching", t.entries())
	return cut, eachPart(ctx, t.parts, func(ctx context.Context, p *part) error { return t.download(ctx, p, progress) })
}

// widen turns to all the replicas, so that the backup outlasts the one proxy that it may have been given.
func (t *taking) widen(cut client.Cut) {
	var urls []string
	for _, s := range cut.Shelves {
		urls = append(urls, s.URLs...)
	}
	if all, err := t.cluster.At(slices.Compact(slices.Sorted(slices.Values(urls)))...); err == nil {
		t.cluster = all
	}
}

// keep announces the cut, or renews it. Its answer is from the newest atlas.
func (t *taking) keep(ctx context.Context) (client.Cut, error) {
	cut, err := t.cluster.KeepCut(ctx, t.id, t.Secrets)
	switch {
	case err != nil:
		return cut, err
	case cut.ClusterVersion > int(format.Newest):
		return cut, tooOldFor("the cluster", cut.ClusterVersion)
	case cut.Spoiled != "":
		return cut, spoiled(cut.Spoiled)
	case t.number == 0:
		t.number = cut.Number
	case t.number != cut.Number:
		return cut, spoiled("the cut has expired")
	}
	return cut, nil
}

// tooOldFor refuses data of which this build might silently drop a part.
func tooOldFor(what string, version int) error {
	return fmt.Errorf("%w: it runs at %v, and %s is of version %d", format.ErrTooOld, format.ThisBuild(), what, version)
}

// spoiled is merge.ErrSpoiled in other words.
type spoiled string

func (s spoiled) Error() string { return string(s) }
func (s spoiled) Unwrap() error { return merge.ErrSpoiled }

// renew ignores failures: if the cut expires, its parts go missing.
func (t *taking) renew(ctx context.Context) {
	for sleep(ctx, atlas.CutLease/4) {
		_, _ = t.cluster.KeepCut(ctx, t.id, false)
	}
}

// end is a courtesy, since an abandoned cut expires.
func (t *taking) end(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
	defer cancel()
	_ = t.cluster.EndCut(ctx, t.id)
}

// survey gets the summaries of the shelves, until an atlas from after all their markers lists no others.
func (t *taking) survey(ctx context.Context, cut client.Cut) (client.Cut, error) {
	for {
		var added []*part
		for _, s := range cut.Shelves {
			if !slices.ContainsFunc(t.parts, func(p *part) bool { return p.shelf == s.ID }) {
				replicas, err := t.cluster.At(s.URLs...)
				if err != nil {
					return cut, fmt.Errorf("shelf %d: %w", s.ID, err)
				}
				added = append(added, &part{shelf: s.ID, replicas: replicas})
			}
		}
		if len(added) == 0 {
			return cut, t.whole.CheckMoment()
		}
		t.parts = append(t.parts, added...)
		progress := newMeter(t.Progress, "cutting", int64(len(added)))
		err := eachPart(ctx, added, func(ctx context.Context, p *part) error {
			defer progress.add(1)
			return t.summarize(ctx, p)
		})
		if err == nil {
			cut, err = t.keep(ctx)
		}
		if err != nil {
			return cut, err
		}
	}
}

func (t *taking) summarize(ctx context.Context, p *part) error {
	encoded, err := t.ask(ctx, p, func(ctx context.Context) ([]byte, error) { return p.replicas.PartSummary(ctx, t.number, p.shelf) })
	if err != nil {
		return err
	}
	var summary backup.Summary
	if _, err := summary.UnmarshalMsg(encoded); err != nil {
		return fmt.Errorf("the summary of shelf %d: %w", p.shelf, err)
	}
	p.entries = summary.Entries
	t.mu.Lock()
	defer t.mu.Unlock()
	t.whole.Add(&summary)
	return nil
}

func (t *taking) download(ctx context.Context, p *part, progress *meter) error {
	for from := 0; from < p.entries; {
		leave := t.link.enter(backup.PageBytes)
		encoded, err := t.ask(ctx, p, func(ctx context.Context) ([]byte, error) { return p.replicas.PartPage(ctx, t.number, p.shelf, from) })
		leave()
		if err != nil {
			return err
		}
		var page backup.Page
		if _, err := page.UnmarshalMsg(encoded); err != nil || len(page.Entries) == 0 {
			return errors.Join(fmt.Errorf("shelf %d's part has %d entries, and none can be read from %d on", p.shelf, p.entries, from), err)
		}
		at, err := t.spool.add(encoded)
		if err != nil {
			return err
		}
		p.pages = append(p.pages, at)
		from += len(page.Entries)
		progress.add(int64(len(page.Entries)))
	}
	return nil
}

// ask gives a shelf's replicas some time to answer. If none does, they may all have lost the part.
func (t *taking) ask(ctx context.Context, p *part, question func(context.Context) ([]byte, error)) ([]byte, error) {
	began := time.Now()
	answer, err := question(ctx)
	if err != nil && ctx.Err() == nil && time.Since(began) >= t.Patience {
		return nil, spoiled(fmt.Sprintf("no replica of shelf %d has handed over its part in %v: %v", p.shelf, t.Patience, err))
	}
	return answer, err
}

func (t *taking) entries() (sum int64) {
	for _, p := range t.parts {
		sum += int64(p.entries)
	}
	return sum
}

func eachPart(ctx context.Context, parts []*part, do func(context.Context, *part) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(shelvesAtOnce)
	for _, p := range parts {
		all.Go(func() error { return do(ctx, p) })
	}
	return all.Wait()
}

// sleep reports whether the context has lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// meter reports the progress of one stage, from any goroutines.
type meter struct {
	mu          sync.Mutex
	report      Progress
	stage       string
	done, total int64
}

func newMeter(report Progress, stage string, total int64) *meter {
	m := &meter{report: report, stage: stage, total: total}
	m.add(0)
	return m
}

func (m *meter) add(n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += n
	if m.report != nil {
		m.report(m.stage, m.done, m.total)
	}
}
