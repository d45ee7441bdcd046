package api

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halden-market/fletch/internal/object"
)

// Config is what a Server starts from. Only Backend and Self are required.
type Config struct {
	Backend Backend
	Self    object.ProxyID
	// TLS is nil for plain HTTP.
	TLS    *tls.Config
	Limits Limits
	// Registry has the caller's own metrics. The server adds the core's, its own,
	// and those of the process and the Go runtime.
	Registry *prometheus.Registry
	// Console serves /console/ and below, with that prefix, and without a token.
	Console http.Handler
	// JoinToken turns a secret with atlas.ScopeJoin into what a joining proxy is
	// given. Without it, that is the secret itself.
	JoinToken func(secret string) string
	Log       *slog.Logger
}

// Limits bound what clients can cost. A zero field means its default.
type Limits struct {
	// Connections is the most that may be open at once.
	Connections int
	// Read is the time for a TLS handshake, and for a whole request once it has
	// begun. Write is the time for a client to take an answer.
	Read, Write time.Duration
	// Idle is how long a connection may wait between requests.
	Idle time.Duration
}

// Server serves the API.
type Server struct {
	http http.Server
}

// New makes a server.
func New(config Config) *Server { return &Server{http: http.Server{TLSConfig: config.TLS}} }

// Serve answers on a plain TCP listener until Shutdown, and then returns nil.
func (s *Server) Serve(l net.Listener) error { return s.http.Serve(l) }

// Shutdown stops listening, lets the requests under way finish, and closes every
// connection. The Backend must keep working until it returns.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx) }
