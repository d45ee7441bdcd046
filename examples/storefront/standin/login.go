package standin

import (
	"io"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

const loginID = "https://login.storefront.invalid"

// Login gives a JWT for any name, and asks for no password.
type Login struct{ key *issuer.Key }

// NewLogin makes a login with a new key.
func NewLogin() (Login, error) {
	key, err := issuer.NewKey("ES256")
	return Login{key}, err
}

// Issuer is what a cluster must know in order to accept the tokens. The namespace keeps these
// users apart from those of any other issuer.
func (l Login) Issuer() client.IssuerSpec {
	return client.IssuerSpec{Issuer: loginID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(l.key), Namespace: "guest"}
}

func (l Login) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	token, err := l.key.Token(r.FormValue("name"), 10*time.Minute, map[string]any{"iss": loginID})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = io.WriteString(w, token)
}
