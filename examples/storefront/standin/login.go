package standin

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"regexp"
	"time"
	"unicode"

	"golang.org/x/text/runes"
	"golang.org/x/text/secure/precis"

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
	sub, err := subjectOf(r.FormValue("name"))
	if err != nil {
		http.Error(w, "That name is empty, or has a character that cannot be seen. Please choose another.", http.StatusBadRequest)
		return
	}
	token, err := l.key.Token(sub, 10*time.Minute, map[string]any{"iss": loginID})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = io.WriteString(w, token)
}

var plainName = regexp.MustCompile(`^[a-z0-9_.-]{1,40}$`)

// emojiJoiner makes one picture of several, as of a family.
var emojiJoiner = regexp.MustCompile(`([\p{So}\p{Sk}])\x{200d}`)

// subjectOf gives one "sub" to all the names that differ only in case, spacing or the way in which a letter is encoded.
//
// A "sub" must fit into a key, where a Cyrillic letter takes six bytes. So any name but a plain one gets a
// digest, as a real login gives each account a short ID. No plain name has its capital letter.
func subjectOf(name string) (string, error) {
	name = runes.Remove(runes.In(unicode.Variation_Selector)).String(name) // a keyboard puts one after many an emoji
	name = emojiJoiner.ReplaceAllString(name, "$1")
	folded, err := precis.Nickname.CompareKey(name)
	if err != nil || plainName.MatchString(folded) {
		return folded, err
	}
	if folded == "" {
		return "", errors.New("the name is empty")
	}
	digest := sha256.Sum256([]byte(folded))
	return "U" + hex.EncodeToString(digest[:16]), nil
}
