package bulk

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
)

// Ask makes a request, and repeats it while that can help: for as long as the cluster
// refuses it in favour of others or it is crowded off the link, and with patience through an outage.
func Ask[T any](ctx context.Context, e *Engine, request func() (T, error)) (answer T, err error) {
	var failingSince time.Time
	for {
		leave := e.link.enter()
		if ctx.Err() != nil {
			leave(nil)
			return answer, &client.Error{Outcome: client.Refused, Detail: "not sent: " + context.Cause(ctx).Error()}
		}
		answer, err = request()
		crowded := leave(err)
		failure, failed := errors.AsType[*client.Error](err)
		switch {
		case !failed || ctx.Err() != nil:
			return answer, err
		case crowded:
			continue
		case overloaded(failure):
			failingSince = time.Time{}
		case failingSince.IsZero() && e.Patience > 0 && mayPass(failure):
			failingSince = time.Now()
		case !mayPass(failure) || time.Since(failingSince) >= e.Patience:
			return answer, err
		}
		select {
		case <-ctx.Done():
			return answer, err
		case <-time.After(max(failure.RetryAfter, time.Second)):
		}
	}
}

func overloaded(e *client.Error) bool {
	return e.Status == http.StatusTooManyRequests && e.Code != "out_of_memory"
}

func mayPass(e *client.Error) bool {
	return e.Status == 0 && e.Code != "invalid" || e.Status == http.StatusRequestTimeout || e.Status >= http.StatusInternalServerError
}

// Expired reports whether the cluster can no longer tell what has become of a write's ID. No later attempt under it runs.
func Expired(err error) bool {
	e, failed := errors.AsType[*client.Error](err)
	return failed && e.Status == http.StatusGone
}

// Write is one write of a task.
type Write struct {
	// ID is set if an earlier attempt may have taken effect under it.
	ID string
	// NewID, if it is set, gives the ID for an attempt that no such one precedes. An error ends the write.
	NewID func() (string, error)
	// Send makes an attempt.
	Send func(...client.Option) error
}

// Write makes a write at low priority. It is Refused only if no attempt can have taken effect.
// Until one may have, each gets a new ID, so that none grows too old while the cluster is busy.
func (e *Engine) Write(ctx context.Context, w Write) error {
	_, err := Ask(ctx, e, func() (_ struct{}, err error) {
		id := w.ID
		if id == "" && w.NewID != nil {
			if id, err = w.NewID(); err != nil {
				return struct{}{}, err
			}
		}
		err = w.Send(client.WithID(id), client.WithPriority(client.Low))
		if failure, failed := errors.AsType[*client.Error](err); failed && failure.Outcome == client.Unknown {
			w.ID = failure.ID
		}
		return struct{}{}, err
	})
	if failure, failed := errors.AsType[*client.Error](err); failed && failure.Outcome == client.Refused && w.ID != "" {
		failure.Outcome, failure.ID = client.Unknown, w.ID
	}
	return err
}

// NewID makes an ID that has the cluster's epoch and time.
func (e *Engine) NewID(ctx context.Context) (string, error) {
	err := e.Cluster.LearnEpoch(ctx)
	return e.Cluster.NewID(), err
}

// Get reads an object.
func (e *Engine) Get(ctx context.Context, key string) (client.Object, error) {
	return Ask(ctx, e, func() (client.Object, error) { return e.Cluster.Get(ctx, key) })
}

// ClusterID tells the cluster from any other, such as one that was restored from its backup.
// A job asks for it first, and without patience, since silence is then more likely a wrong URL than an outage.
func (e *Engine) ClusterID(ctx context.Context) (string, error) {
	return Ask(ctx, New(e.Cluster, Limits{Parallel: 1}), func() (string, error) { return e.Cluster.ClusterID(ctx) })
}
