package admin

import (
	"crypto/rand"
	"encoding/base64"
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/webhook"
)

// Secrets are written as Standard Webhooks describes.
const (
	secretPrefix   = "whsec_"
	shortestSecret = 24
	longestSecret  = 64
)

func (s *Handlers) ListEndpoints(x *Request) *problem.Problem {
	endpoints := []client.Endpoint{}
	for _, e := range s.backend.Atlas().Endpoints {
		endpoints = append(endpoints, client.Endpoint{Name: e.Name, URL: e.URL, CA: e.CA})
	}
	return x.AnswerWith(map[string]any{"endpoints": endpoints})
}

func (s *Handlers) PutEndpoint(x *Request) *problem.Problem {
	var spec client.Endpoint
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	change, p := checkEndpoint(x.Name(), spec)
	if p != nil {
		return p
	}
	result, p := s.command(x, atlas.Command{PutEndpoint: change}, "put endpoint", change.Name)
	if p != nil {
		return p
	}
	// Other commands may have come since, so the atlas is asked only for what the request did not say.
	secret := change.Secret
	if change.KeepSecret {
		e := result.Atlas.Endpoint(change.Name)
		if e == nil {
			return problem.TooOld.Because("the endpoint was registered and has been removed since, so it has no secret to tell")
		}
		secret = e.Secret
	}
	return x.AnswerWith(client.Endpoint{Name: change.Name, URL: change.URL, CA: change.CA, Secret: encodeSecret(secret)})
}

func checkEndpoint(name string, spec client.Endpoint) (*atlas.EndpointChange, *problem.Problem) {
	change := &atlas.EndpointChange{Name: name, URL: spec.URL, CA: spec.CA, KeepSecret: spec.Secret == ""}
	if !operations.IsName(name) || spec.Name != "" {
		return nil, problem.Invalid.Because("an endpoint's name is in the path, and has up to 64 of A-Z a-z 0-9 _ -")
	}
	if err := webhook.Check(spec.URL, spec.CA); err != nil {
		return nil, problem.Invalid.Because("%v", err)
	}
	if change.KeepSecret {
		change.Secret = make([]byte, 32)
		_, _ = rand.Read(change.Secret) // it never fails
		return change, nil
	}
	var p *problem.Problem
	change.Secret, p = decodeSecret(spec.Secret)
	return change, p
}

func encodeSecret(secret []byte) string {
	return secretPrefix + base64.StdEncoding.EncodeToString(secret)
}

func decodeSecret(text string) ([]byte, *problem.Problem) {
	encoded, prefixed := strings.CutPrefix(text, secretPrefix)
	secret, err := base64.StdEncoding.DecodeString(encoded)
	if !prefixed || err != nil || len(secret) < shortestSecret || len(secret) > longestSecret {
		return nil, problem.Invalid.Because("a secret is %s and %d to %d bytes in base64", secretPrefix, shortestSecret, longestSecret)
	}
	return secret, nil
}

func (s *Handlers) RemoveEndpoint(x *Request) *problem.Problem {
	name := x.Name()
	return s.change(x, atlas.Command{RemoveEndpoint: name}, "remove endpoint", name, "there is now no endpoint named %s")
}
