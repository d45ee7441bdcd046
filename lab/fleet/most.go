package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// AwaitMost is Await for all serving members, but once some patience has run out, it does without a few. It names those.
func (f *Fleet) AwaitMost(ctx context.Context, patience time.Duration, few int) (late []string, err error) {
	return awaitMost(ctx, f.Serving(), patience, few, f.Await)
}

func awaitMost(ctx context.Context, members []*Member, patience time.Duration, few int, await func(context.Context, ...*Member) error) (late []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ready := make(chan string, len(members))
	for _, m := range members {
		late = append(late, m.Name)
		go func() {
			if await(ctx, m) == nil {
				ready <- m.Name
			}
		}()
	}
	impatient := time.After(patience)
	for spared := 0; len(late) > spared; {
		select {
		case name := <-ready:
			late = slices.DeleteFunc(late, func(other string) bool { return other == name })
		case <-impatient:
			spared = few
		case <-ctx.Done():
			return late, fmt.Errorf("%d proxies were never ready (%s): %w", len(late), strings.Join(late, ", "), context.Cause(ctx))
		}
	}
	return late, nil
}
