package api

import (
	"context"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (s *Server) listErasures(x *exchange) *problem.Problem {
	if p := s.admin.NeedsFeeds(); p != nil {
		return p
	}
	a := s.backend.Atlas()
	answer := client.Erasures{AtlasVersion: uint64(a.Version), UnderWay: []client.Erasure{}, Proxies: []client.ProxyErasures{}}
	for _, e := range a.Erasures {
		answer.UnderWay = append(answer.UnderWay, client.Erasure{ID: uint64(e.ID), Key: string(e.Key), ThroughVersion: uint64(e.Through)})
	}
	if len(a.Erasures) == 0 {
		return x.AnswerWith(answer)
	}
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	x.conn.Socket.Rest()
	erased := s.config.Erased(ctx)
	for _, p := range a.Proxies {
		if done, answered := erased[p.ID]; p.State != atlas.Removed {
			absent := !answered && (p.State == atlas.Absent || p.State == atlas.Leaving && p.SilentIn != 0)
			answer.Proxies = append(answer.Proxies, client.ProxyErasures{Name: p.Name, Done: uint64(done), Absent: absent})
		}
	}
	return x.AnswerWith(answer)
}
