package followup

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
)

// A proxy has at most AllConnections to endpoints, shared evenly, and MostConnections to one.
const (
	AllConnections  = 256
	MostConnections = 64
)

// Connections is how many tries a proxy may have under way at each endpoint.
func Connections(a *atlas.Atlas) int {
	return min(AllConnections/max(len(a.Endpoints), 1), MostConnections)
}

// Outbox shares a proxy's connections among its shelves, in the order in which they ask. A try waits here
// and not in the shell, because meanwhile its message may be dropped, or its endpoint moved or removed.
//
// Invariant: a lane has at most what the shelves' windows allow, and exists only while it has a try under way.
type Outbox struct {
	env     *env.Env
	deliver func(Delivery)
	lanes   map[string]*lane // by endpoint
}

// lane is the tries at one endpoint.
type lane struct {
	underWay int
	waiting  []Turn
}

// Turn is called when a try can leave at once. It returns the try, unless that is no longer wanted.
type Turn func() (d Delivery, wanted bool)

// NewOutbox takes the function that hands a try to the shell.
func NewOutbox(e *env.Env, deliver func(Delivery)) *Outbox {
	return &Outbox{env: e, deliver: deliver, lanes: map[string]*lane{}}
}

// Deliver waits for a connection to an endpoint.
func (o *Outbox) Deliver(endpoint string, turn Turn) {
	if o.lanes[endpoint] == nil {
		o.lanes[endpoint] = &lane{}
	}
	l := o.lanes[endpoint]
	l.waiting = append(l.waiting, turn)
	o.fill(endpoint, l)
}

func (o *Outbox) fill(endpoint string, l *lane) {
	for len(l.waiting) > 0 && l.underWay < Connections(o.env.View.Atlas) {
		turn := l.waiting[0]
		l.waiting[0] = nil
		l.waiting = l.waiting[1:]
		if d, wanted := turn(); wanted {
			o.start(endpoint, l, d)
		}
	}
	if l.underWay == 0 {
		delete(o.lanes, endpoint)
	}
}

func (o *Outbox) start(endpoint string, l *lane, d Delivery) {
	l.underWay++
	done := d.Done
	d.Done = func(r Result) {
		l.underWay--
		done(r)
		o.fill(endpoint, l)
	}
	o.deliver(d)
}
