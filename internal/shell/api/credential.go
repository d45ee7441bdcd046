package api

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/users"
)

// dismissEvery is how often the atlas is looked at for tokens that have been revoked.
const dismissEvery = time.Second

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

// revoked reports whether the atlas has ceased to vouch for a token. One that has merely expired is
// not revoked, since its client will show a new one on the same connection.
func (s *Server) revoked(c credential) bool {
	if c.identity != nil {
		return !s.users.Vouches(c.identity)
	}
	return s.tokenIndex().byHash[string(c.token.Hash)] == nil
}

// dismissRevoked ends the connections of revoked tokens, until done is closed. They could
// otherwise be kept open for ever, with requests that need no token.
func (s *Server) dismissRevoked(done <-chan struct{}) {
	ticker := time.NewTicker(dismissEvery)
	defer ticker.Stop()
	var seen *atlas.Atlas
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		if current := s.backend.Atlas(); current != seen {
			seen = current
			s.conns.dismiss(s.revoked)
		}
	}
}
