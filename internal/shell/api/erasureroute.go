package api

import (
	"context"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/erasure"
)

func (s *Server) listErasures(x *exchange) *problem.Problem {
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	a := s.backend.Atlas()
	answer := client.Erasures{AtlasVersion: uint64(a.Version), UnderWay: []client.Erasure{}, Proxies: []client.ProxyErasures{}}
	if name := x.QueryArgs().Peek("key"); len(name) > 0 {
		key, err := object.ParseKey(string(name))
		if err != nil {
			return problem.Invalid.Because("%v", err)
		}
		x.conn.Socket.Rest()
		last, known := s.backend.LastVersion(key, x.Timeout)
		if !known {
			return problem.Unavailable.Because("the key's holder could not be reached in time")
		}
		answer.LastVersion = uint64(last)
	}
	for _, e := range a.Erasures {
		answer.UnderWay = append(answer.UnderWay, client.Erasure{ID: uint64(e.ID), Key: string(e.Key), ThroughVersion: uint64(e.Through)})
	}
	if len(a.Erasures) == 0 {
		return x.AnswerWith(answer)
	}
	x.conn.Socket.Rest()
	erased := s.config.Erased(ctx)
	for _, p := range a.Proxies {
		if done, answered := erased[p.ID]; p.State != atlas.Removed {
			absent := !answered && erasure.IsAway(&p)
			answer.Proxies = append(answer.Proxies, client.ProxyErasures{Name: p.Name, Done: uint64(done), Absent: absent})
		}
	}
	return x.AnswerWith(answer)
}
