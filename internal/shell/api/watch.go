package api

import (
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// watch answers with the head of a stream, whose end is the end of the connection. So the
// bytes of an event are the same for all watchers.
func (s *Server) watch(x *exchange) *problem.Problem {
	keys, p := x.watchedKeys()
	if p != nil {
		return p
	}
	if x.IsHead() {
		x.SetContentType("text/event-stream")
		return nil
	}
	if !s.conns.Settle(x.Connection) {
		return s.refuseConnection(x)
	}
	// The stream comes first, so that it cannot miss the core's first word.
	stream, p := s.streams.open(x, keys, s.auth.StillValid(&x.incoming, keys))
	if p != nil {
		return p
	}
	if refusal := s.backend.Watch(keys); refusal != nil {
		s.streams.forget(stream)
		return problem.FromRequest(refusal.Outcome.Status, refusal.Outcome.Detail, refusal.RetryAtOnce)
	}
	x.conn.stream = stream
	s.conns.Move(x.Connection, admit.Streaming)
	x.SetContentType("text/event-stream")
	x.Response.Header.Set("X-Accel-Buffering", "no") // for nginx
	x.Response.SkipBody = true
	x.SetConnectionClose()
	return nil
}

// watchedKeys are in the order of the query, without repeats. A change names its key by its place among them.
func (x *exchange) watchedKeys() (keys []object.Key, p *problem.Problem) {
	var names []string
	for param, value := range x.QueryArgs().All() {
		switch string(param) {
		case "key":
			names = append(names, string(value))
		case "keys":
			if names, p = appendGroup(names, string(value)); p != nil {
				return nil, p
			}
		}
	}
	if len(names) == 0 || len(names) > watch.MaxKeys {
		return nil, wrongKeyCount()
	}
	if p := x.pay(watchCost * time.Duration(len(names))); p != nil {
		return nil, p
	}
	named := make(map[object.Key]bool, len(names))
	keys = make([]object.Key, 0, len(names))
	for _, name := range names {
		key, err := object.ParseKey(name)
		if err != nil {
			return nil, problem.Invalid.Because("%v", err)
		}
		if !named[key] {
			named[key] = true
			keys = append(keys, key)
		}
	}
	return keys, x.MayTouch(keys...)
}

// watchCost is what it takes to begin watching one key.
const watchCost = 500 * time.Nanosecond

// appendGroup appends the keys of a group like block/(1,2,3)@osaka. So a stadium fits in a line that balancers let through.
func appendGroup(names []string, group string) ([]string, *problem.Problem) {
	head, rest, _ := strings.Cut(group, "(")
	list, tail, closed := strings.Cut(rest, ")")
	switch {
	case !closed || len(head)+len(tail) > object.MaxKeyBytes:
		return nil, problem.Invalid.Because("keys is a group of keys like block/(1,2,3)@osaka, not %.80q", group)
	case len(names)+strings.Count(list, ",") >= watch.MaxKeys:
		return nil, wrongKeyCount()
	}
	for middle := range strings.SplitSeq(list, ",") {
		names = append(names, head+middle+tail)
	}
	return names, nil
}

func wrongKeyCount() *problem.Problem {
	return problem.Invalid.Because("a watch names 1 to %d keys, as ?key=A&key=B or ?keys=block/(1,2,3)@osaka", watch.MaxKeys)
}

// Publish takes the core's news for watchers. It does not wait for any of them.
func (s *Server) Publish(copies []watch.Copy) { s.streams.publish(copies) }

const endOfEvent = "\n\n"

func encodeObject(c *watch.Copy) []byte {
	b := append(make([]byte, 0, len(c.Key)+len(c.Value)+80), "event: object\ndata: "...)
	b = operations.AppendKey(b, c.Key)
	if !c.Exists() {
		return append(operations.AppendVersion(b, 0), "}\n\n"...)
	}
	return append(operations.AppendValue(b, c.Visible()), "}\n\n"...) // a value is stored without white space, so it is one line
}

func appendNotice(b []byte, event string, key object.Key) []byte {
	b = append(append(append(b, "event: "...), event...), "\ndata: {\"key\":\""...)
	return append(append(b, key...), "\"}\n\n"...)
}
