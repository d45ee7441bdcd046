package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
)

// Sleep waits, and reports whether the context has lasted.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// retry repeats an attempt until it works or the context ends.
func retry(ctx context.Context, attempt func() error) error {
	var last error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%w; before that: %w", context.Cause(ctx), last)
		}
	}
}

// ask puts a question to the member that answered the last, or else to any.
func (f *Fleet) ask(ctx context.Context, within time.Duration, question func(ctx context.Context, url string) error) error {
	serving := f.Serving()
	if len(serving) == 0 {
		return errors.New("no proxy is serving")
	}
	f.mu.Lock()
	m := f.lastAnswered
	f.mu.Unlock()
	if !slices.Contains(serving, m) {
		m = serving[rand.IntN(len(serving))]
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	err := question(ctx, m.URL)
	if err != nil {
		m = nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastAnswered = m
	return err
}

// Status asks once how the cluster is. Only a fresh status counts as an answer.
func (f *Fleet) Status(ctx context.Context) (*client.Status, error) {
	status := &client.Status{Complete: true} // the baseline has no such field
	return status, f.ask(ctx, 3*time.Second, func(ctx context.Context, url string) error {
		if err := f.admin.Get(ctx, url+"/v1/status", status); err != nil || status.Complete {
			return err
		}
		return fmt.Errorf("%s cannot reach the atlas's leader", status.Proxy)
	})
}

// Settle returns once the cluster says that it is settled, with all of the
// starting fleet up. It tells progress how many are.
func (f *Fleet) Settle(ctx context.Context, progress func(up int)) error {
	return retry(ctx, func() error {
		status, err := f.Status(ctx)
		if err != nil {
			return err
		}
		up := len(slices.DeleteFunc(status.Proxies, func(p client.ProxyStatus) bool { return !p.Up }))
		progress(up)
		if up != f.Size() || !status.Settled {
			return fmt.Errorf("%d of %d proxies are up, and settled is %t", up, f.Size(), status.Settled)
		}
		return nil
	})
}

// Deploy installs a module of procedures.
func (f *Fleet) Deploy(ctx context.Context, module, source string) error {
	return f.put(ctx, "/v1/procedures/"+module, source)
}

// Trust registers the issuer of shoppers' tokens.
func (f *Fleet) Trust(ctx context.Context, spec client.IssuerSpec) error {
	body, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	return f.put(ctx, "/v1/issuers/lab", string(body))
}

func (f *Fleet) put(ctx context.Context, path, body string) error {
	return retry(ctx, func() error {
		return f.ask(ctx, 15*time.Second, func(ctx context.Context, url string) error {
			_, err := f.admin.Do(ctx, http.MethodPut, url+path, body)
			return err
		})
	})
}

// Holder finds the serving member that holds an object, waiting for one to.
func (f *Fleet) Holder(ctx context.Context, key string) (holder *Member, err error) {
	err = retry(ctx, func() error {
		var location client.Location
		err := f.ask(ctx, 3*time.Second, func(ctx context.Context, url string) error {
			return f.admin.Get(ctx, url+"/v1/where/"+key, &location)
		})
		if err == nil {
			holder, err = f.Named(location.Holder)
		}
		return err
	})
	return holder, err
}

// Root finds the serving member at the root of the tree, waiting for one to be.
func (f *Fleet) Root(ctx context.Context) (root *Member, err error) {
	err = retry(ctx, func() error {
		status, err := f.Status(ctx)
		if err == nil {
			root, err = f.Named(rootOf(status))
		}
		return err
	})
	return root, err
}

// rootOf tells the root, which has children, from proxies that are out of the tree.
func rootOf(status *client.Status) string {
	for _, p := range status.Proxies {
		isChild := func(child client.ProxyStatus) bool { return child.Parent == p.Name }
		if p.Up && p.Parent == "" && slices.ContainsFunc(status.Proxies, isChild) {
			return p.Name
		}
	}
	return ""
}

// Named finds a serving member.
func (f *Fleet) Named(name string) (*Member, error) {
	for _, m := range f.Serving() {
		if m.Name == name {
			return m, nil
		}
	}
	return nil, fmt.Errorf("no proxy %q is serving", name)
}

// Profile fetches a profile from a member's /debug/pprof/, such as "heap".
func (f *Fleet) Profile(ctx context.Context, m *Member, which string) ([]byte, error) {
	return f.admin.Do(ctx, http.MethodGet, m.URL+"/debug/pprof/"+which, "")
}
