package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/halden-market/fletch/client"
)

// silentRegion answers at once, except for the hosts whose names begin with "silent".
type silentRegion struct{}

func (silentRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Host, "silent") {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(`{"key":"k","version":7}`))}, nil
}

func TestALargeWriteGetsPastASilentRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://up"}
		c, err := client.New(client.Config{URLs: urls, Token: "t", Transport: silentRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 200_000)); err != nil {
			t.Error(err)
		}
	})
}

// stuckRegion is a silentRegion that still answers /healthz.
type stuckRegion struct{}

func (stuckRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/healthz" {
		r = r.Clone(r.Context())
		r.URL.Host = "up"
	}
	return silentRegion{}.RoundTrip(r)
}

func TestALargeWriteGetsPastARegionThatOnlySeemsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://up"}
		c, err := client.New(client.Config{URLs: urls, Token: "t", Transport: stuckRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 200_000)); err != nil {
			t.Error(err)
		}
	})
}

func TestAWriteGetsPastSixSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://silent6", "http://up"}
		c, err := client.New(client.Config{URLs: urls, Token: "t", Transport: silentRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", 1); err != nil {
			t.Error(err)
		}
	})
}
