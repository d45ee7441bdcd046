package fleet

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheStartDoesWithoutAFewProxiesOnceItsPatienceEnds(t *testing.T) {
	const patience, limit, never = 10 * time.Second, time.Minute, time.Hour
	for name, c := range map[string]struct {
		readyAfter map[string]time.Duration
		took       time.Duration
		late       string
	}{
		"all are ready":          {map[string]time.Duration{"b": time.Second}, time.Second, ""},
		"one never is":           {map[string]time.Duration{"b": never}, patience, "b"},
		"and another takes long": {map[string]time.Duration{"b": never, "c": 2 * patience}, 2 * patience, "b"},
		"too many never are":     {map[string]time.Duration{"b": never, "c": never}, limit, "b c"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			began := time.Now()
			late, err := awaitMost(ctx, []*Member{named("a"), named("b"), named("c")}, patience, 1, func(ctx context.Context, members ...*Member) error {
				Sleep(ctx, c.readyAfter[members[0].Name])
				return ctx.Err()
			})
			if took := time.Since(began); took != c.took || strings.Join(late, " ") != c.late || (err != nil) != (c.took == limit) {
				t.Errorf("%s: after %v, %v were late, with the error %v", name, took, late, err)
			}
		})
	}
}

func named(name string) *Member {
	m := new(Member)
	m.Name = name
	return m
}
