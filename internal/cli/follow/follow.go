// Package follow is the work of `fletch feed follow`: it copies a change feed to JSON lines or to a table in PostgreSQL.
//
// It promises that a follower which is killed at any moment goes on from what its destination
// has, that its cursor passes only what is where it was told to put it, and that it passes a gap only as it has been told to.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
)

// Destination keeps pages, together with the cursor after the last.
type Destination interface {
	// Resume returns that cursor, or "" if there is none. It is called again after any failure.
	// The cursor is good even with ErrIncomplete, and a Keep after that accepts the loss.
	Resume(ctx context.Context) (cursor string, err error)
	Keep(ctx context.Context, step Step) error
	Close() error
}

// ErrIncomplete says that somebody has removed part of what a destination had kept. It counts as a gap.
var ErrIncomplete = errors.New("has lost rows that its follower had put there")

// errSilent need not be an outage, since a step may just be large.
var errSilent = errors.New("no answer")

// Step is a page, and what it means for the snapshot that a destination may be loading.
type Step struct {
	client.FeedPage
	// BeginsSnapshot is set on a snapshot's first page. Any earlier one that has not ended is void.
	BeginsSnapshot bool
}

// GapRule says what to do at a gap.
type GapRule string

// The rules.
const (
	Stop       GapRule = "stop"
	Resnapshot GapRule = "snapshot"
	Continue   GapRule = "continue"
)

// Follower copies one feed.
type Follower struct {
	Cluster *client.Client
	Feed    string
	// Read has no cursor.
	Read  client.FeedRead
	To    Destination
	OnGap GapRule
	// UntilCaughtUp ends the run once the destination has all that was acknowledged before it began.
	UntilCaughtUp bool
	// Note is told what an operator should know.
	Note func(format string, args ...any)

	// unkept is the first step from no cursor, until the destination has kept it. To ask for another would abandon
	// a snapshot, which holds its place in the cluster for a minute, or move a start from now.
	unkept *Step
}

// Passing marks an error of a destination after which it is worth trying again.
type Passing struct{ error }

func (p Passing) Unwrap() error { return p.error }

const retryEvery = time.Second

// The pages after a snapshot has expired for the second time, and the smallest after further times.
const smallerPageBytes, smallestPageBytes = 1 << 20, 64 << 10

// Run returns nil when its context ends. It outlasts any outage of the cluster or the destination, unless UntilCaughtUp is set.
func (f *Follower) Run(ctx context.Context) error {
	expiries := 0
	for fresh := false; ctx.Err() == nil; {
		err := f.follow(ctx, &fresh)
		switch refused, _ := errors.AsType[*client.Error](err); {
		case ctx.Err() != nil:
		case refused != nil && refused.Code == "snapshot_expired":
			// One expiry may come from an outage. More suggest that a page takes longer than a snapshot waits.
			if expiries++; expiries > 1 {
				f.Read.MaxBytes = max(cmp.Or(f.Read.MaxBytes/4, smallerPageBytes), smallestPageBytes)
			}
			fallthrough
		case IsGap(err) && f.OnGap == Resnapshot:
			f.Note("%v; taking a new snapshot", err)
			fresh = true
		case errors.Is(err, ErrIncomplete) && f.OnGap == Continue: // Resume tells of it again
		case !f.waitsOut(ctx, err):
			return err
		}
	}
	if f.UntilCaughtUp {
		return fmt.Errorf("stopped before it had caught up: %w", ctx.Err())
	}
	return nil
}

// Prepare repeats a step that must come before Run, through the outages that Run would outlast.
func (f *Follower) Prepare(ctx context.Context, step func() error) error {
	for {
		if err := step(); err == nil || ctx.Err() != nil || !f.waitsOut(ctx, err) {
			return err
		}
	}
}

// waitsOut reports whether to try again after an error, and if so pauses first.
func (f *Follower) waitsOut(ctx context.Context, err error) bool {
	if !passes(err) || f.UntilCaughtUp && !errors.Is(err, errSilent) {
		return false
	}
	f.Note("%v; trying again", err)
	select {
	case <-ctx.Done():
	case <-time.After(retryEvery):
	}
	return true
}

// IsGap reports whether an error is one to which a GapRule applies.
func IsGap(err error) bool {
	_, inFeed := errors.AsType[*client.GapError](err)
	return inFeed || errors.Is(err, ErrIncomplete)
}

func passes(err error) bool {
	if e, fromCluster := errors.AsType[*client.Error](err); fromCluster {
		return e.Status == 0 || e.Status == http.StatusRequestTimeout || e.Status >= http.StatusTooManyRequests
	}
	_, passing := errors.AsType[Passing](err)
	return passing
}

// follow copies until something fails. While fresh is set, it starts from a new snapshot and not from the destination's cursor.
func (f *Follower) follow(ctx context.Context, fresh *bool) (err error) {
	read := f.Read
	read.Cursor, err = f.To.Resume(ctx)
	switch incomplete := errors.Is(err, ErrIncomplete); {
	case incomplete && *fresh:
	case incomplete && f.OnGap == Continue:
		f.Note("%v; going on", err)
	case err != nil:
		return err
	}
	if *fresh {
		read.Cursor, read.From = "", client.FromSnapshot
	}
	if read.Cursor == "" && f.unkept != nil {
		if err := f.To.Keep(ctx, *f.unkept); err != nil {
			return err
		}
		read.Cursor, *fresh = f.unkept.Cursor, false
	}
	f.unkept = nil
	begins := read.Cursor == ""
	for page, err := range Pages(ctx, f.Cluster, f.Feed, read, f.UntilCaughtUp, f.Note) {
		if err != nil && (len(page.Gaps) == 0 || f.OnGap != Continue) {
			return err
		} else if err != nil {
			f.Note("%v; going on", err)
		}
		step := Step{page, begins && page.Snapshot}
		if err := f.To.Keep(ctx, step); err != nil {
			if begins && passes(err) {
				f.unkept = &step
			}
			return err
		}
		begins, *fresh = false, false
	}
	return nil
}
