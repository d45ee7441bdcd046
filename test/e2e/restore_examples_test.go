package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/storefront"
)

// Bug 1037.
func TestARefusedRestoreLeavesTheExamplesUntouched(t *testing.T) {
	t.Parallel()
	c := startWithExamples(t)
	admin, restore := c.admin(), "restore "+writeFile(t, "items.jsonl", `{"key":"seat","value":"sold"}`)
	admin.types("feed create orders --prefix order/", 0, "")
	before := admin.types("list", 0, "show/")
	admin.types(restore, 1, "has a change feed")
	if after := admin.types("list", 0, ""); after != before {
		t.Errorf("of %q, it has left %q", before, after)
	}
}

// Bug 1262. The last step takes effect, and its answer is cut short.
func TestARestoreThatMayHaveEndedPutsNoExamplesBack(t *testing.T) {
	t.Parallel()
	c := startWithExamples(t)
	target, err := url.Parse(c.Process("osaka-1").URL)
	check(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusOK && strings.HasSuffix(r.Request.URL.Path, "/finish") {
			_ = r.Body.Close()
			r.Body = http.NoBody
			r.Header.Del("Content-Length")
		}
		return nil
	}
	relay := httptest.NewServer(forward)
	defer relay.Close()
	admin := c.admin()
	admin.types("restore --url "+relay.URL+" "+writeFile(t, "items.jsonl", `{"key":"seat","value":"sold"}`), 3, "unknown")
	if keys := admin.types("list", 0, "seat"); strings.Contains(keys, "show/") {
		t.Errorf("the restored cluster has %q", keys)
	}
}

func startWithExamples(t *testing.T) *cluster {
	t.Helper()
	c := startSmall(t, 3, 1)
	regions := []storefront.Region{{Name: "osaka", URLs: []string{c.Process("osaka-1").URL}}}
	_, err := storefront.Open(within(t), storefront.Config{Origin: "http://127.0.0.1:1", AdminToken: c.Token, Regions: regions})
	check(t, err)
	return c
}
