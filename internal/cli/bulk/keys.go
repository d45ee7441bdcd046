package bulk

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Scope is the keys that a job is for. It is a prefix if it ends in / or *, and otherwise
// one key. So order/7 never stands for the orders of event 70.
type Scope string

// ParseScope gives each scope one spelling, so that order/7/* goes on with the job of order/7/.
func ParseScope(text string) Scope {
	if strings.HasSuffix(text, "/*") {
		return Scope(strings.TrimSuffix(text, "*"))
	}
	return Scope(text)
}

// Prefix is what all its keys start with.
func (s Scope) Prefix() string { return strings.TrimSuffix(string(s), "*") }

// Single reports whether it is one key.
func (s Scope) Single() bool {
	return !strings.HasSuffix(string(s), "/") && !strings.HasSuffix(string(s), "*")
}

// Check refuses a scope that can have no key.
func (s Scope) Check() error {
	if s.Single() {
		_, err := object.ParseKey(string(s))
		return err
	}
	if !operations.IsPrefix(s.Prefix()) {
		return fmt.Errorf("no key can start with %q", s.Prefix())
	}
	return nil
}

// Nothing is the error of a job that has found no key.
func (s Scope) Nothing(where string) error {
	if s.Single() {
		return fmt.Errorf("%s has no key %s. A prefix ends in / or *", where, s)
	}
	return fmt.Errorf("%s has no key that starts with %q", where, s.Prefix())
}

// smallPage is for a job that is slow. A key that is listed long before its turn may be gone by then.
const smallPage = 1000

// Keys lists a scope's keys after some key, in order. It asks for each page while its caller works on the last.
func (e *Engine) Keys(ctx context.Context, s Scope, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for batch, err := range e.pages(ctx, s, after, 0, func(ctx context.Context, after string) (client.Page, error) {
			if e.Rate > 0 && e.Rate < smallPage {
				return e.Cluster.List(ctx, s.Prefix(), after, smallPage)
			}
			return e.Cluster.ListMany(ctx, s.Prefix(), after)
		}) {
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range batch.Keys {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}

// pagesAhead bounds the values that wait for their tasks to twice as many MiB.
const pagesAhead = 4

// Objects lists a scope's objects, in batches of all that have been read while its caller was busy.
func (e *Engine) Objects(ctx context.Context, s Scope) iter.Seq2[client.Page, error] {
	return e.pages(ctx, s, "", pagesAhead, func(ctx context.Context, after string) (client.Page, error) {
		return e.Cluster.ListObjects(ctx, s.Prefix(), after, 0)
	})
}

// Count is how many keys a scope has.
func Count(ctx context.Context, cluster *client.Client, s Scope) (n int, _ error) {
	for _, err := range New(cluster, Limits{Parallel: 1}).Keys(ctx, s, "") {
		if err != nil {
			return 0, err
		}
		n++
	}
	return n, nil
}

type fetchPage func(ctx context.Context, after string) (client.Page, error)

// pages fetches ahead of its caller, and joins the pages that are waiting.
func (e *Engine) pages(ctx context.Context, s Scope, after string, ahead int, fetch fetchPage) iter.Seq2[client.Page, error] {
	if s.Single() {
		fetch = func(ctx context.Context, after string) (client.Page, error) {
			return e.pageOfOne(ctx, string(s), after)
		}
	}
	return func(yield func(client.Page, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		fetched := make(chan client.Page, ahead)
		var failure error
		go func() {
			defer close(fetched)
			failure = e.fetchAll(ctx, after, fetch, fetched)
		}()
		for batch := range fetched {
			for range len(fetched) {
				more := <-fetched
				batch.Keys, batch.Objects = slices.Concat(batch.Keys, more.Keys), slices.Concat(batch.Objects, more.Objects)
			}
			if !yield(batch, nil) {
				return
			}
		}
		if failure != nil {
			yield(client.Page{}, fmt.Errorf("listing the keys: %w", failure))
		}
	}
}

func (e *Engine) fetchAll(ctx context.Context, after string, fetch fetchPage, fetched chan<- client.Page) error {
	for {
		page, err := Ask(ctx, e, func() (client.Page, error) { return fetch(ctx, after) })
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case fetched <- page:
		}
		if after = page.Next; after == "" {
			return nil
		}
	}
}

func (e *Engine) pageOfOne(ctx context.Context, key, after string) (client.Page, error) {
	o, err := e.Cluster.Get(ctx, key)
	if err != nil || !o.Exists() || key <= after {
		return client.Page{}, err
	}
	return client.Page{Keys: []string{key}, Objects: []client.Object{o}}, nil
}
