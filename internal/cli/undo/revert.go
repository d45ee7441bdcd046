package undo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// groupsAtOnce hides the round trips to far holders.
const groupsAtOnce = 128

// clockSlack is how far a shelf's clocks may be ahead of the cluster's.
const clockSlack = time.Minute

// ErrMisdated refuses a revert whose times cannot tell which changes it means.
var ErrMisdated = errors.New("some changes are dated in the future, so nothing shows whether they were made in that time")

// Revert undoes the changes in a scope that meet all its conditions. Those that are zero are met by any.
type Revert struct {
	Scope
	Clock         Clock
	Until         time.Time
	Module        string
	Function      string
	ModuleVersion uint64
	Operation     string
	DryRun        bool
	// AcceptGaps goes on although the feed may lack some of the changes.
	AcceptGaps bool
	// Split reverts each key by itself, and so may undo a part of an operation.
	Split bool
}

// Verdict is what becomes of a key, or would.
type Verdict string

// The verdicts.
const (
	Reverted     Verdict = "reverted"
	AsBefore     Verdict = "as before"     // it has its old value already
	ChangedSince Verdict = "changed since" // another change has come after the first that was to be undone
	Erased       Verdict = "erased"        // its old value is gone
	Tied         Verdict = "tied"          // it was changed together with a key that is left
	// RevertedEarlier says that an earlier run has reverted it as a step of a large group, and it has been written since.
	RevertedEarlier Verdict = "reverted earlier"
)

// Key is one key's share of a revert.
type Key struct {
	Key     string  `json:"key"`
	Verdict Verdict `json:"verdict"`
	// The Changes to undo have the versions from First to Last.
	Changes int    `json:"changes"`
	First   uint64 `json:"first_version"`
	Last    uint64 `json:"last_version"`
	// Value is the one before them, and nil if the key was absent.
	Value json.RawMessage `json:"value,omitempty"`

	erased  bool   // Value is not known
	deleted bool   // by the last of them
	other   uint64 // the version of the last change that is to stay
	links   []link
	// operations have made the changes to undo.
	operations []string
	// marks are those of the other changes that a revert may have made.
	marks []mark
}

// link is a change to undo: its version, and what a client would have seen before and after it.
type link struct{ version, before, after uint64 }

// interrupted reports whether anything else has changed the key since the first change to undo, even if the feed lacks that.
func (k *Key) interrupted() bool {
	slices.SortFunc(k.links, func(a, b link) int { return cmp.Compare(a.version, b.version) })
	for i := 1; i < len(k.links); i++ {
		if k.links[i].before != k.links[i-1].after {
			return true
		}
	}
	return k.other > k.First
}

func (r *Revert) undoes(c *client.FeedChange) bool {
	return (r.Until.IsZero() || c.At.Before(r.Until)) && r.blames(c)
}

// blames reports whether a change meets the conditions other than times.
func (r *Revert) blames(c *client.FeedChange) bool {
	module, function, _ := strings.Cut(c.Procedure, ".")
	return (r.Operation == "" || c.Operation == r.Operation) && (r.Function == "" || function == r.Function) &&
		(r.Module == "" || module == r.Module) && (r.ModuleVersion == 0 || c.ModuleVersion == r.ModuleVersion)
}

// note takes the key's changes in any order.
func (k *Key) note(c *client.FeedChange, undone bool) {
	if !undone {
		if k.other = max(k.other, c.Version); c.Procedure == "" {
			k.marks = append(k.marks, markIn(c.Operation))
		}
		return
	}
	k.Changes++
	if c.Operation != "" {
		k.operations = append(k.operations, c.Operation)
	}
	k.links = append(k.links, link{c.Version, c.Previous, c.Version})
	if c.Deleted {
		k.links[len(k.links)-1].after = 0
	}
	if k.First == 0 || c.Version < k.First {
		k.First, k.Value, k.erased = c.Version, c.PreviousValue, c.Previous != 0 && c.PreviousValue == nil
	}
	if c.Version > k.Last {
		k.Last, k.deleted = c.Version, c.Deleted
	}
}

// Run returns the keys in order. After an error, those that it has not dealt with have no verdict.
// A gap stops it before it begins, since a key's first bad change could be in there, and the key would get a bad value back.
func (r *Revert) Run(ctx context.Context) ([]*Key, error) {
	byName, err := r.gather(ctx)
	if err != nil {
		return nil, err
	}
	keys := slices.SortedFunc(maps.Values(byName), func(a, b *Key) int { return strings.Compare(a.Key, b.Key) })
	groups := slices.Chunk(keys, 1)
	if !r.Split {
		groups = slices.Values(tied(keys))
	}
	all, failed := errgroup.WithContext(ctx)
	all.SetLimit(groupsAtOnce)
	for group := range groups {
		if failed.Err() != nil {
			break
		}
		all.Go(func() error {
			if len(group) > object.MaxKeys {
				return r.revertInSteps(ctx, group, max(object.MaxKeys, groupsAtOnce*len(group)/len(keys)))
			}
			return batch{Revert: r, keys: group, width: object.MaxKeys}.revert(ctx)
		})
	}
	return keys, cmp.Or(all.Wait(), ctx.Err())
}

// gather finds the keys that have changes to undo.
func (r *Revert) gather(ctx context.Context) (map[string]*Key, error) {
	byName, history, misdated := map[string]*Key{}, reading{Scope: &r.Scope}, false
	var ranAt time.Time // the operation, if one is named
	err := history.begin(ctx, func(c *client.FeedChange) {
		if r.Operation != "" && r.undoes(c) && (ranAt.IsZero() || c.At.Before(ranAt)) {
			ranAt = c.At
		}
		if byName[c.Key] == nil {
			byName[c.Key] = &Key{Key: c.Key}
		}
		byName[c.Key].note(c, r.undoes(c))
		misdated = misdated || r.Operation == "" && r.blames(c) && c.At.Sub(r.Clock.Now()) > clockSlack
	})
	if err != nil {
		return nil, err
	}
	var late []client.FeedChange
	err = history.goOn(ctx, func(c *client.FeedChange) {
		if c.Value = nil; !r.undoes(c) { // only the values that it may restore are kept
			c.PreviousValue = nil
		}
		late = append(late, *c)
	})
	r.noteLate(byName, late)
	maps.DeleteFunc(byName, func(_ string, k *Key) bool { return k.Changes == 0 })
	switch {
	case err != nil:
		return nil, err
	case len(history.gaps) > 0 && !r.AcceptGaps && r.Since.IsZero() && !ranAt.IsZero():
		r.Since = ranAt // what was lost before the operation does not bear on it
		return r.gather(ctx)
	case len(history.gaps) > 0 && !r.AcceptGaps:
		return nil, &client.GapError{Gaps: history.gaps}
	case misdated && !r.AcceptGaps:
		return nil, ErrMisdated
	case r.Operation != "" && len(byName) == 0:
		return nil, fmt.Errorf("no feed has a change to those keys by the operation %s: it made none, or they are no longer kept", r.Operation)
	case len(byName) == 0:
		return byName, r.checkConditions(ctx)
	}
	return byName, nil
}

// checkConditions fails if no change could have met them. A token that may not list the modules gets the benefit of the doubt.
func (r *Revert) checkConditions(ctx context.Context) error {
	if r.Since.After(r.Clock.Now()) {
		return fmt.Errorf("nothing was reverted, since %s is in the future: check its time zone", r.Since.Format(time.RFC3339))
	}
	if r.Module == "" {
		return nil
	}
	modules, err := r.Cluster.Modules(ctx, true)
	switch i := slices.IndexFunc(modules, func(m client.ModuleInfo) bool { return m.Name == r.Module }); {
	case hasStatus(err, http.StatusForbidden):
	case err != nil:
		return err
	case i < 0:
		return fmt.Errorf("nothing was reverted, and no module is called %s", r.Module)
	case modules[i].Version < r.ModuleVersion:
		return fmt.Errorf("nothing was reverted, and the module %s has no version %d", r.Module, r.ModuleVersion)
	case r.Function != "" && !slices.Contains(modules[i].Procedures, r.Function):
		return fmt.Errorf("nothing was reverted, and the module %s has no procedure %s", r.Module, r.Function)
	}
	return nil
}

// changedBy reports whether anything else has changed the key by the time of some state.
func (k *Key) changedBy(now client.Object) bool {
	expected := k.Last
	if k.deleted {
		expected = 0
	}
	return k.interrupted() || now.Version != expected
}

// verdictAt is what would become of the key by itself.
func (k *Key) verdictAt(now client.Object) Verdict {
	switch {
	case k.erased:
		return Erased
	case bytes.Equal(operations.CanonicalJSON(now.Value), operations.CanonicalJSON(k.Value)):
		return AsBefore
	case k.changedBy(now):
		return ChangedSince
	}
	return Reverted
}
