package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"github.com/halden-market/fletch/internal/core/format"
)

// draftProtocol, followed by a format.Draft, is PeerProtocol between two builds of that draft. The
// hello cannot grow, so this is how they know each other.
const draftProtocol = PeerProtocol + "+"

// peerPortProtocols lists what a proxy offers and accepts, the best first.
func peerPortProtocols() []string {
	var protocols []string
	for _, name := range format.Names() {
		protocols = append(protocols, draftProtocol+name)
	}
	return append(protocols, PeerProtocol, JoinProtocol)
}

// SharedDraft is the format.Draft that both ends of a connection have, or is empty.
func SharedDraft(s tls.ConnectionState) string {
	if draft, shared := strings.CutPrefix(s.NegotiatedProtocol, draftProtocol); shared {
		return draft
	}
	return ""
}

// ErrLayout says that the other end of a connection has another format.Layout.
var ErrLayout = errors.New("it is no proxy, or its build has other formats: there is no upgrade between the two, so back up and restore into a new cluster")

// ExplainHandshake says what it means that the other end knows neither of this build's protocols.
func ExplainHandshake(err error) error {
	if err != nil && strings.HasSuffix(err.Error(), "tls: no application protocol") { // crypto/tls hides the alert's type
		return fmt.Errorf("%w (%w)", ErrLayout, err)
	}
	return err
}
