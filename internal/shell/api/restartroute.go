package api

import (
	"context"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/restart"
)

// Restarter is restart.Service.
type Restarter interface {
	States(context.Context, *atlas.Atlas) map[object.ProxyID]restart.State
	End(ctx context.Context, id object.ProxyID, run string) (restart.State, error)
}

func (s *Server) listRuns(x *exchange) *problem.Problem {
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	x.conn.Socket.Rest()
	a, runs := s.backend.Atlas(), []client.Run{}
	states := s.config.Restarts.States(ctx, a)
	for _, p := range a.Proxies {
		if state, answered := states[p.ID]; p.State != atlas.Removed {
			runs = append(runs, client.Run{Proxy: p.Name, ID: state.Run, Silent: !answered, Obstacle: state.Obstacle})
		}
	}
	return x.AnswerWith(map[string]any{"runs": runs})
}

func (s *Server) restart(x *exchange) *problem.Problem {
	body, p := x.Body(admit.SmallBody)
	if p != nil {
		return p
	}
	var run client.Run
	if err := json.Unmarshal(body, &run, json.RejectUnknownMembers(true)); err != nil || run.ID == "" {
		return problem.Invalid.Because("a restart names a proxy and its run, as GET /v1/restarts lists them")
	}
	proxy := s.backend.Atlas().ProxyNamed(run.Proxy)
	if proxy == nil {
		return problem.NotFound.Because("there is no proxy named %.80q", run.Proxy)
	}
	x.command.Act.Verb, x.command.Act.Subject = "restart", proxy.Name
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	x.conn.Socket.Rest()
	state, err := s.config.Restarts.End(ctx, proxy.ID, run.ID)
	return x.AnswerWith(client.Run{Proxy: proxy.Name, ID: state.Run, Silent: err != nil, Obstacle: state.Obstacle})
}
