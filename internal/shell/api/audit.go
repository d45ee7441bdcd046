package api

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// logAct writes one line for each request of an admin or a deployer that only they may make, unless it is a GET.
// It goes by the route, so that no handler can forget it. It leaves out the path, where a secret
// may have been put by mistake.
func (s *Server) logAct(x *exchange, r *route, p *problem.Problem) {
	if !r.administers() || r.method == "GET" || x.Token == nil || x.Token.Scopes&r.scopes == 0 {
		return
	}
	result := "done"
	if p != nil {
		result = p.Code
	}
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "command", 0)
	line.Add("do", cmp.Or(x.command.Act.Verb, r.method+" "+r.pattern), "subject", x.command.Act.Subject,
		"by", x.Token.Name, "from", x.RemoteAddr().String(), "result", result)
	_ = s.config.Log.Handler().Handle(context.Background(), line) // whatever the log's level
}
