package atlas

// A proxy that was frozen with its clocks takes its old atlas for current, and lets a revoked token in. But it cannot
// answer by itself: a shelf's quorum must first commit the operation, or confirm the read. So a revocation is confirmed only
// once every shelf has logged it, and a shelf runs nothing that was let in by an earlier atlas than its last revocation.
// A holder that was frozen is either deposed, or keeps its shelf from logging the revocation.
//
// A shelf that is created later logs it before it serves. Requests that need no shelf wait for a proof: see package node.

// Revokes reports whether a command, if it were carried out on this atlas, could make a token invalid. A token
// or an issuer that is gone already counts too, since the command that removed it may not have been confirmed.
func (a *Atlas) Revokes(c *Command) bool {
	return c.RevokeToken != "" || c.RemoveIssuer != "" || c.SetKeys != nil || c.PutIssuer != nil && a.Issuer(c.PutIssuer.Name) != nil
}
