package users

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/halden-market/fletch/internal/core/atlas"
	standin "github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

type members = map[string]any

// published is a key's public JWK, with some members replaced.
func published(k *standin.Key, changes members) members {
	var m members
	_ = json.Unmarshal(must(json.Marshal(k.Public())), &m)
	maps.Copy(m, changes)
	return m
}

// fetch has the cluster fetch a JWK set, as the atlas's leader does.
func (c *cluster) fetch(keys ...any) (result string) {
	return c.fetchDocument(members{"keys": append([]any{}, keys...)})
}

func (c *cluster) fetchDocument(document any) (result string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(document)
	}))
	defer server.Close()
	next := c.Atlas().Edit()
	next.Issuers[0].KeysURL = "" // so that no token waits for a fetch
	defer c.atlas.Store(next)
	issuer := next.Issuers[0]
	issuer.KeysURL = server.URL
	store := func(keys *atlas.IssuerKeys) error { return next.Do(atlas.Command{SetKeys: keys}) }
	return NewRefresher(store, slog.New(slog.DiscardHandler), prometheus.NewRegistry()).refresh(&issuer)
}

// tokenWith signs a token whose header has just these members.
func tokenWith(k *standin.Key, header members, encoding *base64.Encoding) string {
	payload := must(base64.RawURLEncoding.DecodeString(strings.Split(token(k, nil), ".")[1]))
	text := encoding.EncodeToString(must(json.Marshal(header))) + "." + encoding.EncodeToString(payload)
	return text + "." + encoding.EncodeToString(must(jwt.GetSigningMethod(k.Algorithm).Sign(text, k.Key)))
}

func TestASoundKeyReplacesTheOldOneHoweverItIsWritten(t *testing.T) {
	rs, ed := must(standin.NewKey("RS256")), must(standin.NewKey("EdDSA"))
	var es *standin.Key
	var x []byte
	for len(x) == 0 || x[0] != 0 {
		es = must(standin.NewKey("ES256"))
		x = must(es.Key.(*ecdsa.PrivateKey).PublicKey.Bytes())[1:33]
	}
	n, raw := rs.Key.(*rsa.PrivateKey).N.Bytes(), base64.RawURLEncoding.EncodeToString
	for name, test := range map[string]struct {
		key     *standin.Key
		changes members
	}{
		"a certificate that Go refuses":   {rs, members{"x5c": []string{"MIIB"}}},
		"a certificate that is no list":   {rs, members{"x5c": "MIIB"}},
		"thumbprints in hex":              {rs, members{"x5t": "AB:CD", "x5t#S256": "abcd", "x5u": "%"}},
		"padding":                         {rs, members{"n": base64.URLEncoding.EncodeToString(n)}},
		"the other alphabet":              {rs, members{"n": base64.StdEncoding.EncodeToString(n)}},
		"a number in lines":               {rs, members{"n": raw(n)[:64] + "\r\n" + raw(n)[64:]}},
		"a sign before the modulus":       {rs, members{"n": raw(append([]byte{0}, n...)), "e": "AAEAAQ=="}},
		"every member, null or empty":     {rs, members{"d": nil, "p": "", "crv": nil, "x": "", "k": nil, "use": "", "alg": nil}},
		"members of its own":              {rs, members{"key_ops": "verify", "issuer": 7, "value": members{}}},
		"a use in capitals":               {rs, members{"use": "SIG"}},
		"an algorithm in small letters":   {rs, members{"alg": "rs256"}},
		"Java's name for its algorithm":   {rs, members{"alg": "SHA256withRSA"}},
		"a key vault's kind":              {rs, members{"kty": "RSA-HSM"}},
		"no ID":                           {rs, members{"kid": nil}},
		"a coordinate without its zero":   {es, members{"x": raw(x[1:])}},
		"a sign before a coordinate":      {es, members{"x": raw(append([]byte{0}, x...))}},
		"the newer name of its algorithm": {ed, members{"alg": "Ed25519"}},
	} {
		withdrawn := must(standin.NewKey("EdDSA"))
		c := newCluster(t, 1<<20, withdrawn)
		old := token(withdrawn, nil)
		c.expect(name+": before", old, "")
		if result := c.fetch(published(test.key, test.changes)); result != "changed" {
			t.Errorf("%s: the fetch counts as %q", name, result)
		}
		c.expect(name, token(test.key, nil), "")
		c.expect(name+": the withdrawn key", old, "no key")
	}
}

func TestAWithdrawnKeyEndsThoughItsSuccessorCannotBeUsed(t *testing.T) {
	es := must(standin.NewKey("ES256"))
	weak := jose.JSONWebKey{Key: must(rsa.GenerateKey(rand.Reader, 1024)).Public(), KeyID: "weak"}
	for reason, successor := range map[string]any{
		`key 1 ("weak"): it has 1024 bits`: weak,
		"private half":                     es,
		`"EC secp256k1"`:                   published(es, members{"crv": "secp256k1"}),
		`"oct"`:                            members{"kty": "oct", "k": "c2VjcmV0"},
		`"alg" is "RS256"`:                 published(es, members{"alg": "RS256"}),
		`"alg" is "HS256"`:                 published(es, members{"alg": "HS256"}),
		`"use" is "tls"`:                   published(es, members{"use": "tls"}),
		"not on declared curve":            published(es, members{"x": "AQ"}),
		"missing n/e":                      members{"kty": "RSA"},
		"malformed":                        "a key",
		"no public key for signatures":     published(es, members{"use": "enc"}),
	} {
		withdrawn := must(standin.NewKey("EdDSA"))
		c := newCluster(t, 1<<20, withdrawn)
		identity := c.expect(reason+": before", token(withdrawn, nil), "")
		if result := c.fetch(successor); result != "failed" || c.Vouches(identity) {
			t.Errorf("%s: the fetch counts as %q, and the withdrawn key holds: %v", reason, result, c.Vouches(identity))
		}
		if err := must(ReadKeys(must(json.Marshal(members{"keys": []any{successor}})))).Check(); !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
		c.fetch(successor, es.Public())
		c.expect(reason+": once a sound key follows", token(es, nil), "")
	}
}

func TestAnyDocumentOfKeysEndsThoseThatItLacks(t *testing.T) {
	k := must(standin.NewKey("EdDSA"))
	for name, c := range map[string]struct {
		document any
		ends     bool
	}{
		"an empty list":            {members{"keys": []any{}}, true},
		"a null for an empty list": {members{"keys": nil}, true},
		"another key by itself":    {must(standin.NewKey("ES256")).Public(), true},
		"the same key by itself":   {k.Public(), false},
		"a gateway's error":        {members{"error": "try again"}, false},
		"a page":                   {"<html>", false},
	} {
		cluster := newCluster(t, 1<<20, k)
		identity := cluster.expect(name+": before", token(k, nil), "")
		if result := cluster.fetchDocument(c.document); cluster.Vouches(identity) == c.ends || (result == "failed") == strings.HasSuffix(name, "key by itself") {
			t.Errorf("%s: the fetch counts as %q, and the known key holds: %v", name, result, cluster.Vouches(identity))
		}
		if !c.ends {
			cluster.expect(name+": after", token(k, nil), "")
		}
	}
}

func TestEveryKeyThatATokenMayMeanIsTried(t *testing.T) {
	first, second, stranger := must(standin.NewKey("ES256")), must(standin.NewKey("ES256")), must(standin.NewKey("ES256"))
	c := newCluster(t, 1<<20, first)
	c.fetch(published(first, members{"kid": 7}), published(second, members{"kid": "7"}))
	for _, id := range []any{"7", 7, nil} {
		header := members{"alg": "ES256", "kid": id}
		c.expect("the first", tokenWith(first, header, base64.RawURLEncoding), "")
		c.expect("the second", tokenWith(second, header, base64.RawURLEncoding), "")
		c.expect("a stranger's", tokenWith(stranger, header, base64.RawURLEncoding), "signature is wrong")
	}
}

func TestATokenIsJudgedByItsSignatureAndNotByHowItIsWritten(t *testing.T) {
	k, stranger := must(standin.NewKey("EdDSA")), must(standin.NewKey("EdDSA"))
	c := newCluster(t, 1<<20, k)
	raw := base64.RawURLEncoding
	c.expect("the newer name", tokenWith(k, members{"alg": "Ed25519"}, raw), "")
	c.expect("a flawed certificate", tokenWith(k, members{"alg": "EdDSA", "x5c": []string{"MIIB"}}, raw), "")
	c.expect("padding", tokenWith(k, members{"alg": "EdDSA", "typ": "at"}, base64.URLEncoding), "")
	c.expect("a key of its own", tokenWith(stranger, members{"alg": "EdDSA", "jwk": stranger.Public()}, raw), "signature is wrong")
	c.expect("an extension", tokenWith(k, members{"alg": "EdDSA", "crit": []string{"b64"}, "b64": false}, raw), `"crit"`)

	c.expect("Cognito's", token(k, members{"aud": nil, "client_id": standin.Audience}), "")
	c.expect("another application's", token(k, members{"aud": nil, "client_id": "other"}), "another audience")
	c.expect("one for another service", token(k, members{"aud": "other", "client_id": standin.Audience}), "another audience")
}

func TestAnRSAKeyWithoutAnAlgorithmAcceptsBothPaddings(t *testing.T) {
	k := must(standin.NewKey("RS256"))
	c := newCluster(t, 1<<20, k)
	c.fetch(published(k, members{"alg": nil}))
	for _, algorithm := range rsaAlgorithms {
		c.expect(algorithm, token(posing(k, algorithm, k.Key.(crypto.Signer)), nil), "")
	}
}

// An issuer's documents may be static files, which a web server sends as they were saved.
func TestAnIssuersDocumentsAreReadHoweverTheyWereSaved(t *testing.T) {
	var configurationFile, keysFile atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file := &keysFile
		if r.URL.Path == configurationPath {
			file = &configurationFile
		}
		http.ServeFile(w, r, file.Load().(string))
	}))
	defer server.Close()
	set := standin.Publish(must(standin.NewKey("EdDSA")))
	want := must(ReadKeys(set)).Stored
	saved.Each(t, "configuration", fmt.Sprintf(`{"issuer":%q,"jwks_uri":"%[1]s/keys"}`, server.URL), func(t *testing.T, path string) {
		configurationFile.Store(path)
		saved.Each(t, "keys", string(set), func(t *testing.T, path string) {
			keysFile.Store(path)
			if got, err := FetchKeys(t.Context(), configurationURL(server.URL), nil); err != nil || string(got.Stored) != string(want) {
				t.Errorf("the keys are %s (%v)", got.Stored, err)
			}
		})
	})
}
