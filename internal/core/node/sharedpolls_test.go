package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAHubAnswersOnlyWithAPollThatBeganAfterTheRequest(t *testing.T) {
	f := newFixture()
	results := 0
	f.Send = func(_ object.ProxyID, m wire.Message) {
		if _, is := m.(*wire.PollResult); is {
			results++
		}
	}
	c := newCatchUp(f.Env, new(replica.Skips))
	c.polls.onRequest(2, &wire.PollRequest{Stamp: 1})
	for want := range 2 {
		for _, p := range f.View.Proxies[1:] {
			c.onPong(p.ID, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
		}
		if results != want {
			t.Errorf("after %d later polls there are %d results", want, results)
		}
		f.Now += time.Millisecond
	}
}

func TestAResultCountsOnlyForThisRunAndAnAtlasAsNewAsTheHubs(t *testing.T) {
	f := newFixture()
	c := newCatchUp(f.Env, new(replica.Skips))
	ours := wire.PollRequest{Stamp: f.Now, Run: f.Run}
	c.onPollResult(&wire.PollResult{Request: ours, Atlas: f.View.Version + 1})
	c.onPollResult(&wire.PollResult{Request: wire.PollRequest{Stamp: f.Now, Run: f.Run + 1}, Atlas: f.View.Version})
	if f.MostAgreed != 0 || c.asOf != 0 {
		t.Error("it takes its atlas for current")
	}
	c.onPollResult(&wire.PollResult{Request: ours, Atlas: f.View.Version})
	if f.MostAgreed != f.Now || c.asOf != f.Now {
		t.Error("a good result does not count")
	}
}
