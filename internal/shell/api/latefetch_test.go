package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestARegistrationThatWasOvertakenBringsNoKeyBack(t *testing.T) {
	old, err := issuer.NewKey("ES256")
	must(t, err)
	newer, err := issuer.NewKey("ES256")
	must(t, err)
	for name, c := range map[string]struct {
		late    []byte
		refused bool
	}{
		"with a withdrawn key": {issuer.Publish(old), true},
		"with the same keys":   {issuer.Publish(newer), false},
	} {
		h := start(t, Config{})
		admin := h.client(adminSecret)
		spec := client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}}
		var fetches atomic.Int32
		var confirmed atomic.Value
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if fetches.Add(1) > 1 {
				_, _ = w.Write(issuer.Publish(newer))
				return
			}
			if _, err := admin.PutIssuer(t.Context(), "login", spec); err != nil {
				t.Error(err)
			}
			confirmed.Store(h.Atlas().Issuer("login").Keys)
			_, _ = w.Write(c.late)
		}))
		t.Cleanup(site.Close)
		spec.JWKSURL = site.URL
		if _, err := admin.PutIssuer(t.Context(), "login", spec); (err != nil) != c.refused {
			t.Errorf("%s, the late registration ends with %v", name, err)
		}
		if keys, _ := confirmed.Load().([]byte); !bytes.Equal(h.Atlas().Issuer("login").Keys, keys) {
			t.Errorf("%s, the late registration has replaced newer keys", name)
		}
		_, err = admin.PutIssuer(t.Context(), "login", spec)
		must(t, err)
	}
}

func TestARegistrationThatWasOvertakenByARemovalBringsNoKeyBack(t *testing.T) {
	old, err := issuer.NewKey("ES256")
	must(t, err)
	newer, err := issuer.NewKey("ES256")
	must(t, err)
	h := start(t, Config{})
	admin := h.client(adminSecret)
	spec := client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}}
	var fetches atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1) > 1 {
			_, _ = w.Write(issuer.Publish(newer))
			return
		}
		if _, err := admin.PutIssuer(t.Context(), "login", spec); err != nil {
			t.Error(err)
		}
		if err := admin.RemoveIssuer(t.Context(), "login"); err != nil {
			t.Error(err)
		}
		_, _ = w.Write(issuer.Publish(old))
	}))
	t.Cleanup(site.Close)
	spec.JWKSURL = site.URL
	if _, err := admin.PutIssuer(t.Context(), "login", spec); err == nil || h.Atlas().Issuer("login") != nil {
		t.Errorf("the late registration has brought a withdrawn key back, and ends with %v", err)
	}
	_, err = admin.PutIssuer(t.Context(), "login", spec)
	must(t, err)
}

func TestALateRegistrationInPlaceOfAnotherIssuerBringsNoKeyBack(t *testing.T) {
	old, err := issuer.NewKey("ES256")
	must(t, err)
	newer, err := issuer.NewKey("ES256")
	must(t, err)
	h := start(t, Config{})
	admin := h.client(adminSecret)
	spec := client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}}
	former := client.IssuerSpec{Issuer: "https://former.example", Audiences: spec.Audiences, Namespace: "former", JWKS: issuer.Publish(newer)}
	_, err = admin.PutIssuer(t.Context(), "login", former)
	must(t, err)
	var fetches atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1) > 1 {
			_, _ = w.Write(issuer.Publish(newer))
			return
		}
		if _, err := admin.PutIssuer(t.Context(), "trial", spec); err != nil {
			t.Error(err)
		}
		if err := admin.RemoveIssuer(t.Context(), "trial"); err != nil {
			t.Error(err)
		}
		_, _ = w.Write(issuer.Publish(old))
	}))
	t.Cleanup(site.Close)
	spec.JWKSURL = site.URL
	if _, err := admin.PutIssuer(t.Context(), "login", spec); err == nil || h.Atlas().Issuer("login").ID != former.Issuer {
		t.Errorf("the late registration has brought a withdrawn key back, and ends with %v", err)
	}
	_, err = admin.PutIssuer(t.Context(), "login", spec)
	must(t, err)
}
