package api

import (
	"bytes"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (s *Server) authenticate(x *exchange) *problem.Problem {
	// A browser that goes back in its history would answer a read from its cache. And some answers have secrets.
	x.Response.Header.Set("Cache-Control", "no-store")
	secret := x.secret()
	if len(secret) == 0 {
		return problem.Unauthorized.Because("send a token, as Authorization: Bearer TOKEN")
	}
	// The routes that end an outage cannot wait for the time, which only a group with a leader has.
	if !s.backend.KnowsTime() && x.freshness == node.CaughtUp && s.auth.Expires(secret) {
		return problem.Unavailable.Because("this proxy has just started, and cannot tell yet whether the token has expired")
	}
	x.conn.Socket.Deadline = x.Arrived.Add(x.Timeout + admit.Leeway)
	checkedAt, p := s.auth.Authenticate(&x.incoming, secret)
	if p != nil {
		return p
	}
	if x.Identity != nil {
		// Her client dates its operation IDs by this, since nobody looks after her device's clock.
		x.tellOwnTime(checkedAt)
	}
	return s.admitCaller(x)
}

// secret is a request's token, or empty.
func (x *exchange) secret() []byte {
	if scheme, secret, _ := bytes.Cut(x.header("Authorization"), []byte(" ")); bytes.EqualFold(scheme, []byte("Bearer")) {
		return secret
	}
	return nil
}

// admitCaller counts a request and its connection for their caller, within that caller's limits.
func (s *Server) admitCaller(x *exchange) *problem.Problem {
	token := x.Token
	x.conn.Socket.StopTiming()
	x.conn.Socket.CountFor(x.Credential().Caller())
	if !x.conn.HasShown(token) {
		if p := s.claimConnection(x); p != nil {
			return p
		}
	}
	if token.Rate == 0 {
		return nil
	}
	if wait := s.rates.Admit(token.Name, token.Rate, x.Time()); wait > 0 {
		s.metrics.overRate.Inc()
		p := problem.RateLimited.Because("this caller may send this proxy %d requests a second", token.Rate)
		p.RetryAfter = wait
		return p
	}
	return nil
}

func (s *Server) claimConnection(x *exchange) *problem.Problem {
	shown := x.Credential()
	if !s.conns.Claim(x.Connection, shown) {
		return s.refuseConnection(x)
	}
	if s.auth.Revoked(shown) { // since it was checked, so that dismissRevoked may have passed this connection by
		x.SetConnectionClose()
	}
	x.conn.caller, x.conn.party = x.Caller(), partyOf(shown)
	if x.conn.token == "" {
		x.conn.token = shown.Caller().Group
		x.conn.Socket.EarnCredit() // a pool's spare connections are first used in a stall, when the throttle is slowest
		if x.conn.trunk != nil {
			x.conn.trunk.prove()
		}
	}
	return nil
}

func (s *Server) refuseConnection(x *exchange) *problem.Problem {
	s.metrics.overShare.Inc()
	x.SetConnectionClose()
	return problem.RateLimited.Because("this caller has %d connections in use at this proxy, and may have no more", x.Token.Connections)
}

// whoami also tells the time, since clients ask this before they make an ID.
func (s *Server) whoami(x *exchange) *problem.Problem {
	x.tellOwnTime(s.clock.Now())
	answer := client.Caller{Token: x.Token.Name, Expires: admin.DescribeToken(*x.Token).Expires}
	if x.Identity != nil {
		answer = client.Caller{Sub: x.Identity.User.Subject, Claims: map[string]string{}, Expires: answer.Expires}
		for _, claim := range x.Identity.User.Claims {
			answer.Claims[claim.Name] = claim.Value
		}
	}
	return x.AnswerWith(answer)
}

// revoking lets an admin who revokes her own token hear that this is confirmed, however long that takes.
func revoking(handle handler) handler {
	return func(x *exchange) *problem.Problem {
		x.conn.Revoking.Store(true)
		defer x.conn.Revoking.Store(false)
		return handle(x)
	}
}

// dismissEvery is how often the atlas is looked at for tokens that have been revoked.
const dismissEvery = 500 * time.Millisecond

// dismissRevoked ends the connections of revoked tokens, until done is closed. They could
// otherwise be kept open for ever, with requests that need no token.
func (s *Server) dismissRevoked(done <-chan struct{}) {
	ticker := time.NewTicker(dismissEvery)
	defer ticker.Stop()
	var seen *atlas.Atlas
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		if current := s.backend.Atlas(); current != seen && !s.conns.Dismiss(s.auth.Revoked) {
			seen = current
		}
	}
}
