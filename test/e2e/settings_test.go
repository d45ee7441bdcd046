package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

func TestAProxyRefusesToPromiseAnErasureThatReceiptsWouldOutlast(t *testing.T) {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Receipts = 2 * time.Hour
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Settings: settings, Args: []string{"--erase-within", "2h25m", "--log-level", "error"}})
	c.admin().types("feed create all", 0, "")
	eventually(t, func() error {
		if !strings.Contains(c.logs(), "msg=command") {
			return errors.New("the log's level hides an admin's command")
		}
		return nil
	})

	p := c.Processes()[2]
	p.Kill()
	flag := slices.Index(p.Argv, "--erase-within")
	c.admin().types(strings.Join(slices.Concat(p.Argv[1:flag], p.Argv[flag+2:]), " "), 1, "give every proxy --erase-within 2h25m0s or more")
	c.admin().types("dev --receipts 2h --dir "+t.TempDir(), 1, "--erase-within 2h25m0s")
}

func TestAProxyServesNoTLSAtAURLThatWasRecordedAsPlain(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	p := c.Processes()[2]
	p.Kill()
	c.admin().types("serve --data "+p.Data, 1, "send their tokens in the clear")
}

func TestEraseSaysWhichKeysWereAbsent(t *testing.T) {
	t.Parallel()
	admin := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true}).admin()
	for _, key := range []string{"cart/76@osaka", "cart/77@osaka", "cart/78@osaka"} {
		admin.types("put "+key+" 1", 0, "")
	}
	if said := admin.types("erase cart/77", 0, "cart/77 was absent"); strings.Contains(said, "deleted") {
		t.Errorf("it says %s", said)
	}
	admin.types("erase cart/76@osaka cart/77 cart/76@osaka --json", 0, `"deleted":["cart/76@osaka"],"absent_keys":["cart/77"]`)
	admin.types("erase cart/78@osaka cart/76@osaka", 0, "cart/78@osaka is deleted\ncart/76@osaka was absent")
	admin.types("delete cart/77", 0, "cart/77 was absent")
	admin.types("txn --delete cart/77", 0, "cart/77 was absent")
	admin.types("get cart/77@osaka", 0, "1")
	admin.types("delete cart/77@osaka --json", 0, `"version":0}`)
}
