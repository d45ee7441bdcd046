package sim

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// The methods in this file are for stories written by hand. Each makes one
// attempt at the proxy named, and lets time pass until it is answered.

// Timeout bounds the requests of a story.
const Timeout = 10 * time.Second

func await[T any](c *Cluster, start func(done func(T))) T {
	var answer T
	answered := false
	start(func(a T) { answer, answered = a, true })
	for limit := c.now + time.Hour; !answered; c.step() {
		if !c.eventQueue.due(limit) {
			violate("a story waits for a paused proxy")
		}
	}
	return answer
}

// Do runs an operation.
func (c *Cluster) Do(at string, op *object.Operation) node.Answer {
	return await(c, func(done func(node.Answer)) { c.Machine(at).Submit(op, Timeout, done) })
}

// Put writes one object. An empty value deletes it.
func (c *Cluster) Put(at string, key object.Key, value string) node.Answer {
	return c.Do(at, c.Write(map[object.Key]string{key: value}))
}

// Get reads one object.
func (c *Cluster) Get(at string, key object.Key) node.Answer {
	return await(c, func(done func(node.Answer)) { c.Machine(at).Read(key, Timeout, done) })
}

// Where follows the arrows to an object.
func (c *Cluster) Where(at string, key object.Key) node.Location {
	return await(c, func(done func(node.Location)) { c.Machine(at).Where(key, Timeout, done) })
}

// List fetches one page of keys.
func (c *Cluster) List(at string, q node.Query) node.Page {
	return await(c, func(done func(node.Page)) { c.Machine(at).List(q, Timeout, done) })
}

// Command changes the atlas.
func (c *Cluster) Command(at string, command atlas.Command) node.CommandResult {
	return await(c, func(done func(node.CommandResult)) { c.Machine(at).Command(command, Timeout, done) })
}

// Deploy installs a module of procedures.
func (c *Cluster) Deploy(at, module, source string) node.CommandResult {
	return c.Command(at, atlas.Command{Deploy: &atlas.Module{Name: module, Source: source}})
}

// Status asks how the cluster is.
func (c *Cluster) Status(at string) *atlas.ClusterStatus {
	return await(c, func(done func(*atlas.ClusterStatus)) { c.Machine(at).Status(Timeout, done) })
}

// NewID makes an operation ID, dated now.
func (c *Cluster) NewID() object.OpID {
	return object.NewOpID(c.Wall(), c.rng.Uint64(), c.rng.Uint64())
}

// Write makes a transaction that gets some objects and gives them new values.
func (c *Cluster) Write(values map[object.Key]string) *object.Operation {
	op := &object.Operation{ID: c.NewID(), Epoch: c.atlas.Epoch(), Keys: slices.Sorted(maps.Keys(values)), Writes: uint8(len(values)), Txn: &object.Txn{}}
	for i, key := range op.Keys {
		op.Txn.Get = append(op.Txn.Get, uint8(i))
		op.Txn.Put = append(op.Txn.Put, object.Put{Key: uint8(i), Value: []byte(values[key])})
	}
	return op
}

// Call makes a call of a procedure.
func (c *Cluster) Call(module, function string, write, read []object.Key, args json.RawMessage) *object.Operation {
	return &object.Operation{
		ID: c.NewID(), Epoch: c.atlas.Epoch(), Keys: slices.Concat(write, read), Writes: uint8(len(write)),
		Call: &object.Call{Module: module, Function: function, Args: args},
	}
}

// RecoverAtlas recovers the atlas through a machine, without some that have stopped.
func (c *Cluster) RecoverAtlas(at string, stopped ...string) node.CommandResult {
	return await(c, func(done func(node.CommandResult)) { c.Machine(at).RecoverAtlas(stopped, done) })
}
