package api

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/attempts"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/users"
)

// A balancer or a browser may send a request again when a connection breaks, and pass on only the last answer.
// That this copy had no effect then says nothing of the first, which may have run at another proxy. So the outcome
// "refused" is given to a write only if one of these holds, and otherwise it is "unknown", with the same status and code:
//
//   - Every copy meets the same refusal, since it is for the request's own bytes. SureFor is then "*".
//   - No other copy can run, as package attempts proves. That is for Fletch's clients. SureFor is then the address
//     that they must have dialled, and SureWithin is the age that their attempt must be under.
//   - A balancer says in Fletch-No-Resend that it resends nothing, unless after a 503. SureFor is then the address that it names.
//   - Any other sender names this very proxy as its host. That is no proof, since a server can rewrite Host: see the bound in docs/guarantees.md.
//     So it does not count for a 503 or a 429, unless the sender has Fletch-Target and so checks SureFor, or the write
//     has no ID: "unknown" would leave that one no safe retry.
//
// The last three do not count for a request that shows signs of a server in between.
//
// A rejection is final for its ID, so all copies share it. But copies without an ID are different
// operations, and the first may be what the second is rejected for.

// copies judges by these rules.
type copies struct {
	backend  Backend
	self     object.ProxyID
	secure   bool // clients use TLS
	attempts *attempts.Ledger
}

func newCopies(config Config) copies {
	return copies{config.Backend, config.Self, config.TLS != nil, attempts.NewLedger(config.Self, clock.Mono, config.Restarted)}
}

// anyAddress, as a problem's SureFor, says that its outcome is true however the request came.
const anyAddress = "*"

// signsOfResending are headers that only a browser or a server in between adds.
var signsOfResending = []string{"Origin", "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// allowForCopies makes a problem's outcome true of every copy of its request. The route is nil if it has none.
func (s *copies) allowForCopies(x *exchange, r *route, p *problem.Problem) {
	const caveat = "; this copy had no effect, but a balancer or a browser may have sent another that had"
	identified := len(x.header("Idempotency-Key")) > 0
	switch {
	case x.reads() || p.Outcome == client.Unknown || p.Outcome == client.Rejected && identified:
	case x.ReadOnly || r == nil || x.meetsEveryCopy(r, p):
		p.SureFor = anyAddress
	default:
		if p.SureFor = s.soleSender(x, identified && comesAndGoes(p)); p.SureFor != "" {
			if x.claim.Standing == attempts.First {
				p.SureWithin = new((clock.Mono() - x.claim.Since).Milliseconds())
			}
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
		return !p.Circumstantial && (!r.administers() || !x.handled)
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
func (s *copies) soleSender(x *exchange, wary bool) string {
	if x.showsResending() {
		return ""
	}
	if vouched := x.header("Fletch-No-Resend"); len(vouched) > 0 {
		return strings.TrimLeft(string(vouched), anyAddress)
	}
	if standing := s.claim(x); standing == attempts.First {
		return string(attempts.Dialled(x.header(attempts.Header)))
	} else if standing != 0 {
		return ""
	}
	if comparesAddress := len(x.header("Fletch-Target")) > 0; wary && !comparesAddress {
		return ""
	}
	if host := string(x.Request.Header.Host()); x.Request.Header.IsHTTP11() && s.isOwnAddress(host, x.LocalAddr()) {
		return host
	}
	return ""
}

func (x *exchange) showsResending() bool {
	return slices.ContainsFunc(signsOfResending, func(name string) bool { return len(x.header(name)) > 0 })
}

// claim has the request's attempt judged, once. It returns 0 if there is none, or a balancer shows itself and so may choose any proxy.
func (s *copies) claim(x *exchange) attempts.Standing {
	if x.claim.Standing != 0 || x.reads() {
		return x.claim.Standing
	}
	if header := x.header(attempts.Header); len(header) > 0 && !x.showsResending() && len(x.header("Fletch-No-Resend")) == 0 {
		x.claim = s.attempts.Claim(s.backend.Atlas(), header)
	}
	return x.claim.Standing
}

// checkCopy stops a copy that must not run, since another may be called refused.
func (s *copies) checkCopy(x *exchange) *problem.Problem {
	switch standing := s.claim(x); {
	case x.claim.Run != "":
		p := problem.Unavailable.Because("this proxy has just restarted, and the attempt may be from before that")
		p.Run, p.AtOnce = x.claim.Run, true
		return p
	case standing == attempts.Barred:
		return problem.Unavailable.Because("this attempt has come before, or was sent to another proxy's --advertise-url. A balancer at such an address must add Via")
	}
	return nil
}

// isOwnAddress reports whether a Host header names the socket at which a request arrived.
func (s *copies) isOwnAddress(host string, local net.Addr) bool {
	socket, isTCP := local.(*net.TCPAddr)
	named := url.URL{Host: host}
	usualPort := "80"
	if s.secure {
		usualPort = "443"
	}
	if !isTCP || cmp.Or(named.Port(), usualPort) != strconv.Itoa(socket.Port) {
		return false
	}
	name := named.Hostname()
	if socket.IP.Equal(net.ParseIP(name)) || name == "localhost" && socket.IP.IsLoopback() {
		return true
	}
	self := s.backend.Atlas().Proxy(s.self)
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
