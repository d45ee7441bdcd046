package undo

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

// deleteTries is how often in a row a key may change between the look for its calls and its delete.
const deleteTries = 8

// erasuresAtOnce hides the waits for the atlas and for feeds.
const erasuresAtOnce = 8

var errBusyKey = errors.New("it was not erased, since it keeps being written, and any write may add a follow-up that needs it. Stop its writer, and erase it again")

// Erase deletes a key once no follow-up needs it, and begins the erasure of all the values that it has had.
// It reports whether it has deleted the key, also with an error. An absent key may have had values too.
func Erase(ctx context.Context, c *client.Client, key string, wait CallWait) (_ client.Erasure, deleted bool, _ error) {
	for try := 1; ; try++ {
		last, err := prepareErasure(ctx, c, key)
		if err != nil {
			return client.Erasure{}, false, err
		}
		seen, err := lookForCalls(ctx, c, key)
		switch {
		case err != nil || seen.version == 0:
		case seen.obstacle != "":
			try, err = 0, wait.Await(ctx, c, key)
		case try <= deleteTries:
			err = c.Delete(ctx, key, client.IfVersion(seen.version))
		default:
			err = errBusyKey
		}
		if err == nil && seen.obstacle != "" || hasStatus(err, http.StatusPreconditionFailed) {
			continue
		} else if err != nil {
			return client.Erasure{}, false, err
		}
		var begun client.Erasure
		fed, err := lastFedVersion(ctx, c, key)
		if err == nil {
			begun, err = c.BeginErasure(ctx, key, max(last, seen.version, fed))
		}
		return begun, seen.version != 0, err
	}
}

// ErasuresAtOnce says how many calls of Erase may run side by side, for some number of keys.
// Unless there is room for all, that is one: several would each count on the last place, and delete their keys.
func ErasuresAtOnce(ctx context.Context, c *client.Client, keys int) (int, error) {
	all, err := c.Erasures(ctx)
	if len(all.UnderWay)+keys > atlas.MaxErasures {
		return 1, err
	}
	return erasuresAtOnce, err
}

// prepareErasure fails if the erasure would be refused, which must be known before the delete.
// It returns a version that covers the key's values so far, also those that feeds have dropped.
func prepareErasure(ctx context.Context, c *client.Client, key string) (last uint64, err error) {
	all, err := c.ErasuresFor(ctx, key)
	if err != nil {
		return 0, err
	}
	others := slices.DeleteFunc(all.UnderWay, func(e client.Erasure) bool { return e.Key == key })
	return all.LastVersion, atlas.CheckErasures(len(others))
}

func hasStatus(err error, status int) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return answered && refusal.Status == status
}

// lastFedVersion is that of a key's last delete in any feed. If all lack that, it is the last that they have.
func lastFedVersion(ctx context.Context, c *client.Client, key string) (uint64, error) {
	feeds, err := c.Feeds(ctx)
	var deleted, written uint64
	for _, f := range feeds {
		if scope := (Scope{Cluster: c, Feed: f.Name, Key: key}); err == nil && strings.HasPrefix(key, f.Prefix) {
			_, err = scope.each(ctx, func(c *client.FeedChange) {
				if written = max(written, c.Version); c.Deleted {
					deleted = max(deleted, c.Version)
				}
			})
		}
	}
	if err != nil || written == deleted {
		return deleted, err
	}
	// Either the key has been written again, or a recovery has lost it without a delete.
	now, err := c.Get(ctx, key)
	if now.Version == 0 {
		return written, err
	}
	return deleted, err
}

// AwaitErasures returns once every proxy that is not absent has done them, and names the others.
func AwaitErasures(ctx context.Context, c *client.Client, begun []client.Erasure, progress func(done, total int)) (absent []string, err error) {
	last := slices.MaxFunc(begun, func(a, b client.Erasure) int { return cmp.Compare(a.ID, b.ID) }).ID
	awaited := func(e client.Erasure) bool {
		return slices.ContainsFunc(begun, func(own client.Erasure) bool { return own.Key == e.Key })
	}
	for {
		all, err := c.Erasures(ctx)
		if err != nil || all.AtlasVersion >= last && !slices.ContainsFunc(all.UnderWay, awaited) {
			return nil, err
		}
		absent = nil
		done := 0
		for _, p := range all.Proxies {
			if p.Absent {
				absent = append(absent, p.Name)
			} else if p.Done >= last {
				done++
			}
		}
		if progress(done, len(all.Proxies)-len(absent)); done > 0 && done+len(absent) == len(all.Proxies) {
			return absent, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(2 * time.Second):
		}
	}
}
