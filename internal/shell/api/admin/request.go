package admin

import (
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// Request is what a handler is given. Its token has the scope that the handler needs.
type Request struct {
	*operations.Request
	Message
	Act  Act
	spec []byte // the body of a command
}

// Message is a request and its answer, as the protocol that carries them shows them to a handler.
type Message interface {
	// Name is what the request is about, such as a proxy or a module.
	Name() string
	// Query is the value of a parameter, or "".
	Query(name string) string
	HasQuery(name string) bool
	// Line tells the request from others with the same ID and body.
	Line() (method, target []byte)
	// AnswerWith encodes a value as JSON.
	AnswerWith(value any) *problem.Problem
	AnswerBytes(body []byte)
}

// Act is a handler's own account of an admin's request, for the log. It never holds a secret.
type Act struct{ Verb, Subject string }
