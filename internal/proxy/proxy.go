package proxy

import (
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// Proxy is the core of one proxy.
type Proxy struct{}

// New starts a core. Proxy 1 of an atlas fresh from atlas.Found founds the cluster.
func New(config Config, now Clock) (*Proxy, error) { return &Proxy{}, nil }

// Begin starts a round.
func (p *Proxy) Begin(now Clock) {}

// Finish ends a round.
func (p *Proxy) Finish() *Output { return &Output{Wake: 1 << 62} }

// Receive takes a message from another proxy.
func (p *Proxy) Receive(from object.ProxyID, m wire.Message) {}

// Synced reports that the writes up to an Output's Serial are on disk.
func (p *Proxy) Synced(serial uint64) {}

// Submit runs a well-formed operation, which has an ID and at least one key.
func (p *Proxy) Submit(op *object.Operation, timeout time.Duration, done func(Answer)) {}

// Read reads one object without moving it.
func (p *Proxy) Read(key object.Key, timeout time.Duration, done func(Answer)) {}

// Where follows the arrows to an object.
func (p *Proxy) Where(key object.Key, timeout time.Duration, done func(Location)) {}

// List returns up to limit keys that have a prefix and sort after a key. A full
// listing has every key that existed throughout it, once, and no key that was
// absent throughout it.
func (p *Proxy) List(prefix string, after object.Key, limit int, timeout time.Duration, done func(Page)) {
}

// Command asks the atlas's leader for a change. A deploy or a token's change is
// answered once every proxy that is up has it.
func (p *Proxy) Command(c atlas.Command, timeout time.Duration, done func(Verdict)) {}

// Survey asks the atlas's leader how the cluster is. The answer is nil if it
// could not be reached.
func (p *Proxy) Survey(timeout time.Duration, done func(*atlas.Survey)) {}

// Parents gives each proxy's parent in the tree as this proxy sees it. The root,
// and proxies that are out of the tree, have none.
func (p *Proxy) Parents() map[object.ProxyID]object.ProxyID { return nil }

// StepAside hands over every leadership and takes no more, ahead of a stop. It
// is done when Stats shows no shelves and nothing pending.
func (p *Proxy) StepAside() {}

// Stats reads the core's gauges and counts.
func (p *Proxy) Stats() Stats { return Stats{} }
