package node

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// fixture is the environment of proxy 1 of six, two to a region. It records what is sent.
type fixture struct {
	*env.Env
	sent []Send
}

func newFixture() *fixture {
	a := &atlas.Atlas{Version: atlas.FirstReplicated, BucketCreator: 1, Voters: []object.ProxyID{3, 5, 1}}
	for i, name := range []string{"a", "b", "c"} {
		a.Regions = append(a.Regions, atlas.Region{Name: name})
		for _, suffix := range []string{"-1", "-2"} {
			a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(len(a.Proxies) + 1), Name: name + suffix, Region: atlas.RegionID(i)})
		}
	}
	f := &fixture{}
	f.Env = env.New(1, atlas.NewView(a), uptime, slog.New(slog.DiscardHandler), func(to object.ProxyID, m wire.Message) {
		f.sent = append(f.sent, Send{to, m})
	})
	return f
}

func fixedRand() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// takeSent returns the messages of one type that were sent since the last call.
func takeSent[M wire.Message](f *fixture) (messages []M) {
	for _, s := range f.sent {
		if m, matches := s.Message.(M); matches {
			messages = append(messages, m)
		}
	}
	f.sent = nil
	return messages
}

func request(id uint64) *wire.OpRequest {
	return &wire.OpRequest{ReplyTo: wire.ReplyTo{RequestID: id}, Left: time.Minute, Op: &object.Operation{Call: &object.Call{}}}
}
