package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// IssuerSpec is the body of PUT /v1/issuers/{name}.
type IssuerSpec struct {
	Issuer    string   `json:"issuer"`    // its tokens' "iss"
	Audiences []string `json:"audiences"` // of which a token's "aud" must have one
	// JWKSURL is where its keys or its OpenID configuration are published, and JWKS a fixed set instead. Without either,
	// they are found by OpenID Connect's discovery.
	JWKSURL string          `json:"jwks_url,omitempty"`
	JWKS    json.RawMessage `json:"jwks,omitempty"`
	// Namespace, and "::", come before its users' {sub}. No two issuers have the same, so only one can have none.
	Namespace string `json:"namespace,omitempty"`
	// Rate and Connections limit each of its users at each proxy. The defaults are 20 requests a second, and 16.
	Rate        int `json:"rate,omitempty"`
	Connections int `json:"connections,omitempty"`
}

// Issuer is a registered issuer of JWTs.
type Issuer struct {
	Name string `json:"name"`
	IssuerSpec
	KeyIDs []string `json:"key_ids"`
	// LeftOut, in the answer to a registration, says why others of its keys cannot be used.
	LeftOut []string `json:"left_out,omitempty" since:"2"`
}

// CORS is the body of PUT /v1/cors.
type CORS struct {
	Origins []string `json:"origins"`
}

// Caller is who a token says that its bearer is: a user, or the holder of a service token.
type Caller struct {
	// Sub is what {sub} stands for in a rule, and so in a user's keys.
	Sub     string            `json:"sub,omitempty"`
	Claims  map[string]string `json:"claims,omitempty"`
	Token   string            `json:"token,omitempty"` // a service token's name
	Expires time.Time         `json:"expires,omitzero"`
}

// Caller says whom the cluster takes this client for.
func (c *Client) Caller(ctx context.Context) (Caller, error) {
	var caller Caller
	err := c.get(ctx, "/v1/caller", &caller)
	return caller, err
}

// PutIssuer registers an issuer, or replaces the one of that name. When it returns, every
// proxy that is up accepts its tokens.
func (c *Client) PutIssuer(ctx context.Context, name string, spec IssuerSpec) (Issuer, error) {
	var issuer Issuer
	err := c.configure(ctx, "/v1/issuers/"+url.PathEscape(name), spec, &issuer)
	return issuer, err
}

// Issuers lists the issuers.
func (c *Client) Issuers(ctx context.Context) ([]Issuer, error) {
	var answer struct{ Issuers []Issuer }
	err := c.get(ctx, "/v1/issuers", &answer)
	return answer.Issuers, err
}

// RemoveIssuer returns once no proxy that is up accepts the issuer's tokens any more.
func (c *Client) RemoveIssuer(ctx context.Context, name string) error {
	return c.do(ctx, &request{method: http.MethodDelete, path: "/v1/issuers/" + url.PathEscape(name), serial: true}, &Change{})
}

// SetOrigins replaces the origins, like "https://shop.example", whose pages may call the API from a browser.
func (c *Client) SetOrigins(ctx context.Context, origins ...string) error {
	return c.configure(ctx, "/v1/cors", CORS{Origins: append([]string{}, origins...)}, &CORS{})
}

// Origins lists those.
func (c *Client) Origins(ctx context.Context) ([]string, error) {
	var cors CORS
	err := c.get(ctx, "/v1/cors", &cors)
	return cors.Origins, err
}

func (c *Client) configure(ctx context.Context, path string, spec, out any) error {
	body, err := encode(spec)
	if err != nil {
		return failure(Refused, err)
	}
	return c.do(ctx, &request{method: http.MethodPut, path: path, body: body, serial: true}, out)
}

// Segment writes a claim as it appears in a key. For example, "auth0|7" becomes "auth0:7C7".
func Segment(claim string) string {
	var segment strings.Builder
	for _, c := range []byte(claim) {
		if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '.' || c == '-' {
			segment.WriteByte(c)
		} else {
			fmt.Fprintf(&segment, ":%02X", c)
		}
	}
	return segment.String()
}
