package e2e

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestADeployWithATypoIsSeenAndRolledBack(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin := c.terminal(c.Processes()[0].Name, c.Token)
	deploy := func(source string, code int, says string) {
		t.Helper()
		file := filepath.Join(t.TempDir(), "sale.star")
		check(t, os.WriteFile(file, []byte(source), 0o600))
		admin.types("deploy "+file, code, says)
	}
	const good = "def hold(objects, args):\n\treject('sold out') if args else objects[0].value"
	deploy(good, 0, "version 1")
	deploy("", 1, "no procedures")
	admin.types("call sale.hold -w block --args 1", 2, "rejected: sold out")
	deploy(strings.Replace(good, ".value", ".valu", 1), 0, "version 2")
	for range 20 {
		admin.types("call sale.hold -w block", 4, "error in the procedure: sale.star:2")
	}
	eventually(t, func() error {
		if !strings.Contains(admin.types("status", 0, ""), "sale.hold is FAILING") {
			return errors.New("the status does not name the procedure")
		}
		return nil
	})
	if logs := c.logs(); !strings.Contains(logs, "a procedure is failing") || !strings.Contains(logs, "sale.star:2") || strings.Contains(logs, "no .valu field") {
		t.Error("no log has the error's line, or one has its message")
	}
	if !strings.Contains(c.metrics(), `fletch_procedure_calls_total{outcome="error",procedure="sale.hold"} `) {
		t.Error("no proxy counts the errors")
	}

	admin.types("procedures rollback sale", 0, "version 3, with the source of version 1")
	admin.types("call sale.hold -w block", 0, "null")
	admin.types("procedures show sale", 0, good)
	admin.types("procedures remove sale", 0, "is removed")
	admin.types("call sale.hold -w block", 1, "no procedure")
	admin.types("procedures list --removed", 0, "3,2,1")
	admin.types("procedures rollback sale", 0, "version 5")
	admin.types("call sale.hold -w block", 0, "null")
}

// logs has what all proxies have logged.
func (c *cluster) logs() string {
	var all strings.Builder
	for _, p := range c.Processes() {
		log, err := os.ReadFile(filepath.Join(c.options.Dir, p.Name+".log"))
		check(c.t, err)
		all.Write(log)
	}
	return all.String()
}

// metrics scrapes all proxies.
func (c *cluster) metrics() string {
	var all strings.Builder
	for _, p := range c.Processes() {
		request, err := http.NewRequestWithContext(within(c.t), http.MethodGet, p.URL+"/metrics", nil)
		check(c.t, err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := http.DefaultClient.Do(request)
		check(c.t, err)
		_, err = io.Copy(&all, response.Body)
		check(c.t, errors.Join(err, response.Body.Close()))
	}
	return all.String()
}
