package admin

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/users"
)

// A setup leaves a cluster with a backup, and enters another with a restore. It is checked
// there like the requests that once made it, since a backup's files can be edited.

// checkRoom refuses a command that would add to a setup which is full. That is half of a restore's request,
// and the other half has room for the last addition, however many of its bytes need an escape.
func checkRoom(a *atlas.Atlas, c *atlas.Command) *problem.Problem {
	if a.AddsToSetup(c) && encodedSize(DescribeSetup(a.Setup(), true)) >= atlas.FullSetup {
		return problem.Invalid.Because("%v", atlas.ErrFullSetup)
	}
	return nil
}

// checkRoomForBackup refuses a setup that would lose a record to the cluster's own, or be too large with it to be restored again.
func checkRoomForBackup(a *atlas.Atlas, backup *atlas.Setup) *problem.Problem {
	if a.Restore.Stage == atlas.Restored {
		return nil
	}
	both, err := a.SetupWith(backup)
	if err != nil {
		return problem.Invalid.Because("%v", err)
	}
	if size := encodedSize(DescribeSetup(both, true)); size > atlas.LargestSetup {
		return problem.Invalid.Because("%v", atlas.TooLargeWithBackup(size))
	}
	return nil
}

// encodedSize is what the client makes of a part of a setup.
func encodedSize(part any) int {
	encoded, _ := json.Marshal(part) // it fails only for types that a setup does not have
	return len(encoded)
}

// DescribeSetup gives a setup the form that a backup has.
func DescribeSetup(s atlas.Setup, secrets bool) client.Setup {
	described := client.Setup{Origins: s.CORS.Origins}
	for _, m := range s.Modules {
		described.Modules = append(described.Modules, client.ModuleSource{Module: client.Module{Name: m.Name, Version: m.Version}, Source: m.Source})
	}
	for _, token := range s.Tokens {
		described.Tokens = append(described.Tokens, client.StoredToken{Token: DescribeToken(token), SHA256: token.Hash})
	}
	for i := range s.Issuers {
		issuer := describeIssuer(&s.Issuers[i])
		issuer.JWKS = s.Issuers[i].Keys
		described.Issuers = append(described.Issuers, issuer)
	}
	for _, e := range s.Endpoints {
		endpoint := client.StoredEndpoint{Endpoint: client.Endpoint{Name: e.Name, URL: e.URL, CA: e.CA}}
		if secrets {
			endpoint.Secret = encodeSecret(e.Secret)
			for _, f := range e.Former {
				endpoint.Former = append(endpoint.Former, client.FormerSecret{Secret: encodeSecret(f.Secret), Until: time.UnixMilli(int64(f.Until)).UTC()})
			}
		}
		described.Endpoints = append(described.Endpoints, endpoint)
	}
	return described
}

func CheckSetup(described *client.Setup) (s *atlas.Setup, p *problem.Problem) {
	s = &atlas.Setup{CORS: atlas.CORS{Origins: described.Origins}}
	if slices.ContainsFunc(described.Origins, func(origin string) bool { return origin != "*" && !isOrigin(origin) }) {
		return nil, problem.Invalid.Because("%.200q are not all origins", described.Origins)
	}
	if len(described.Endpoints) > atlas.MaxEndpoints {
		return nil, problem.Invalid.Because("a cluster has at most %d endpoints", atlas.MaxEndpoints)
	}
	if s.Modules, p = checkEach(described.Modules, storedModule); p != nil {
		return nil, p
	}
	if s.Tokens, p = checkEach(described.Tokens, storedToken); p != nil {
		return nil, p
	}
	if s.Issuers, p = checkEach(described.Issuers, storedIssuer); p != nil {
		return nil, p
	}
	s.Endpoints, p = checkEach(described.Endpoints, storedEndpoint)
	return s, p
}

func checkEach[In, Out any](all []In, check func(In) (Out, *problem.Problem)) (checked []Out, p *problem.Problem) {
	for _, in := range all {
		out, p := check(in)
		if p != nil {
			return nil, p
		}
		checked = append(checked, out)
	}
	return checked, nil
}

func storedModule(m client.ModuleSource) (atlas.Module, *problem.Problem) {
	module := atlas.Module{Name: m.Name, Version: max(m.Version, 1), Source: m.Source}
	if !operations.IsName(m.Name) {
		return module, problem.Invalid.Because("a module's name has up to 64 of A-Z a-z 0-9 _ -, unlike %.80q", m.Name)
	}
	// A deploy also limits the time that this takes, but a slower machine is no reason to refuse a whole backup.
	if _, err := procedure.Compile(module.Name, module.Source); err != nil {
		return module, problem.Invalid.Because("%v", err)
	}
	return module, nil
}

func storedToken(t client.StoredToken) (atlas.Token, *problem.Problem) {
	scopes, p := checkSpec(client.TokenSpec{Name: t.Name, Scopes: t.Scopes, Prefixes: t.Prefixes, Procedures: t.Procedures, Rate: t.Rate, Connections: t.Connections})
	token := atlas.Token{Name: t.Name, Hash: t.SHA256, Scopes: scopes, Prefixes: t.Prefixes, Procedures: t.Procedures, Rate: t.Rate, Connections: t.Connections}
	if !t.Expires.IsZero() {
		token.Expires = object.Millis(t.Expires.UnixMilli())
	}
	if len(t.SHA256) != sha256.Size {
		p = problem.Invalid.Because("the token %.80q needs the SHA-256 of its secret", t.Name)
	}
	return token, p
}

func storedIssuer(i client.Issuer) (atlas.Issuer, *problem.Problem) {
	keys, err := users.ReadKeys(i.JWKS)
	if err == nil && i.JWKSURL == "" { // one whose keys are fetched may have had no usable one at the backup
		err = keys.Check()
	}
	if err != nil {
		return atlas.Issuer{}, problem.Invalid.Because("the keys of the issuer %.80q: %v", i.Name, err)
	}
	i.JWKS = nil // they may have been fetched from its URL
	return atlas.Issuer{
		Name: i.Name, ID: i.Issuer, Audiences: i.Audiences, Namespace: i.Namespace, KeysURL: i.JWKSURL, Keys: keys.Stored, Rate: i.Rate, Connections: i.Connections,
	}, checkIssuer(i.Name, &i.IssuerSpec)
}

// storedEndpoint gives an endpoint that comes without its secret a random one.
func storedEndpoint(e client.StoredEndpoint) (atlas.Endpoint, *problem.Problem) {
	change, p := checkEndpoint(e.Name, client.Endpoint{URL: e.URL, CA: e.CA, Secret: e.Secret})
	if p != nil {
		return atlas.Endpoint{}, p
	}
	if len(e.Former) > atlas.MaxFormerSecrets {
		return atlas.Endpoint{}, problem.Invalid.Because("the endpoint %s has over %d former secrets", e.Name, atlas.MaxFormerSecrets)
	}
	former, p := checkEach(e.Former, storedFormerSecret)
	return atlas.Endpoint{Name: e.Name, URL: e.URL, CA: e.CA, Secret: change.Secret, Former: former}, p
}

func storedFormerSecret(f client.FormerSecret) (atlas.FormerSecret, *problem.Problem) {
	secret, p := decodeSecret(f.Secret)
	return atlas.FormerSecret{Secret: secret, Until: object.Millis(max(f.Until.UnixMilli(), 0))}, p
}

// overruled names the records of a setup that a restored cluster has in another form. It takes the setup as it was sent, and as checkSetup made it.
func overruled(sent *client.Setup, s *atlas.Setup, a *atlas.Atlas) (names []string) {
	for _, token := range s.Tokens {
		if !slices.ContainsFunc(a.Tokens, func(own atlas.Token) bool { return bytes.Equal(own.Hash, token.Hash) }) {
			names = append(names, "token "+token.Name)
		}
	}
	for _, issuer := range s.Issuers {
		if own := a.Issuer(issuer.Name); own == nil || !sameIssuer(*own, issuer) {
			names = append(names, "issuer "+issuer.Name)
		}
	}
	for i, e := range s.Endpoints {
		hasSecret := sent.Endpoints[i].Secret != "" // or else it has just been given a random one
		if own := a.Endpoint(e.Name); own == nil || own.URL != e.URL || own.CA != e.CA || hasSecret && !sameSecrets(own, &e) {
			names = append(names, "endpoint "+e.Name)
		}
	}
	return names
}

func sameSecrets(a, b *atlas.Endpoint) bool {
	return bytes.Equal(a.Secret, b.Secret) && slices.EqualFunc(a.Former, b.Former, func(a, b atlas.FormerSecret) bool { return bytes.Equal(a.Secret, b.Secret) })
}

// sameIssuer leaves out what changes by itself: keys that are fetched, and the version.
func sameIssuer(a, b atlas.Issuer) bool {
	a.Changed = b.Changed
	if a.KeysURL != "" {
		a.Keys = b.Keys
	}
	return reflect.DeepEqual(a, b)
}
