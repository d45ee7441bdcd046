// Package envtest gives a part of the core an environment, for tests that need no cluster.
package envtest

import (
	"log/slog"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Proxy is proxy 1 of six, two to a region. It records what is sent.
type Proxy struct {
	*env.Env
	Sent []Sent
}

// Sent is a message and where it was to go.
type Sent struct {
	To      object.ProxyID
	Message wire.Message
}

// New returns one that has been up for a minute.
func New() *Proxy {
	a := &atlas.Atlas{Version: atlas.FirstReplicated, BucketCreator: 1, Voters: []object.ProxyID{3, 5, 1}}
	for i, name := range []string{"a", "b", "c"} {
		a.Regions = append(a.Regions, atlas.Region{Name: name})
		for _, suffix := range []string{"-1", "-2"} {
			a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(len(a.Proxies) + 1), Name: name + suffix, Region: atlas.RegionID(i)})
		}
	}
	p := &Proxy{}
	p.Env = env.New(1, atlas.NewView(a), time.Minute, slog.New(slog.DiscardHandler), func(to object.ProxyID, m wire.Message) {
		p.Sent = append(p.Sent, Sent{to, m})
	})
	return p
}

// Take returns the messages of one type that were sent since the last call.
func Take[M wire.Message](p *Proxy) (messages []M) {
	for _, s := range p.Sent {
		if m, matches := s.Message.(M); matches {
			messages = append(messages, m)
		}
	}
	p.Sent = nil
	return messages
}
