package undo

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

// Erase deletes a key, and begins the erasure of all the values that it has had.
func Erase(ctx context.Context, c *client.Client, key string) (client.Erasure, error) {
	// What would refuse the erasure must do so before the delete.
	all, err := c.Erasures(ctx)
	if err != nil {
		return client.Erasure{}, err
	}
	if err := atlas.CheckErasures(len(slices.DeleteFunc(all.UnderWay, func(e client.Erasure) bool { return e.Key == key }))); err != nil {
		return client.Erasure{}, err
	}
	was, err := c.Get(ctx, key) // and not by a transaction, whose receipt would have the value
	if err != nil {
		return client.Erasure{}, err
	}
	if err := c.Delete(ctx, key); err != nil {
		return client.Erasure{}, err
	}
	through, err := lastFedVersion(ctx, c, key)
	if err != nil {
		return client.Erasure{}, err
	}
	return c.BeginErasure(ctx, key, max(through, was.Version))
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
