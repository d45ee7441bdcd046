package pki

import (
	"errors"
	"fmt"
	"strings"
)

// ErrLayout says that the other end of a connection has another format.Layout.
var ErrLayout = errors.New("it is no proxy, or its build has other formats: there is no upgrade between the two, so back up and restore into a new cluster")

// ExplainHandshake says what it means that the other end knows neither of this build's protocols.
func ExplainHandshake(err error) error {
	if err != nil && strings.HasSuffix(err.Error(), "tls: no application protocol") { // crypto/tls hides the alert's type
		return fmt.Errorf("%w (%w)", ErrLayout, err)
	}
	return err
}
