// Package origin sees a client's request through, on the proxy that received it.
// It sends the request again until it is answered or its time is up.
//
// It promises to say "refused" only of a request that has never left: once an
// operation is on its way, silence can only mean "unknown".
package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const maxPending = 16384

// Node is what an origin needs from its proxy.
type Node interface {
	// Route sends a message after its object.
	Route(m wire.KeyRouted)
}

// Placement is what an origin needs of exec.Placement, which describes the methods.
type Placement interface {
	Dispatch(r *wire.OpRequest) bool
	GathersAtOrigin() bool
}

// Origin is the requests under way from one proxy.
type Origin struct {
	// Resends counts the requests that were sent again.
	Resends uint64
	// Abandoned counts the operations that were given up as suspects.
	Abandoned uint64

	router    *locate.Router
	node      Node
	placement Placement
	lastID    uint64 // the last one issued
	pending   map[uint64]*request
	order     []*request // by ticket; includes some that have ended

	operations map[object.OpID]*operation
	admission  admission
	pressures  pressures
	backlog    backlog
	suspects   suspects
	retries    retryBudget
}

// request is something that has been sent and awaits a reply.
type request struct {
	id       uint64
	keys     []object.Key // that it is after, if any
	deadline time.Duration
	sentAt   time.Duration
	resendAt time.Duration
	sends    int
	misses   int // sends since the last news of a leader, which explains those before
	// leaderChanged is set from the news that one of its shelves has lost its leader until it is sent again.
	leaderChanged bool
	// losses is nil unless the request is an operation.
	losses *losses
	send   func(r *request)
	// hear takes a reply, or nil at the deadline, and reports whether that ends the request.
	hear func(reply wire.Message) bool
}

// New returns an origin. The first ticket must be random, so that no answer
// meant for an earlier run of the proxy is taken for one of its own.
func New(router *locate.Router, node Node, placement Placement, firstRequestID uint64) *Origin {
	return &Origin{
		router: router, node: node, placement: placement, lastID: firstRequestID,
		pending: map[uint64]*request{}, operations: map[object.OpID]*operation{},
		admission: newAdmission(), pressures: newPressures(), backlog: backlog{}, suspects: suspects{},
		retries: retryBudget{allowance: maxRetryBudget},
	}
}

// Pending counts the requests under way.
func (o *Origin) Pending() int { return len(o.pending) }

func (o *Origin) start(keys []object.Key, timeout time.Duration, send func(*request), hear func(wire.Message) bool) *request {
	o.lastID++
	r := &request{id: o.lastID, keys: keys, deadline: o.router.Now + timeout, send: send, hear: hear}
	o.pending[r.id], o.order = r, append(o.order, r)
	o.transmit(r)
	return r
}

func (o *Origin) replyTo(r *request) wire.ReplyTo {
	return wire.ReplyTo{Proxy: o.router.Self, RequestID: r.id}
}

// route starts a search. Every third try distrusts the arrows, which may lead to a
// shelf that is stuck and no longer has the object.
func (r *request) route(key object.Key) wire.Route {
	return wire.Route{Key: key, Retry: r.sends > 1, Durable: r.misses%3 == 0 || r.sends%8 == 0}
}

// Hear takes a reply.
func (o *Origin) Hear(requestID uint64, reply wire.Message) {
	if r := o.pending[requestID]; r != nil && r.hear(reply) {
		delete(o.pending, requestID)
		o.retries.heard(reply)
	}
}

// Tick repeats and ends requests.
func (o *Origin) Tick() {
	o.order = slices.DeleteFunc(o.order, func(r *request) bool { return o.pending[r.id] == nil })
	for _, r := range o.order {
		if o.router.Now >= r.deadline && o.pending[r.id] != nil {
			delete(o.pending, r.id)
			r.hear(nil)
		}
	}
	o.retries.tick(o.router.Now)
	o.resend()
	o.admission.tick(o.router.Now)
	o.pressures.tick(o.router.Now)
	o.suspects.tick(o.router.Now)
}

// Failure is an answer made up by the origin.
func Failure(status object.Status, detail string) *wire.Answer {
	return &wire.Answer{Outcome: object.Outcome{Status: status, Detail: detail}}
}

// Command sends the atlas's leader a command, or nil for a survey, until hear accepts
// a ruling. At the deadline hear gets nil.
func (o *Origin) Command(command *atlas.Command, timeout time.Duration, hear func(*wire.CommandResponse) bool) {
	since := o.router.View.Version
	o.start(nil, timeout, func(r *request) {
		if r.sends > 1 {
			o.router.RefreshLeader(0)
		}
		o.router.Send(o.router.Holder(0), &wire.CommandRequest{ReplyTo: o.replyTo(r), Command: command, Since: since})
	}, func(reply wire.Message) bool {
		response, _ := reply.(*wire.CommandResponse)
		return hear(response)
	})
}
