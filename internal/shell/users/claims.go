package users

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// maxSubject leaves room in a key for more than the subject.
	maxSubject = 192
	// earlyBy is how far an issuer's clock may be ahead. An expiry gets no such allowance.
	earlyBy = object.Millis(60_000)
	// endOfDates is the end of the year 9999, after which JSON has no way to write a time.
	endOfDates = object.Millis(253_402_300_800_000)
)

// claims are a token's payload.
type claims struct {
	issuer, subject    string
	audiences          []string
	expires, notBefore object.Millis
	others             []object.Claim // all but "iss" and "sub", by name
}

// parseClaims refuses a name that occurs twice, which two parsers might read differently.
func parseClaims(payload []byte) (*claims, error) {
	var fields map[string]jsontext.Value
	if json.Unmarshal(payload, &fields) != nil {
		return nil, errors.New("the token's claims are not a JSON object")
	}
	c := new(claims)
	for name, value := range fields {
		if err := c.set(name, value); err != nil {
			return nil, fmt.Errorf("the token's %.40q is malformed", name)
		}
	}
	// An access token of Amazon Cognito names only the application that it was issued to.
	var application string
	if _, has := fields["aud"]; !has && json.Unmarshal(fields["client_id"], &application) == nil {
		c.audiences = []string{application}
	}
	slices.SortFunc(c.others, func(a, b object.Claim) int { return cmp.Compare(a.Name, b.Name) })
	return c, nil
}

func (c *claims) set(name string, value jsontext.Value) (err error) {
	switch name {
	case "iss":
		return json.Unmarshal(value, &c.issuer)
	case "sub":
		return json.Unmarshal(value, &c.subject)
	case "aud":
		if value.Kind() == '"' {
			c.audiences = make([]string, 1)
			err = json.Unmarshal(value, &c.audiences[0])
		} else {
			err = json.Unmarshal(value, &c.audiences)
		}
	case "exp":
		c.expires, err = parseDate(value)
	case "nbf":
		c.notBefore, err = parseDate(value)
	}
	return cmp.Or(err, c.addOther(name, value))
}

// addOther leaves out arrays, objects and null.
func (c *claims) addOther(name string, value jsontext.Value) (err error) {
	claim := object.Claim{Name: name}
	switch value.Kind() {
	case '"':
		err = json.Unmarshal(value, &claim.Value)
	case '0', 't', 'f':
		claim.Value = string(value)
	default:
		return nil
	}
	c.others = append(c.others, claim)
	return err
}

func parseDate(value jsontext.Value) (object.Millis, error) {
	const latest = 1 << 40
	seconds, err := strconv.ParseFloat(string(value), 64)
	return object.Millis(1000 * min(max(seconds, 0), latest)), err
}

func (c *claims) check(from *issuer, now object.Millis) error {
	switch {
	case len(c.audiences) == 0:
		return errors.New(`the token has no "aud" or "client_id", so it may be for another audience`)
	case !slices.ContainsFunc(c.audiences, func(a string) bool { return slices.Contains(from.Audiences, a) }):
		return errors.New("the token is for another audience")
	case c.expires == 0:
		return errors.New(`the token has no "exp"`)
	case c.expires >= endOfDates:
		return errors.New(`the token's "exp" is beyond the year 9999; it must be in seconds`)
	case c.expires <= now:
		return ErrExpired
	case c.notBefore > now+earlyBy:
		return errors.New("the token is not valid yet")
	}
	return c.checkSubject(from.Namespace)
}

func (c *claims) checkSubject(namespace string) error {
	if c.subject == "" || len(object.Subject(namespace, c.subject)) > maxSubject {
		return fmt.Errorf(`the token needs a "sub", which takes at most %d bytes in a key`, maxSubject)
	}
	return nil
}

// Assume returns the user who would show a valid token with this payload, from an issuer
// without a namespace. It proves nothing, and is for running procedures without a cluster.
func Assume(payload []byte) (*object.User, error) {
	c, err := parseClaims(payload)
	if err != nil {
		return nil, err
	}
	if c.issuer != "" {
		c.others = append(c.others, object.Claim{Name: "iss", Value: c.issuer})
	}
	return &object.User{Subject: object.Subject("", c.subject), Claims: c.others}, c.checkSubject("")
}
