package api

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/users"
)

// A balancer or a browser may send a request again when a connection breaks, and pass on only the last answer.
// That this copy had no effect then says nothing of the first, which may have run at another proxy. So the outcome
// "refused" is given to a write only if one of these holds, and otherwise it is "unknown", with the same status and code:
//
//   - Every copy meets the same refusal, since it is for the request's own bytes. SureFor is then "*".
//   - There is no other copy, since the request shows no sign of anything in between: it names this very proxy as
//     its host, or a balancer says in Fletch-No-Resend that it resends nothing, unless after a 503. SureFor is then the address that
//     the sender seems to have dialled. A server in between can hide itself from a proxy by rewriting Host, but not
//     from the client, which compares that address with its own. Such a client sends Fletch-Target. For any other sender,
//     Host does not count with a 503 or a 429, unless the write has no ID: "unknown" would leave that one no safe retry.
//
// A rejection is final for its ID, so all copies share it. But copies without an ID are different
// operations, and the first may be what the second is rejected for.

// anyAddress, as a problem's SureFor, says that its outcome is true however the request came.
const anyAddress = "*"

// signsOfResending are headers that only a browser or a server in between adds.
var signsOfResending = []string{"Origin", "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// allowForCopies makes a problem's outcome true of every copy of its request. The route is nil if it has none.
func (s *Server) allowForCopies(x *exchange, r *route, p *problem.Problem) {
	const caveat = "; this copy had no effect, but a balancer or a browser may have sent another that had"
	identified := len(x.header("Idempotency-Key")) > 0
	switch {
	case x.reads() || p.Outcome == client.Unknown || p.Outcome == client.Rejected && identified:
	case x.ReadOnly || r == nil || x.meetsEveryCopy(r, p):
		p.SureFor = anyAddress
	default:
		if p.SureFor = s.soleSender(x, identified && comesAndGoes(p)); p.SureFor != "" {
			return
		}
		p.Outcome = client.Unknown
		p.Detail += caveat
		if !identified {
			x.forgetID() // another copy has been given another, so a retry with this one could run again
			p.Detail += "; with an Idempotency-Key a write is safe to repeat"
		}
	}
}

// meetsEveryCopy reports whether a refusal follows from the request alone, whichever proxy has it, and whenever.
func (x *exchange) meetsEveryCopy(r *route, p *problem.Problem) bool {
	switch p.Code {
	case problem.IdReused.Code:
		return true
	case problem.Invalid.Code, problem.TooLarge.Code: // the core also says that for what the cluster has, and so do an admin's handlers
		return !p.Circumstantial && (r.scopes != atlas.ScopeAdmin || !x.handled)
	case problem.Unauthorized.Code:
		return len(x.header("Authorization")) == 0 || p.Detail == users.ErrExpired.Error() && x.expiredBeforeID()
	case problem.Forbidden.Code: // a token's rights never change, but the rules for users do
		return x.Identity == nil || !x.handled
	}
	return false
}

// comesAndGoes reports whether a refusal differs from proxy to proxy, and from one moment to the next.
func comesAndGoes(p *problem.Problem) bool {
	return p.Status == http.StatusServiceUnavailable || p.Status == http.StatusTooManyRequests
}

// soleSender is the address to which a client has sent the only copy of a request, or "" if there may be others.
// If wary, it believes Host only of a sender that will check the address.
func (s *Server) soleSender(x *exchange, wary bool) string {
	for _, name := range signsOfResending {
		if len(x.header(name)) > 0 {
			return ""
		}
	}
	if vouched := x.header("Fletch-No-Resend"); len(vouched) > 0 {
		return strings.TrimLeft(string(vouched), anyAddress)
	}
	if comparesAddress := len(x.header("Fletch-Target")) > 0; wary && !comparesAddress {
		return ""
	}
	if host := string(x.Request.Header.Host()); x.Request.Header.IsHTTP11() && s.isOwnAddress(host, x.LocalAddr()) {
		return host
	}
	return ""
}

// isOwnAddress reports whether a Host header names the socket at which a request arrived.
func (s *Server) isOwnAddress(host string, local net.Addr) bool {
	socket, isTCP := local.(*net.TCPAddr)
	named := url.URL{Host: host}
	usualPort := "80"
	if s.config.TLS != nil {
		usualPort = "443"
	}
	if !isTCP || cmp.Or(named.Port(), usualPort) != strconv.Itoa(socket.Port) {
		return false
	}
	name := named.Hostname()
	if socket.IP.Equal(net.ParseIP(name)) || name == "localhost" && socket.IP.IsLoopback() {
		return true
	}
	self := s.backend.Atlas().Proxy(s.config.Self)
	if self == nil {
		return false
	}
	advertised, err := url.Parse(self.URL)
	return err == nil && strings.EqualFold(advertised.Hostname(), name)
}

// expiredBeforeID reports whether a user's token had expired before any proxy would have taken the request's ID.
// Older clients fetch a new token only after a refusal. The claim need not be signed: a false one is refused everywhere.
func (x *exchange) expiredBeforeID() bool {
	id, given, _ := x.GivenID()
	parts := bytes.SplitN(x.header("Authorization"), []byte("."), 3)
	if !given || len(parts) != 3 {
		return false
	}
	var claims struct {
		Expires float64 `json:"exp"`
	}
	payload, err := base64.RawURLEncoding.AppendDecode(nil, parts[1])
	if err != nil || json.Unmarshal(payload, &claims) != nil || claims.Expires == 0 {
		return false
	}
	return 1000*claims.Expires < float64(id.Time()-object.MaxLead)-float64(maxTimeout.Milliseconds())
}
