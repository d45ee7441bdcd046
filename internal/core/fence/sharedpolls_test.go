package fence

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

func TestAHubAnswersOnlyWithAPollThatBeganAfterTheRequest(t *testing.T) {
	f := envtest.New()
	results := 0
	f.Send = func(_ object.ProxyID, m wire.Message) {
		if _, is := m.(*wire.PollResult); is {
			results++
		}
	}
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	c.OnPollRequest(2, &wire.PollRequest{Stamp: 1})
	for want := range 2 {
		for _, p := range f.View.Proxies[1:] {
			c.OnPong(p.ID, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
		}
		if results != want {
			t.Errorf("after %d later polls there are %d results", want, results)
		}
		f.Now += time.Millisecond
	}
}

func TestAResultCountsOnlyForThisRunAndAnAtlasAsNewAsTheHubs(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	ours := wire.PollRequest{Stamp: f.Now, Run: f.Run}
	c.OnPollResult(&wire.PollResult{Request: ours, Atlas: f.View.Version + 1})
	c.OnPollResult(&wire.PollResult{Request: wire.PollRequest{Stamp: f.Now, Run: f.Run + 1}, Atlas: f.View.Version})
	if f.MostAgreed != 0 || c.asOf != 0 {
		t.Error("it takes its atlas for current")
	}
	c.OnPollResult(&wire.PollResult{Request: ours, Atlas: f.View.Version})
	if f.MostAgreed != f.Now || c.asOf != f.Now {
		t.Error("a good result does not count")
	}
}
