// Package offline runs procedures without a cluster, for `fletch try` and `fletch test`.
//
// A request is read by the API's own code, and a call runs on the interpreter, under the rules and within
// the limits of steps and sizes that a proxy has. Only what takes a cluster is stood in for: objects are in
// a map, and time passes when the caller says so. The same requests always get the same answers.
package offline

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Cluster stands in for a healthy cluster that has every region and every endpoint.
type Cluster struct {
	// Now is the time. Changing it runs no follow-up.
	Now object.Millis
	// Lookup, if it is set, gives the objects that have not been written here.
	Lookup func(object.Key) *object.Object

	modules  map[string]*Module
	objects  map[object.Key]*object.Object // a deleted one keeps its version
	pending  timers
	messages []*object.Message
	requests uint64
}

// New returns a cluster with nothing in it.
func New(now object.Millis) *Cluster {
	return &Cluster{Now: now, modules: map[string]*Module{}, objects: map[object.Key]*object.Object{}}
}

// Deploy adds a module or replaces it, unless it names a procedure that is known to be missing.
func (c *Cluster) Deploy(module *Module) error {
	err := module.targets.CheckTargets(func(name string) ([]string, bool) {
		if other := c.modules[name]; other != nil {
			return other.Procedures(), true
		}
		return nil, false
	})
	if replaced := c.modules[module.Name]; replaced != nil {
		for _, name := range slices.Sorted(maps.Keys(c.modules)) {
			if name != module.Name {
				err = cmp.Or(err, module.targets.CheckKeeps(replaced.Procedures(), c.modules[name].targets.Targets))
			}
		}
	}
	if err == nil {
		c.modules[module.Name] = module
	}
	return err
}

// Module is nil if there is none of that name.
func (c *Cluster) Module(name string) *Module { return c.modules[name] }

// Get returns the zero value for an absent object.
func (c *Cluster) Get(key object.Key) object.Value {
	return c.Object(key).Visible()
}

// Object implements procedure.Shelf, for a shelf that has every key.
func (c *Cluster) Object(key object.Key) *object.Object {
	if c.objects[key] == nil && c.Lookup != nil {
		return c.Lookup(key)
	}
	return cmp.Or(c.objects[key], &object.Object{Key: key})
}

// Put stores some JSON.
func (c *Cluster) Put(key object.Key, text []byte) error {
	value, refusal := operations.ReadValue(text)
	if refusal != nil {
		return refusal
	}
	c.write(key, value)
	return nil
}

// Delete does nothing if the object is absent.
func (c *Cluster) Delete(key object.Key) { c.write(key, nil) }

func (c *Cluster) write(key object.Key, value []byte) {
	if c.objects[key] == nil {
		c.objects[key] = &object.Object{Key: key}
	}
	if o := c.objects[key]; o.Exists() || len(value) > 0 {
		o.Value = value
		o.Version++
	}
}

// Keys lists the objects that exist, in order.
func (c *Cluster) Keys() []object.Key {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.objects)), func(key object.Key) bool { return !c.objects[key].Exists() })
}

// MayRead reports whether any module lets a user read and watch a key.
func (c *Cluster) MayRead(user *object.User, key object.Key) bool {
	for _, module := range c.modules {
		if rules := module.Rules(); rules.MayRead(user, key) {
			return true
		}
	}
	return false
}

// DefaultRegion is where a call comes from, unless its maker cares.
const DefaultRegion = "osaka"

// Request is a client's call.
type Request struct {
	Procedure   string // module.function
	Write, Read []string
	Args        []byte       // JSON
	User        *object.User // nil for a service token
	Region      string
	// Scheduled runs it as if it were a follow-up.
	Scheduled bool
}

// body is what a client would send.
func (r *Request) body() ([]byte, error) {
	return strictjson.Marshal(struct {
		Write []string       `json:"write,omitempty"`
		Read  []string       `json:"read,omitempty"`
		Args  jsontext.Value `json:"args,omitzero"`
	}{r.Write, r.Read, r.Args}, jsontext.PreserveRawStrings(true))
}

// OrNull turns a value that is empty, as None is stored, into JSON.
func OrNull(value []byte) json.RawMessage {
	if len(value) == 0 {
		return json.RawMessage("null")
	}
	return value
}

// Answer is what has become of a call.
type Answer struct {
	// Err is nil if it succeeded. Of an error in a procedure it tells all, also for a user's call.
	Err       *client.Error
	Result    json.RawMessage
	Changed   []object.Key
	FollowUps []*object.FollowUp
	procedure.Trace
}

// Call makes a call. The follow-ups that it makes are left pending.
func (c *Cluster) Call(r Request) Answer {
	body, err := r.body()
	if err != nil {
		return Answer{Err: &client.Error{Outcome: client.Refused, Code: "invalid", Detail: "malformed JSON: " + err.Error()}}
	}
	op, refusal := operations.ReadCall(r.Procedure, body, r.User)
	if refusal != nil {
		return Answer{Err: refusal}
	}
	if op.User != nil {
		var rules allow.Rules
		if module := c.modules[op.Call.Module]; module != nil {
			rules = module.Rules()
		}
		if refusal := operations.MayCall(&rules, op); refusal != nil {
			return Answer{Err: refusal}
		}
	}
	op.ID = c.newID()
	return c.run(c.contextOf(r), op)
}

// Cost is what a call would take on a proxy that is like this machine. It changes nothing, and is zero if the call cannot run.
func (c *Cluster) Cost(r Request) (least procedure.Cost) {
	body, err := r.body()
	if err != nil {
		return least
	}
	op, refusal := operations.ReadCall(r.Procedure, body, r.User)
	if refusal != nil || c.modules[op.Call.Module] == nil {
		return least
	}
	began := time.Now()
	for try := range 3 { // the first warms up, and any may be interrupted
		_, cost := c.modules[op.Call.Module].RunOn(c, c.contextOf(r), op, c.valuesOf(op), func() time.Duration { return time.Since(began) }, procedure.MaxTime)
		if try == 0 || cost.Measured < least.Measured {
			least = cost
		}
	}
	return least
}

func (c *Cluster) contextOf(r Request) object.Context {
	ctx := object.Context{Now: c.Now, Region: r.Region}
	if r.Scheduled {
		ctx.Allowance = object.FullAllowance
	}
	return ctx
}

func (c *Cluster) valuesOf(op *object.Operation) []object.Value {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		values[i] = c.Get(key)
	}
	return values
}

// newID looks random, so that no procedure comes to rely on the order of IDs.
func (c *Cluster) newID() object.OpID {
	c.requests++
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, c.requests))
	return object.NewOpID(c.Now, binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:]))
}

func (c *Cluster) run(ctx object.Context, op *object.Operation) Answer {
	module := c.modules[op.Call.Module]
	if module == nil || !module.Has(op.Call.Function) {
		return Answer{Err: &client.Error{Outcome: client.Refused, Code: "no_procedure", Detail: "there is no procedure " + op.Call.Module + "." + op.Call.Function}}
	}
	effects, trace := module.RunTraced(c, ctx, op, c.valuesOf(op))
	op = op.WithFound(effects.Outcome.Found)
	trace = module.locate(trace)
	if outcome := effects.Outcome; outcome.Status != object.Succeeded {
		return Answer{Trace: trace, Err: &client.Error{Outcome: client.Rejected, Code: "rejected", Detail: cmp.Or(effects.Fault, outcome.Detail), Faulty: outcome.Error}}
	}
	answer := Answer{Trace: trace, Result: OrNull(effects.Outcome.Result), FollowUps: effects.Outcome.FollowUps}
	for _, put := range effects.Puts {
		c.write(op.Keys[put.Key], put.Value)
		answer.Changed = append(answer.Changed, op.Keys[put.Key])
	}
	for _, f := range answer.FollowUps {
		if f.Message != nil {
			c.messages = append(c.messages, f.Message)
		} else {
			c.pending.add(f)
		}
	}
	return answer
}

// Messages are all that have been sent, in the order in which their calls ran.
func (c *Cluster) Messages() []*object.Message { return c.messages }
