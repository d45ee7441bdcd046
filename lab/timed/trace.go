package timed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/lab/workload"
)

// Trace asks for the hops of some operations that were due in a stretch of the play.
type Trace struct {
	From, To time.Duration
	// Count is how many of the slowest are shown.
	Count int
	// Class, if set, keeps to the classes that contain it, such as "checkout" or "sale_".
	Class string
	// Below, unless it is 0, leaves out the operations that took longer.
	Below time.Duration
}

// tracer keeps the messages that may concern a traced operation, since which are the
// slowest is known only afterwards.
type tracer struct {
	Trace
	cluster *cluster
}

// trace is one operation as its shopper saw it.
type trace struct {
	id         object.OpID // as proxies know it, which for a user is not the one that she sent
	op         *workload.Op
	due, ended time.Duration
	steps      []step
}

type step struct {
	at    time.Duration
	proxy *member
	// outcome is nil for a request, and set for its answer.
	outcome *object.Outcome
}

// hop is a message, as a core took it.
type hop struct {
	envelope
	arrived, taken time.Duration
}

func (t *tracer) covers(due time.Duration) bool {
	return t.From <= due-t.cluster.playAt && due-t.cluster.playAt < t.To
}

func (t *tracer) begin(op *workload.Op, now time.Duration) *trace {
	if !t.covers(now) || !strings.Contains(op.Class.String(), t.Class) {
		return nil
	}
	return &trace{op: op, due: now}
}

func (t *trace) sent(a *attempt) {
	if t != nil {
		t.id = a.flight.request.ID
		t.steps = append(t.steps, step{a.sent, a.to, nil})
	}
}

func (t *trace) answered(a *attempt, outcome object.Outcome, now time.Duration) {
	if t != nil {
		t.steps = append(t.steps, step{now, a.to, &object.Outcome{Status: outcome.Status, Detail: outcome.Detail}})
	}
}

func (t *trace) wait() time.Duration { return t.ended - t.due }

func (t *tracer) keepSlowest(traces []*trace) []*trace {
	traces = slices.DeleteFunc(traces, func(tr *trace) bool { return t.Below > 0 && tr.wait() > t.Below })
	slices.SortStableFunc(traces, func(a, b *trace) int { return cmp.Compare(b.wait(), a.wait()) })
	return traces[:min(len(traces), t.Count)]
}

func (t *tracer) note(p *process, e *envelope, arrived time.Duration) {
	now := p.region.now
	if at := now - t.cluster.playAt; t.To == 0 || at < t.From || at > t.To+cmp.Or(t.Below, 30*time.Second) {
		return
	}
	h := hop{*e, arrived, now}
	if relay, ok := e.message.(*wire.Relay); ok {
		h.message, _ = relay.Open()
	}
	switch m := h.message.(type) {
	case *wire.OpRequest:
		if !t.covers(time.Duration(m.Op.ID.Time()-epoch) * time.Millisecond) {
			return
		}
	case *wire.Read, *wire.Answer, *wire.Want, *wire.WantAck, *wire.Parcel, *wire.Lookup, *wire.LookupResponse:
	default:
		return
	}
	p.region.hops = append(p.region.hops, h)
}

func (t *tracer) print() {
	var traces []*trace
	var hops []hop
	for _, r := range t.cluster.regions {
		traces = append(traces, r.shoppers.traces...)
		hops = append(hops, r.hops...)
		r.hops = nil
	}
	slices.SortStableFunc(hops, func(a, b hop) int { return cmp.Compare(a.taken, b.taken) })
	for _, tr := range t.keepSlowest(traces) {
		t.printOne(tr, hops)
	}
}

type line struct {
	at   time.Duration
	text string
}

func (t *tracer) printOne(tr *trace, hops []hop) {
	c := t.cluster
	c.printf("\n%v (%v) of %v, due at %s, took %d ms\n", tr.op.Kind, tr.op.Class, tr.op.Keys, c.date(tr.due), tr.wait().Milliseconds())
	var lines []line
	for _, s := range tr.steps {
		text := "shopper > " + s.proxy.name
		if s.outcome != nil {
			text = fmt.Sprintf("%s > shopper: %s %s", s.proxy.name, cmp.Or(failureNames[s.outcome.Status], "ran"), s.outcome.Detail)
		}
		lines = append(lines, line{s.at, text})
	}
	askers := map[wire.ReplyTo]bool{}
	for _, h := range hops {
		if h.sent < tr.due || h.taken > tr.ended {
			continue
		}
		if text := t.describe(tr, &h, askers); text != "" {
			lines = append(lines, line{h.taken, fmt.Sprintf("%s > %s (%.1f ms on the way, %.1f queued): %s",
				t.name(h.from), t.name(h.to), ms(h.arrived-h.sent), ms(h.taken-h.arrived), text)})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	const most = 120
	for _, l := range lines[:min(len(lines), most)] {
		c.printf("  %8.1f  %s\n", ms(l.at-tr.due), l.text)
	}
	if len(lines) > most {
		c.printf("  and %d more\n", len(lines)-most)
	}
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func (t *tracer) name(id object.ProxyID) string { return t.cluster.atlas.Proxy(id).Name }

// describe says what a message did for an operation, or returns "". It adds to the
// operation's askers, by which its answers are known.
func (t *tracer) describe(tr *trace, h *hop, askers map[wire.ReplyTo]bool) string {
	op := tr.op
	switch m := h.message.(type) {
	case *wire.OpRequest:
		if m.Op.ID == tr.id {
			askers[m.ReplyTo] = true
			return fmt.Sprintf("request of %s, %s, host %d, stop %d", t.name(m.ReplyTo.Proxy), t.describeSeek(&m.Route), m.Host, m.Stops)
		}
	case *wire.Read:
		if op.IsRead() && m.Route.Key == op.Keys[0] && slices.ContainsFunc(tr.steps, func(s step) bool { return s.proxy.name == t.name(m.ReplyTo.Proxy) }) {
			askers[m.ReplyTo] = true
			return fmt.Sprintf("read of %s, %s", t.name(m.ReplyTo.Proxy), t.describeSeek(&m.Route))
		}
	case *wire.Answer:
		if askers[wire.ReplyTo{Proxy: h.to, RequestID: m.RequestID}] {
			return fmt.Sprintf("answer of shelf %d, gather %.1f ms, commit %.1f ms %s", m.Shelf, ms(m.Gather), ms(m.Commit), m.Outcome.Detail)
		}
	case *wire.Want:
		if m.Age.ID == tr.id {
			return fmt.Sprintf("want of shelf %d, %s", m.Taker, t.describeSeek(&m.Route))
		}
	case *wire.WantAck:
		if slices.Contains(op.Keys, m.Key) {
			return fmt.Sprintf("queued %s for shelf %d, declined %t", m.Key, m.Taker, m.Declined.Seen)
		}
	case *wire.Lookup:
		if m.Age.ID == tr.id {
			return "lookup of its receipt"
		}
	case *wire.LookupResponse:
		if m.Age.ID == tr.id {
			return fmt.Sprintf("receipt found: %t", m.Receipt != nil)
		}
	case *wire.Parcel:
		return describeParcel(m.Parcel, op.Keys)
	}
	return ""
}

func (t *tracer) describeSeek(s *wire.Route) string {
	text := fmt.Sprintf("for %s at shelf %d after %d moves, hop %d", s.Key, s.Place.Shelf, s.Place.Moves, s.Hops)
	if s.Retry {
		text += ", again"
	}
	return text
}

func describeParcel(p *shelf.Parcel, keys []object.Key) string {
	var moved []string
	for _, o := range p.Objects {
		if slices.Contains(keys, o.Key) {
			moved = append(moved, fmt.Sprintf("%s (move %d)", o.Key, o.Moves))
		}
	}
	if len(moved) == 0 {
		return ""
	}
	return fmt.Sprintf("parcel %d from shelf %d to %d, express %t, with %s of %d objects", p.Number, p.Giver, p.Taker, p.Express, strings.Join(moved, ", "), len(p.Objects))
}
