package api

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/users"
)

// credential is a token that has been accepted.
type credential struct {
	token    *atlas.Token
	identity *users.Identity // nil unless the token is a user's
}

func (c credential) owner() owner {
	if c.identity != nil {
		return owner{anyUser, c.token.Name}
	}
	return owner{c.token.Name, c.token.Name}
}
