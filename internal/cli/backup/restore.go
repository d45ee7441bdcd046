package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
)

const (
	// batchBytes keeps a batch from holding up the links that it shares with the logs.
	batchBytes = 256 << 10
	// batchLines bounds the memory that tiny objects take on their way, which is many times their lines.
	batchLines    = 1024
	batchesAtOnce = 16
	// A batch is a quarter of the window, so that the link never idles, and has room for leastBatchBytes.
	leastBatches, leastBatchBytes = 4, 16 << 10
	// newsTime is ample for every shelf to report to the atlas.
	newsTime = 10 * time.Second
)

var errRestoredBefore = errors.New("nothing has been changed: this cluster finished that restore earlier, and has been open for writes since. " +
	"To have the source's data again, restore into a new cluster")

// RestoreOptions may all be left out.
type RestoreOptions struct {
	// NoEndpoints leaves them out, so that a rehearsal sends no message to anyone.
	NoEndpoints bool
	// JustEmptied says that the atlas may not have heard yet that the cluster is empty.
	JustEmptied bool
	// Patience is how long any one step may go without progress. The default is a minute.
	Patience time.Duration
	Progress Progress
}

// Restore fills a new, empty cluster from the source, or finishes an earlier restore of it.
func (s *Source) Restore(ctx context.Context, c *client.Client, options RestoreOptions) (client.Restore, error) {
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	ctx = client.WithPatience(ctx, options.Patience)
	spec := s.RestoreSpec
	if options.NoEndpoints {
		spec.Setup.Endpoints = nil
	}
	restore, err := s.begin(ctx, c, spec, options)
	if err != nil {
		return restore, err
	}
	if restore.Stage == "restored" {
		return client.Restore{}, errRestoredBefore
	}
	if err := s.load(ctx, c, options.Progress); err != nil {
		return restore, err
	}
	return c.FinishRestore(ctx, s.ID, spec.Setup)
}

// begin returns once the cluster is closed.
func (s *Source) begin(ctx context.Context, c *client.Client, spec client.RestoreSpec, options RestoreOptions) (restore client.Restore, err error) {
	for began := time.Now(); ; sleep(ctx, 300*time.Millisecond) {
		closing := restore
		if restore, err = c.BeginRestore(ctx, s.ID, spec); err != nil && !turnedDown(err) {
			return closing, err // the cluster stays closed, if it was
		}
		if err != nil && ctx.Err() == nil && options.JustEmptied && time.Since(began) < newsTime {
			continue
		}
		if err != nil || restore.Stage != "closing" {
			return restore, err
		}
		if time.Since(began) > options.Patience {
			return restore, fmt.Errorf("every proxy must hear of a restore before it loads; start or remove those that are not up: %s", notUp(ctx, c))
		}
	}
}

// turnedDown reports whether the cluster has answered that it takes no such restore.
func turnedDown(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Status == http.StatusBadRequest
}

func notUp(ctx context.Context, c *client.Client) string {
	var names []string
	status, _ := c.Status(ctx) // it is only for a hint
	for _, p := range status.Proxies {
		if !p.Up {
			names = append(names, p.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (s *Source) load(ctx context.Context, c *client.Client, report Progress) error {
	progress := newMeter(report, "loading", s.lines)
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(batchesAtOnce)
	link := newWindow(leastBatches*leastBatchBytes, batchesAtOnce*batchBytes)
	room := leastBatchBytes
	var batch []byte
	var lines int64
	flush := func() {
		full, count := batch, lines
		batch, lines = nil, 0
		leave := link.enter(len(full))
		room = min(max(link.bytes()/leastBatches, leastBatchBytes), batchBytes)
		sending.Go(func() error {
			defer leave()
			defer progress.add(count)
			return c.RestoreObjects(ctx, s.ID, full)
		})
	}
	reading := s.eachLine(ctx, func(line []byte) error {
		if lines == batchLines || lines > 0 && len(batch)+len(line) > room {
			flush()
		}
		batch = append(append(batch, line...), '\n')
		lines++
		return nil
	})
	if reading == nil && lines > 0 {
		flush()
	}
	return cmp.Or(sending.Wait(), reading)
}
