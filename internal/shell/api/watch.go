package api

import (
	"slices"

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

func (x *exchange) watchedKeys() (keys []object.Key, p *problem.Problem) {
	names := x.QueryArgs().PeekMulti("key")
	if len(names) == 0 || len(names) > watch.MaxKeys {
		return nil, problem.Invalid.Because("a watch names 1 to %d keys, as ?key=A&key=B", watch.MaxKeys)
	}
	for _, name := range names {
		key, err := object.ParseKey(string(name))
		if err != nil {
			return nil, problem.Invalid.Because("%v", err)
		}
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys, x.MayTouch(keys...)
}

// Publish takes the core's news for watchers. It does not wait for any of them.
func (s *Server) Publish(copies []watch.Copy) { s.streams.publish(copies) }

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
