package admin

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// Handlers serve the requests that change the atlas, and those that report on the cluster.
type Handlers struct {
	backend Backend
	self    object.ProxyID
	run     string // is different after each start
	clock   *operations.Clock
	rules   *operations.RuleIndex
	auth    *operations.Authenticator
	objects *operations.Runner
	// secondCluster may be nil.
	secondCluster func() object.ProxyID

	Surveyor    Surveyor
	statusCalls singleflight.Group
	underWay    sync.Map // the IDs of the requests that are in once
}

// Config is what handlers start from. Only SecondCluster, which is transport.Links.SecondCluster, may be nil.
type Config struct {
	Backend       Backend
	Self          object.ProxyID
	Clock         *operations.Clock
	Rules         *operations.RuleIndex
	Auth          *operations.Authenticator
	Objects       *operations.Runner
	SecondCluster func() object.ProxyID
	Dir           string // the data folder
}

func New(c Config) *Handlers {
	return &Handlers{
		backend: c.Backend, self: c.Self, run: rand.Text(), clock: c.Clock, rules: c.Rules, auth: c.Auth, objects: c.Objects,
		secondCluster: c.SecondCluster, Surveyor: Surveyor{backend: c.Backend, self: c.Self, dir: c.Dir},
	}
}

func (s *Handlers) hasSecret(text string) bool {
	return pki.HasSecret(text) || s.auth.FindToken(sha256.Sum256([]byte(text))) != nil
}

// checkVersion refuses what some proxy of the cluster may not know yet.
func (s *Handlers) checkVersion(what string, since format.Version) *problem.Problem {
	if s.backend.Atlas().Format.InUse < since {
		return problem.Invalid.Because("%s needs cluster version %d: see fletch raise-version", what, since)
	}
	return nil
}

// command changes the atlas. verb and subject are for the log.
func (s *Handlers) command(x *Request, c atlas.Command, verb, subject string) (node.CommandResult, *problem.Problem) {
	if s.hasSecret(subject) { // it would reach the log
		return node.CommandResult{}, problem.Invalid.Because("that is a token's secret; give its name")
	}
	x.Act = Act{verb, subject}
	a := s.backend.Atlas()
	if p := checkRoom(a, &c); p != nil && !x.repeatsCommand(a) {
		return node.CommandResult{}, p
	}
	c.By = x.Token.Hash
	if p := x.identifyCommand(a, &c); p != nil {
		return node.CommandResult{}, p
	}
	since, p := x.since(a)
	if p != nil {
		return node.CommandResult{}, p
	}
	result := s.backend.CommandSince(c, since, x.Timeout)
	if p = problem.FromCore(result.Status, result.Detail); p != nil {
		p.Unreached = result.Unreached
	}
	return result, p
}

// since is the atlas under which a command was asked for: the one that its sender has read, since
// a request may be held up on its way for any time, or else this proxy's own.
func (x *Request) since(own *atlas.Atlas) (atlas.Version, *problem.Problem) {
	if !x.HasQuery("since") {
		return own.Version, nil
	}
	read, err := strconv.ParseUint(x.Query("since"), 10, 64)
	if err != nil {
		return 0, problem.Invalid.Because("since is the atlas_version of a status, and not %.40q", x.Query("since"))
	}
	return min(atlas.Version(read), own.Version), nil
}

// identifyCommand lets the atlas know other attempts at a command. Another request with the same ID is another command.
// Its spelling does not count, except that an attempt from before cluster version 2 is known by its bytes.
func (x *Request) identifyCommand(a *atlas.Atlas, c *atlas.Command) *problem.Problem {
	id, given, p := x.Envelope.GivenID()
	if !given {
		return p
	}
	method, target := x.Line()
	digest := func(target string, body []byte) uint64 {
		sum := sha256.Sum256(slices.Concat(id.OpID[:], method, []byte(target), []byte{'\n'}, body))
		return binary.BigEndian.Uint64(sum[:]) | 1
	}
	c.ID, c.Date = digest(string(target), x.spec), id.Time()
	if !slices.ContainsFunc(a.Applied, func(past atlas.AppliedCommand) bool { return past.ID == c.ID }) {
		c.ID = digest(operations.CanonicalTarget(string(target)), operations.CanonicalJSON(x.spec))
	}
	return nil
}

// repeatsCommand reports whether an atlas remembers another attempt at this request.
func (x *Request) repeatsCommand(a *atlas.Atlas) bool { return x.firstAttempt(a) != nil }

// repeatsSuccess also demands that it succeeded. The atlas's leader then never carries this one out, even if it has forgotten the first.
func (x *Request) repeatsSuccess(a *atlas.Atlas) bool {
	first := x.firstAttempt(a)
	return first != nil && first.Problem == ""
}

func (x *Request) firstAttempt(a *atlas.Atlas) *atlas.AppliedCommand {
	var c atlas.Command
	if p := x.identifyCommand(a, &c); p != nil || c.ID == 0 {
		return nil
	}
	if i := slices.IndexFunc(a.Applied, func(past atlas.AppliedCommand) bool { return past.ID == c.ID }); i >= 0 {
		return &a.Applied[i]
	}
	return nil
}

// change answers with the core's account of a command, or else with detail.
func (s *Handlers) change(x *Request, c atlas.Command, verb, subject, detail string) *problem.Problem {
	if subject == "" {
		return problem.Invalid.Because("say what to %s", verb)
	}
	result, p := s.command(x, c, verb, subject)
	if p != nil {
		return p
	}
	if result.Detail == "" {
		result.Detail = fmt.Sprintf(detail, subject)
	}
	return x.AnswerWith(client.Change{AtlasVersion: uint64(result.Atlas.Version), Detail: result.Detail})
}

func (s *Handlers) Leave(x *Request) *problem.Problem {
	name := x.Name()
	c := atlas.Command{Leave: []string{name}, Retire: x.Query("retire") == "true"}
	if s.backend.Atlas().ProxyNamed(name) == nil { // the command is refused if one has joined since
		return s.change(x, c, "leave", name, "%s has already gone")
	}
	return s.change(x, c, "leave", name, "%s is handing everything over, and will then exit")
}

func (s *Handlers) Drain(x *Request) *problem.Problem {
	name := x.Name()
	a := s.backend.Atlas()
	if !slices.ContainsFunc(a.Proxies, func(p atlas.Proxy) bool { return p.State != atlas.Removed && a.Regions[p.Region].Name == name }) {
		return s.change(x, atlas.Command{Drain: name}, "drain", name, "the proxies of %s have already gone")
	}
	return s.change(x, atlas.Command{Drain: name}, "drain", name, "the proxies of %s are handing everything over, and will then exit")
}

func (s *Handlers) Remove(x *Request) *problem.Problem {
	name := x.Name()
	return s.change(x, atlas.Command{Remove: name, Force: x.Query("force") == "true"}, "remove", name, "%s is removed, and no proxy listens to it any more")
}

func (s *Handlers) RaiseVersion(x *Request) *problem.Problem {
	to, err := strconv.ParseUint(x.Name(), 10, 16)
	if err != nil || to == 0 {
		return problem.Invalid.Because("a cluster version is a small number, from 1 up")
	}
	return s.change(x, atlas.Command{RaiseFormat: format.Version(to)}, "raise-version", x.Name(), "every proxy must now support cluster version %s")
}
