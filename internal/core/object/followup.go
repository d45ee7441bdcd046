package object

import (
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/format"
)

//msgp:tuple FollowUp Message Progress Step Context

// Limits on follow-ups.
const (
	// MaxFollowUps is how many one call may make, and MaxFollowUpsBytes their size together.
	MaxFollowUps      = 64
	MaxFollowUpsBytes = 256 << 10
	// MaxFollowUpValue bounds the arguments of one call, and the value of one message.
	MaxFollowUpValue = 16 << 10
	// MaxDelay is the furthest ahead that a call can be scheduled.
	MaxDelay = Millis(366 * 24 * 60 * 60 * 1000)
	// FullAllowance is the allowance of a call that a client's operation has scheduled.
	FullAllowance = 1024
)

// FollowUp is a call for later, or a message for an endpoint, that a procedure has asked for.
// It is part of one object, its carrier, until it has been done. It never changes once it is shared.
type FollowUp struct {
	// ID is dated at the time when it is due.
	ID OpID
	// Exactly one of Call and Message is set. The six fields after them go with a call.
	Call    *Call
	Message *Message

	Keys   []Key
	Writes uint8
	// Caller is that of the operation that made it.
	Caller Caller
	// Allowance is the most calls that may descend from it and be pending at once.
	Allowance uint16
	// Prompt is set if it was due at once.
	Prompt bool
	// Module is the oldest code that may run it: the atlas.Module.Deployed of its module, where it was made.
	// A backup leaves it out, since a restored cluster serves only once it has the backup's modules.
	Module uint64

	// Region is where the client's operation came from.
	Region   string
	Progress Progress
	// ByUser is set if Caller is a user.
	ByUser bool `since:"4"`
}

// ByUserSince is the cluster version from which a follow-up tells whether a user's call made it.
const ByUserSince format.Version = 4

// Message is a value for a registered endpoint.
type Message struct {
	Endpoint string
	Value    []byte // JSON
}

// Progress is what has gone wrong with a follow-up so far.
type Progress struct {
	Tries   uint8
	RetryAt Millis // without tries, the date of an operator's retry, which only tells it from the others
	Error   string // of the last try
	// Failed is set once it will not be tried again, unless an operator asks.
	Failed bool
	// Asked is how many seconds the endpoint asked to be left alone, after the last try.
	Asked uint32
}

// Due is the time before which it must not be done.
func (f *FollowUp) Due() Millis { return f.ID.Time() }

// IsFor reports whether a name is that of its endpoint, or of its procedure as "module.function".
func (f *FollowUp) IsFor(name string) bool {
	if f.Message != nil {
		return f.Message.Endpoint == name
	}
	module, function, _ := strings.Cut(name, ".")
	return f.Call.Module == module && f.Call.Function == function
}

// Operation is what a call runs as.
func (f *FollowUp) Operation() *Operation {
	return &Operation{ID: f.ID, Keys: f.Keys, Writes: f.Writes, Call: f.Call, Caller: f.Caller}
}

// Context is what a call runs in, at some time.
func (f *FollowUp) Context(now Millis) Context {
	return Context{Now: now, Region: f.Region, Allowance: f.Allowance}
}

// Size estimates its encoded bytes.
func (f *FollowUp) Size() int {
	size := 40 + len(f.Region) + len(f.Progress.Error)
	if f.Message != nil {
		return size + len(f.Message.Endpoint) + len(f.Message.Value)
	}
	for _, key := range f.Keys {
		size += len(key)
	}
	return size + len(f.Call.Module) + len(f.Call.Function) + len(f.Call.Args)
}

// FollowUpBytes is the sum of some follow-ups' sizes.
func FollowUpBytes(followUps []*FollowUp) (size int) {
	for _, f := range followUps {
		size += f.Size()
	}
	return size
}

// FollowUp finds one of the follow-ups that the object carries, or returns nil.
func (o *Object) FollowUp(id OpID) *FollowUp {
	if i := slices.IndexFunc(o.FollowUps, func(f *FollowUp) bool { return f.ID == id }); i >= 0 {
		return o.FollowUps[i]
	}
	return nil
}

// Context is all that a procedure can learn from its ctx, beyond its operation.
type Context struct {
	Now    Millis
	Region string
	// Allowance is the follow-up's, or 0 in a client's call.
	Allowance uint16
}

// Untold, as a Context's Now, stops a call as soon as it would depend on its context. Its outcome
// then has that Context, and counts for nothing.
const Untold Millis = -1

// Step makes an operation act on a follow-up.
type Step struct {
	Action   Action
	FollowUp OpID
	// Carrier is a position in Operation.Keys.
	Carrier uint8
	// Prompt is that of the follow-up that it runs.
	Prompt bool
	// IfPending and IfFailed are conditions on the follow-up's state.
	IfPending bool `since:"3"`
	IfFailed  bool `since:"3"`
	// ByUser is that of the follow-up that it runs.
	ByUser bool `since:"4"`
}

// Action is what a Step does.
type Action uint8

// The actions. Holders ask for the first, and operators for the others.
const (
	RunFollowUp   Action = iota
	RetryFollowUp        // forgets its progress
	DropFollowUp
)

// Run evaluates an operator's step on the follow-up that it names, which is nil if its carrier lacks it.
func (s *Step) Run(f *FollowUp) Effects {
	switch {
	case f == nil:
		return Effects{Outcome: Outcome{Status: ConditionFailed, Detail: "that object carries no such follow-up; it may have been done"}}
	case s.IfPending && f.Progress.Failed, s.IfFailed && !f.Progress.Failed:
		return Effects{Outcome: Outcome{Status: ConditionFailed, Detail: "that follow-up has failed or been retried meanwhile"}}
	case s.Action == DropFollowUp:
		return Effects{Ends: f}
	}
	return Effects{}
}

// Changes reports whether the operation can change anything.
func (op *Operation) Changes() bool { return op.Writes > 0 || op.Step != nil }

// RunsFollowUp reports whether the operation is an attempt to run a follow-up. Its keys are then
// the follow-up's, and after those the carrier if it is not among them. Its ID is the attempt's.
func (op *Operation) RunsFollowUp() bool { return op.Step != nil && op.Step.Action == RunFollowUp }

// Prompt reports whether the operation is an attempt to run a follow-up that was due at once. That
// finishes work which has been let in already, and clients may be waiting for it. So where an
// object is overloaded it goes before clients, whereas calls that were put off for later give way to them.
func (op *Operation) Prompt() bool { return op.RunsFollowUp() && op.Step.Prompt }

// ReservedPrefix starts the keys of stubs that exist only to carry a follow-up. No client's
// key has it, and it sorts after all of theirs.
const ReservedPrefix = "~"

// Reserved reports whether a key is one of Fletch's own.
func (k Key) Reserved() bool { return strings.HasPrefix(string(k), ReservedPrefix) }

// FailCalls returns some follow-ups with their calls marked as failed, for when entries are lost. One of those
// may have been a call's run, while its effects live on in another shelf. A message may be sent twice anyhow.
func FailCalls(followUps []*FollowUp, why string) []*FollowUp {
	marked := slices.Clone(followUps)
	for i, f := range marked {
		if f.Call != nil {
			marked[i] = new(*f)
			marked[i].Progress = Progress{Tries: f.Progress.Tries, Error: why, Failed: true}
		}
	}
	return marked
}
