package pki

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
)

// These are JSON, so the names of their fields are the format.
func TestGoldenJoinsAndCertificates(t *testing.T) {
	golden.Check(t, "joins-and-certificates", func(s *golden.Sheet) {
		for _, message := range []any{&joinRequest{}, &joinResponse{}, &question{}, &answer{}} {
			s.Fill(message)
		}
		s.Line("protocols: %s %s", PeerProtocol, JoinProtocol)
		s.Line("a token's hash: %x", Hash("secret"))
	})
}
