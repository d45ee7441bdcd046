package admit

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/users"
)

// Credential is a token that has been accepted.
type Credential struct {
	Token    *atlas.Token
	Identity *users.Identity // nil unless the token is a user's
}

func (c Credential) Owner() Owner {
	if c.Identity != nil {
		return Owner{anyUser, c.Token.Name}
	}
	return Owner{c.Token.Name, c.Token.Name}
}
