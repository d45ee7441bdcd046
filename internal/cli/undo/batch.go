package undo

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
)

// batch is some keys that a revert judges together, and writes by one txn as far as they fit.
type batch struct {
	*Revert
	keys  []*Key
	width int // how many are read at once
	// mark is zero unless they are of a large group, and begun says that some of that has been reverted.
	mark  mark
	begun bool
}

// revert gives the keys their old values, or none of them. Those that do not fit into its txn are left without a verdict.
func (b batch) revert(ctx context.Context) error {
	verdicts, versions, err := b.judge(ctx)
	if err == nil && !b.DryRun && slices.Contains(verdicts, Reverted) {
		verdicts = verdicts[:min(len(verdicts), object.MaxKeys)]
		if err = b.write(ctx, verdicts, versions); client.OutcomeOf(err) == client.Rejected {
			verdicts, _, err = b.judge(ctx) // to name the key that has changed
			replace(verdicts, Reverted, ChangedSince)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", b.keys[0].Key, err)
	}
	for i, verdict := range verdicts {
		b.keys[i].Verdict = verdict
	}
	return nil
}

// write carries out the verdicts of the first keys, if those still have their versions.
func (b batch) write(ctx context.Context, verdicts []Verdict, versions []uint64) error {
	txn := client.Txn{If: map[string]uint64{}, Put: map[string]any{}}
	for i, k := range b.keys[:len(verdicts)] {
		switch txn.If[k.Key] = versions[i]; {
		case verdicts[i] != Reverted:
		case k.Value == nil:
			txn.Delete = append(txn.Delete, k.Key)
		default:
			txn.Put[k.Key] = k.Value
		}
	}
	var options []client.Option
	if b.mark != (mark{}) {
		if err := b.Cluster.LearnEpoch(ctx); err != nil {
			return err
		}
		options = append(options, client.WithID(b.mark.into(b.Cluster.NewID())))
	}
	_, err := b.Cluster.Txn(ctx, txn, options...)
	return err
}

// judge says what is to become of each key, while they have those versions.
func (b batch) judge(ctx context.Context) ([]Verdict, []uint64, error) {
	verdicts, versions, changed := make([]Verdict, len(b.keys)), make([]uint64, len(b.keys)), make([]bool, len(b.keys))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(b.width)
	for i, k := range b.keys {
		reads.Go(func() error {
			now, err := b.Cluster.Get(ctx, k.Key)
			verdicts[i], versions[i], changed[i] = k.verdictAt(now), now.Version, k.changedBy(now)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	unfinished := b.begun || slices.Contains(verdicts, Reverted) // otherwise the later change may be an earlier run's revert
	for i, k := range b.keys {
		switch own := b.begun && slices.Contains(k.marks, b.mark); {
		case own && verdicts[i] != AsBefore:
			verdicts[i] = RevertedEarlier
		case !own && unfinished && verdicts[i] == AsBefore && changed[i]: // a count that is back at its old value still has the operation in it
			verdicts[i] = ChangedSince
		}
	}
	if slices.Contains(verdicts, ChangedSince) || slices.Contains(verdicts, Erased) {
		replace(verdicts, Reverted, Tied)
	}
	return verdicts, versions, nil
}

func replace(verdicts []Verdict, old, with Verdict) {
	for i := range verdicts {
		if verdicts[i] == old {
			verdicts[i] = with
		}
	}
}
