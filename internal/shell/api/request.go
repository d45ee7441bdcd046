package api

import (
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// adminRequest is what a handler is given. Its token has the scope that the handler needs.
type adminRequest struct {
	*operationRequest
	message
	act  act
	spec []byte // the body of a command
}

// message is a request and its answer, as the protocol that carries them shows them to a handler.
type message interface {
	// name is what the request is about, such as a proxy or a module.
	name() string
	// query is the value of a parameter, or "".
	query(name string) string
	hasQuery(name string) bool
	// line tells the request from others with the same ID and body.
	line() (method, target []byte)
	// answerWith encodes a value as JSON.
	answerWith(value any) *problem.Problem
	answerBytes(body []byte)
}

// act is a handler's own account of an admin's request, for the log. It never holds a secret.
type act struct{ verb, subject string }
