package operations

import (
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// What follows judges a request as a proxy does, for the programs that run procedures without one.

// ReadCall reads the body of a call of module.function. The user is nil for a service token.
func ReadCall(name string, body []byte, user *object.User) (*object.Operation, *client.Error) {
	limit := MaxValueBody
	if user != nil {
		limit = admit.SmallBody
	}
	if len(body) > limit {
		return nil, BodyTooLarge(limit, len(body)).AsError()
	}
	module, function, _ := strings.Cut(name, ".")
	r := decode(body)
	op := parseCall(&r, &object.Call{Module: module, Function: function})
	op.User = user
	return op, r.end().AsError()
}

// MayCall checks a user's call against the rules of its module.
func MayCall(rules *allow.Rules, op *object.Operation) *client.Error {
	return forbidCall(rules, op).AsError()
}

// ReadValue reads the body of a put, and returns what is stored.
func ReadValue(body []byte) ([]byte, *client.Error) {
	r := decode(body)
	value := r.value()
	return value, r.end().AsError()
}
