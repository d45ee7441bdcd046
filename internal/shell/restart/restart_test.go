package restart

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// trio is three proxies, of which a nil one is silent.
type trio [3]*Service

func newTrio(obstacle string) *trio {
	all, a := new(trio), new(atlas.Atlas)
	for i, name := range []string{"osaka-1", "tokyo-1", "seoul-1"} {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Name: name, State: atlas.Up})
		all[i] = New(Config{
			Self: object.ProxyID(i + 1), Atlas: func() *atlas.Atlas { return a }, Obstacle: func() string { time.Sleep(time.Second); return obstacle },
			Ask: func(_ context.Context, to object.ProxyID, question []byte) ([]byte, error) {
				if all[to-1] == nil {
					return nil, errors.New("no answer")
				}
				return all[to-1].Reply(bytes.TrimPrefix(question, []byte(QuestionPrefix))), nil
			},
		})
	}
	return all
}

// restarts asks some proxies at once, and counts those that go ahead.
func restarts(asked ...*Service) (count int) {
	for _, s := range asked {
		s.Reply([]byte(s.run))
	}
	time.Sleep(2 * time.Second)
	for _, s := range asked {
		select {
		case <-s.Due:
			count++
		default:
		}
	}
	return count
}

func TestNoTwoProxiesRestartTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newTrio("")
		if count := restarts(all[:]...); count > 1 {
			t.Fatalf("%d go ahead", count)
		}
		for _, s := range all {
			restarts(s)
		}
		if count := restarts(all[:]...); count != 1 {
			t.Errorf("once each has been asked by itself, %d have gone ahead", count)
		}
	})
}

func TestAProxyRestartsOnlyWhileThatIsSafe(t *testing.T) {
	for want, spoil := range map[string]func(*trio){
		"seoul-1 does not answer": func(all *trio) { all[2] = nil },
		"seoul-1 is restarting":   func(all *trio) { all[2].WarmAt = time.Now().Add(WarmUp) },
		"not settled":             func(all *trio) { *all = *newTrio("not settled") },
	} {
		synctest.Test(t, func(t *testing.T) {
			all := newTrio("")
			spoil(all)
			if count, said := restarts(all[0]), all[0].Reply(nil); count > 0 || !strings.Contains(string(said), want) {
				t.Errorf("where %s, %d go ahead, and it says %s", want, count, said)
			}
		})
	}
}

func TestALateRequestSparesALaterRun(t *testing.T) {
	all := newTrio("")
	if all[0].Reply([]byte(newTrio("")[0].run)); all[0].marked.Load() {
		t.Error("it tries to restart")
	}
}
