package atlas

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Setup is what operators have put into an atlas, apart from its members.
type Setup struct {
	Modules   []Module
	Tokens    []Token
	Issuers   []Issuer
	CORS      CORS
	Endpoints []Endpoint
}

// Setup leaves out the join tokens, which are of use only with this cluster's authority. Of
// modules it has only the versions that are deployed.
func (a *Atlas) Setup() Setup {
	tokens := slices.DeleteFunc(slices.Clone(a.Tokens), func(t Token) bool { return t.Scopes&ScopeJoin != 0 })
	var modules []Module
	for _, m := range a.Modules {
		if !m.Removed() {
			modules = append(modules, Module{Name: m.Name, Version: m.Version, Source: m.Source})
		}
	}
	return Setup{Modules: modules, Tokens: tokens, Issuers: a.Issuers, CORS: a.CORS, Endpoints: a.Endpoints}
}

// FullSetup is the size in JSON from which a setup may not grow, so that a restore can send it in one request.
const FullSetup = 4 << 20

// LargestSetup is the most that a restore may leave. The rest of a request is for a backup's regions and dates.
const LargestSetup = 2 * FullSetup * 7 / 8

// TooLargeWithBackup refuses a restore that would leave more.
func TooLargeWithBackup(size int) error {
	return fmt.Errorf("with the backup's, this cluster's modules, tokens, issuers and endpoints would have %d bytes of JSON, and %d is the most: remove some first", size, LargestSetup)
}

// ErrFullSetup refuses a command that would add to such a setup.
var ErrFullSetup = fmt.Errorf("the modules, tokens, issuers and endpoints have reached %d bytes of JSON, and a backup with more could not be restored: remove some", FullSetup)

// AddsToSetup reports whether a command may make the setup larger.
func (a *Atlas) AddsToSetup(c *Command) bool {
	if m := c.Deploy; m != nil {
		old := a.Module(m.Name)
		return old == nil || jsonSize(m.Source) > jsonSize(old.Source)
	}
	if c.PutIssuer != nil {
		return a.enlargesIssuer(*c.PutIssuer)
	}
	if e := c.PutEndpoint; e != nil { // secrets are few and short, and one that has leaked must be replaced
		old := a.Endpoint(e.Name)
		return old == nil || jsonSize(e.URL+e.CA) > jsonSize(old.URL+old.CA)
	}
	return c.AddToken != nil && c.AddToken.Scopes&ScopeJoin == 0
}

// enlargesIssuer does not count keys that the leader's next fetch would bring in any case.
func (a *Atlas) enlargesIssuer(issuer Issuer) bool {
	old := a.Issuer(issuer.Name)
	if old == nil {
		return true
	}
	issuer.Changed = old.Changed
	if issuer.KeysURL != "" && issuer.KeysURL == old.KeysURL {
		issuer.Keys = old.Keys
	}
	return jsonSize(issuer) > jsonSize(old)
}

// checkRoom stops commands that overlap, each of which fitted by the atlas that its proxy had.
// It measures the atlas's own records, which are about as large as those of a backup.
// A lost admin token can be replaced all the same, since it takes one to make room.
func (a editor) checkRoom(c *Command) error {
	if c.AddToken != nil && c.AddToken.Scopes == ScopeAdmin && len(c.By) == 0 {
		return nil
	}
	if a.AddsToSetup(c) && jsonSize(a.Setup()) >= FullSetup {
		return ErrFullSetup
	}
	return nil
}

func jsonSize(part any) int {
	encoded, _ := json.Marshal(part) // it fails only for types that a setup does not have
	return len(encoded)
}

// SetupWith is the setup that a restore would leave. It fails if the backup's cannot be added whole, or the result could not be restored again.
func (a *Atlas) SetupWith(backup *Setup) (Setup, error) {
	trial := a.Edit()
	err := editor{Atlas: trial}.addSetup(backup)
	if size := jsonSize(trial.Setup()); err == nil && size > LargestSetup {
		err = TooLargeWithBackup(size)
	}
	return trial.Setup(), err
}

func (a editor) addSetup(s *Setup) error {
	for _, m := range s.Modules {
		if !m.Removed() {
			_ = a.deploy(m) // it fails only for a removal
			a.Module(m.Name).Version = max(a.Module(m.Name).Version, m.Version)
		}
	}
	for _, token := range s.Tokens {
		_ = editor{Atlas: a.Atlas}.addToken(token) // it fails only if the name is taken, even by an expired token
	}
	for _, issuer := range s.Issuers {
		if a.Issuer(issuer.Name) != nil {
			continue
		}
		if err := a.putIssuer(issuer); err != nil {
			return fmt.Errorf("the backup's issuer %s clashes with one of this cluster, which must be changed or removed first: %w", issuer.Name, err)
		}
	}
	for _, e := range s.Endpoints {
		if a.Endpoint(e.Name) == nil {
			a.Endpoints = append(a.Endpoints, e)
		}
	}
	if len(a.Endpoints) > MaxEndpoints {
		return fmt.Errorf("with the backup's this cluster would have %d endpoints, and %d is the most: remove some first", len(a.Endpoints), MaxEndpoints)
	}
	a.CORS.Origins = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.CORS.Origins, s.CORS.Origins))))
	return nil
}
