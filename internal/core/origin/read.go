package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Read reads an object. With trace, it keeps to the tree and lists its stops.
func (o *Origin) Read(key object.Key, trace bool, timeout time.Duration, done func(*wire.Answer)) {
	var form wire.Read
	if trace {
		form.Path = []object.ProxyID{o.router.Self}
	}
	o.read(form, key, timeout, done)
}

// read sends copies of a form, which lacks only its Seek and its Asker.
func (o *Origin) read(form wire.Read, key object.Key, timeout time.Duration, done func(*wire.Answer)) {
	if len(o.pending) >= maxPending {
		done(Failure(object.Overloaded, "this proxy has too many requests under way"))
		return
	}
	keys := []object.Key{key}
	o.start(keys, timeout, func(r *request) {
		o.node.Route(&wire.Read{Route: r.route(key), ReplyTo: o.replyTo(r), Path: slices.Clone(form.Path), Listing: form.Listing, MaxBytes: form.MaxBytes})
	}, func(reply wire.Message) bool {
		answer, answered := reply.(*wire.Answer)
		if !answered {
			answer = Failure(object.Unavailable, "the object's holder could not be reached in time")
		} else if !form.Listing { // which would push out the arrows that are in use
			o.learn(keys, answer)
		}
		done(answer)
		return true
	})
}

// learn turns this proxy's arrows by an answer, so that the next request goes straight.
func (o *Origin) learn(keys []object.Key, answer *wire.Answer) {
	o.NotePressure(answer.Shelf, answer.Pressure)
	for i, place := range answer.Places[:min(len(keys), len(answer.Places))] {
		o.router.Answered(answer.Holder, object.Arrow{Key: keys[i], Place: place})
	}
}

// Share sends one request on behalf of several reads of an object, and answers
// them all. Their own origins repeat them if it is lost.
func (o *Origin) Share(reads []*wire.Read) {
	route := reads[0].Route
	route.Hops++
	o.start(nil, resendAfter, func(r *request) {
		if r.sends == 1 {
			o.node.Route(&wire.Read{Route: route, ReplyTo: o.replyTo(r)})
		}
	}, func(reply wire.Message) bool {
		if answer, answered := reply.(*wire.Answer); answered {
			o.learn([]object.Key{route.Key}, answer)
			for _, read := range reads {
				shared := *answer
				shared.RequestID = read.ReplyTo.RequestID
				o.router.Send(read.ReplyTo.Proxy, &shared)
			}
		}
		return true
	})
}

// readAll reads several objects at once, and returns their answers in order.
func (o *Origin) readAll(keys []object.Key, timeout time.Duration, done func([]*wire.Answer)) {
	answers, missing := make([]*wire.Answer, len(keys)), len(keys)
	for i, key := range keys {
		o.Read(key, false, timeout, func(answer *wire.Answer) {
			answers[i] = answer
			if missing--; missing == 0 {
				done(answers)
			}
		})
	}
	if len(keys) == 0 {
		done(nil)
	}
}

func allSucceeded(answers []*wire.Answer) bool {
	return !slices.ContainsFunc(answers, func(a *wire.Answer) bool { return a.Outcome.Status != object.Succeeded })
}
