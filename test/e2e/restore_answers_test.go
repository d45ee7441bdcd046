package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop/demo"
	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestARestoreDeletesOnlyTheExamplesThemselves(t *testing.T) {
	t.Parallel()
	c, ctx := startSmall(t, 3, 1), within(t)
	admin, osaka := c.admin(), c.at("osaka-1")
	_, err := osaka.Deploy(ctx, storefront.Module, storefront.Source)
	check(t, err)
	const own = "show/aurora/section/balcony"
	restore := "restore " + writeFile(t, "items.jsonl", `{"key":"seat","value":"sold"}`)
	_, err = osaka.Put(ctx, own, "her own show")
	check(t, err)
	admin.types(restore, 1, "empty")
	expect(t, osaka, own, `"her own show"`)

	c = startSmall(t, 3, 1)
	url := c.Process("osaka-1").URL
	_, err = storefront.Open(ctx, storefront.Config{Origin: "http://127.0.0.1:1", AdminToken: c.Token, Regions: []storefront.Region{{Name: "osaka", URLs: []string{url}}}})
	check(t, err)
	_, err = demo.Open(ctx, c.Token, []demo.Office{{Region: "osaka", URL: url}})
	check(t, err)
	c.admin().types(restore, 0, "are restored")
}

func TestAnUnfinishedRestoreIsAnOutage(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	url := c.Process("osaka-1").URL
	if got := send(t, c.Token, "PUT", url+"/v1/restores/x", `{"highest_version":0,"used_ids":{"through":0},"setup":{}}`); got.status != http.StatusOK {
		t.Fatal(got.body)
	}
	c.terminal("osaka-1", c.Token).types("status", 1, "OUTAGE (restoring)")
	if metrics := send(t, c.Token, "GET", url+"/metrics", "").body; !strings.Contains(metrics, `fletch_stopped_groups{cause="restoring",cure="If `) {
		t.Error("the metrics do not tell of it")
	}
	if got := send(t, c.Token, "GET", url+"/readyz", ""); got.status != http.StatusOK {
		t.Errorf("a balancer would keep the restore from this proxy: %s", got.body)
	}
}

func TestARestoreNamesEachRecordThatItCouldNotTake(t *testing.T) {
	t.Parallel()
	dir, ctx := filepath.Join(t.TempDir(), "backup"), within(t)
	shared, err := issuer.NewKey("ES256")
	check(t, err)
	setUp := func(ca string) *cluster {
		c := startSmall(t, 3, 1)
		own, err := issuer.NewKey("ES256")
		check(t, err)
		for name, key := range map[string]*issuer.Key{"rekeyed": own, "same": shared} {
			spec := client.IssuerSpec{Issuer: "https://" + name + ".example/", Namespace: name, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)}
			_, err = c.at("osaka-1").PutIssuer(ctx, name, spec)
			check(t, err)
		}
		for name, ca := range map[string]string{"bank": ca, "same": ""} {
			_, err = c.at("osaka-1").PutEndpoint(ctx, client.Endpoint{Name: name, URL: "https://partner.invalid", CA: ca})
			check(t, err)
		}
		return c
	}
	old := setUp(someAuthority())
	old.admin().types("backup "+dir, 0, "")
	old.Stop()
	setUp("").admin().types("restore "+dir, 0, "issuer rekeyed, endpoint bank.")
}

func TestAnImportWithADateThatCannotBeListedIsRefused(t *testing.T) {
	t.Parallel()
	admin := startSmall(t, 3, 1).admin()
	for _, dated := range []string{
		`"id":"ffffffff-ffff-7000-8000-000000000000"`,
		`"id":"019b8c1e-7a40-7c3e-9d52-6f1b0c8e4a77","tries":1,"retry_at_ms":253402300800000`,
	} {
		line := `{"key":"order","follow_ups":[{` + dated + `,"endpoint":"bank","value":1}]}`
		admin.types("restore "+writeFile(t, "orders.jsonl", line), 1, "beyond the year 9999")
		admin.types("follow-ups list", 0, "")
	}
	line := `{"key":"order","follow_ups":[{"id":"019b8c1e-7a40-7c3e-9d52-6f1b0c8e4a77","retry_at_ms":-1000000000000000,"endpoint":"bank","value":1}]}`
	admin.types("restore "+writeFile(t, "orders.jsonl", line), 1, "before the year 1970")
}
