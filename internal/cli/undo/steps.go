package undo

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// revertInSteps takes a group that is too large for one txn. It begins only if no key of it must be left.
// The first txn has the keys that were changed most often, such as the carts' block, since others are likeliest to write those.
// From then on the group is split anyway, so the rest is reverted key by key, also by a later run.
func (r *Revert) revertInSteps(ctx context.Context, group []*Key, width int) error {
	slices.SortFunc(group, func(a, b *Key) int { return cmp.Or(cmp.Compare(b.Changes, a.Changes), cmp.Compare(a.Key, b.Key)) })
	whole := batch{Revert: r, keys: group, width: width, mark: markOf(group)}
	if !slices.ContainsFunc(group, func(k *Key) bool { return slices.Contains(k.marks, whole.mark) }) {
		if err := whole.revert(ctx); err != nil {
			return err
		}
	}
	steps, failed := errgroup.WithContext(ctx)
	steps.SetLimit(width)
	for _, k := range group {
		if k.Verdict == "" && failed.Err() == nil {
			steps.Go(func() error {
				return batch{Revert: r, keys: []*Key{k}, width: 1, mark: whole.mark, begun: true}.revert(ctx)
			})
		}
	}
	return steps.Wait()
}

// mark ends the operation IDs of a large group's steps. By it a later run tells them from other writes in the feed.
// It leaves an ID 42 of its 74 free bits.
type mark [4]byte

// The mark's place in the text of an ID.
const markStart, markEnd = 28, 36

// markOf is the same for any revert of the same changes.
func markOf(group []*Key) mark {
	hash := sha256.New()
	for _, k := range group {
		fmt.Fprintf(hash, "%q %d %d\n", k.Key, k.First, k.Last)
	}
	return mark(hash.Sum(nil))
}

// markIn returns the zero mark for what is no ID.
func markIn(id string) (m mark) {
	if len(id) >= markEnd {
		_, _ = hex.Decode(m[:], []byte(id[markStart:markEnd]))
	}
	return m
}

func (m mark) into(id string) string { return id[:markStart] + hex.EncodeToString(m[:]) + id[markEnd:] }
