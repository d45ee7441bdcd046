package api

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (s *Server) emulationRoutes() []route {
	if s.config.Emulate == nil {
		return nil
	}
	return []route{{"PUT", "/v1/emulation", atlas.ScopeAdmin, s.metrics.other, 0, s.emulate}}
}

func (s *Server) emulate(x *exchange) *problem.Problem {
	body, p := s.body(x, admit.SmallBody)
	if p != nil {
		return p
	}
	if err := s.config.Emulate(body); err != nil {
		return problem.Invalid.Because("malformed switches: %v", err)
	}
	return healthy(x)
}
