package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestARestoredClusterCanBeBackedUp(t *testing.T) {
	t.Parallel()
	old, dir, ctx := sixProxies(t), t.TempDir(), within(t)
	for n := range 64 {
		_, err := old.at(old.Processes()[0].Name).PutEndpoint(ctx, client.Endpoint{Name: fmt.Sprint("partner-", n), URL: "https://partner.invalid"})
		check(t, err)
	}
	old.admin().types("backup "+filepath.Join(dir, "first"), 0, "")
	old.Stop()

	c := sixProxies(t)
	c.admin().types("endpoint set smoke-test https://own.invalid", 0, "")
	if endsWell(c.admin(), "restore "+filepath.Join(dir, "first")) { // to refuse it would be right too
		c.admin().types("backup "+filepath.Join(dir, "second"), 0, "")
	}
}

// Every cluster of `fletch dev` has such an issuer.
func TestARestoreDropsNoIssuerWhoseNameIsFree(t *testing.T) {
	t.Parallel()
	dir, ctx := filepath.Join(t.TempDir(), "backup"), within(t)
	register := func(c *cluster, name, id string) *issuer.Key {
		key, err := issuer.NewKey("ES256")
		check(t, err)
		_, err = c.at(c.Processes()[0].Name).PutIssuer(ctx, name, client.IssuerSpec{Issuer: id, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)})
		check(t, err)
		return key
	}
	old := sixProxies(t)
	register(old, "login", issuer.ID)
	old.admin().types("backup "+dir, 0, "")
	old.Stop()

	c := sixProxies(t)
	register(c, "staff", "https://staff.example/")
	if endsWell(c.admin(), "restore "+dir) { // to refuse it would be right too
		c.admin().types("issuer list", 0, issuer.ID)
	}
}

// The line has 6 MB, and a line may have 8 MiB. To refuse it before the cluster is closed would be right too.
func TestAnImportWithManyFollowUpsOnOneLineEnds(t *testing.T) {
	t.Parallel()
	tomorrow := object.Millis(time.Now().Add(24 * time.Hour).UnixMilli())
	calls := make([]string, 60_000)
	for n := range calls {
		calls[n] = fmt.Sprintf(`{"id":"%v","procedure":"carts.remind","write":["cart/%d"],"allowance":1}`, object.NewOpID(tomorrow+object.Millis(n), 0, 0), n)
	}
	reminders := filepath.Join(t.TempDir(), "reminders.jsonl")
	check(t, os.WriteFile(reminders, []byte(`{"key":"reminders","follow_ups":[`+strings.Join(calls, ",")+"]}\n"), 0o600))
	c := sixProxies(t)
	endsWell(c.admin(), "restore "+reminders)
	c.admin().types("put greeting 1", 0, "")
}

func TestASecondRestoreOfTheSameSourceSaysThatItDidNothing(t *testing.T) {
	t.Parallel()
	items := filepath.Join(t.TempDir(), "items.jsonl")
	check(t, os.WriteFile(items, []byte(`{"key":"seat","value":"sold"}`), 0o600))
	c := sixProxies(t)
	admin := c.admin()
	admin.types("restore "+items, 0, "are restored")
	admin.types("delete seat", 0, "")
	source, err := backup.Verify(within(t), items, nil)
	check(t, err)
	if _, err := source.Restore(within(t), c.at(c.Processes()[0].Name), backup.RestoreOptions{}); err == nil {
		t.Error("it ends well, and the seat is still gone")
	}
	admin.types("restore "+items, 1, "finished that restore earlier")
}
