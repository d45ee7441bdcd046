package admit

import (
	"encoding/binary"
	"net/netip"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/users"
)

// Caller is whom time and space are counted for: a service token, a user, or else the address of a stranger.
type Caller struct {
	// Group is a service token's name, or anyUser. However many accounts a crowd has, it is one group,
	// and so cannot take more space from a service or an operator than one rival token could.
	Group string
	// Name is the token's or the user's.
	Name    string
	Address netip.Prefix
}

// These are the groups of all users, and of all connections that many callers share.
const anyUser, anyTrunk = "any user", "any trunk"

// Credential is a token that has been accepted.
type Credential struct {
	Token    *atlas.Token
	Identity *users.Identity // nil unless the token is a user's
}

// Number is the same for a token at every proxy.
func (c Credential) Number() object.Caller {
	return object.Caller(binary.BigEndian.Uint32(c.Token.Hash))
}

func (c Credential) Caller() Caller {
	if c.Identity != nil {
		return Caller{Group: anyUser, Name: c.Token.Name}
	}
	return Caller{Group: c.Token.Name, Name: c.Token.Name}
}
