package client

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
)

// PassPrefix begins a pass: see Pass.
const PassPrefix = "fletch-pass/"

// Pass is what an operator offers among the protocols of a TLS hello, so that a full proxy takes the handshake before a crowd's.
// It is made from the SHA-256 of the token, gives no other right, and betrays neither.
func Pass(tokenHash []byte) string {
	sum := sha256.Sum256(append([]byte(PassPrefix), tokenHash...))
	return PassPrefix + hex.EncodeToString(sum[:8])
}

func withPass(config *tls.Config, token string) *tls.Config {
	if config = config.Clone(); config == nil {
		config = new(tls.Config)
	}
	hash := sha256.Sum256([]byte(token))
	config.NextProtos = []string{"http/1.1", Pass(hash[:])}
	return config
}
