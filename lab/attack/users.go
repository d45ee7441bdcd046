package attack

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// These attacks come from a user, or from someone who pretends to be one.
func init() {
	register(
		Attack{Name: "crowd-reads", About: "SIZE accounts read their carts, each five times a second", Size: 300, Shoppers: true, Run: readCarts},
		withJWT("one-user", "one user's JWT", func(*issuer.Key) {}),
		withJWT("forged-signatures", "a JWT whose signature is wrong", func(k *issuer.Key) { k.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) }),
		withJWT("forged-keys", "a JWT whose key the issuer does not have", func(k *issuer.Key) { k.KeyID = "forged" }),
	)
}

func withJWT(name, token string, forge func(*issuer.Key)) Attack {
	return Attack{
		Name: name, About: "SIZE connections pipeline reads with " + token, Size: 1000, Prepare: trustIssuer,
		Run: func(ctx context.Context, t *Target) error {
			key := issuerKey(t)
			forge(key)
			signed, err := key.Token("mallory", time.Hour, nil)
			if err != nil {
				return err
			}
			return pipeline(ctx, t, get("/v1/objects/"+Prefix+"a@osaka", signed))
		},
	}
}

func readCarts(ctx context.Context, t *Target) error {
	crowd, err := t.Crowd(t.Size)
	if err != nil {
		return err
	}
	return Swarm(ctx, len(crowd), func(ctx context.Context, i int) error {
		crowd[i].Hit(ctx, t.Proxies[0], http.MethodGet, "/v1/objects/"+crowd[i].Cart(), nil)
		time.Sleep(time.Second / 5)
		return nil
	})
}

// issuerKey is the same in the attacker's process as in the lab's.
func issuerKey(t *Target) *issuer.Key {
	seed := sha256.Sum256([]byte(t.bundle.AdminToken))
	key := new(issuer.Key)
	key.Key = ed25519.NewKeyFromSeed(seed[:])
	key.KeyID = "real"
	key.Algorithm = "EdDSA"
	return key
}

func trustIssuer(ctx context.Context, t *Target) error {
	keys := issuer.Publish(issuerKey(t))
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(keys) }))
	context.AfterFunc(ctx, web.Close)
	if _, err := t.Admin.PutIssuer(ctx, "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKSURL: web.URL}); err != nil {
		return err
	}
	_, err := t.Admin.Deploy(ctx, "open", `allow_read("`+Prefix+`**")`)
	return err
}
