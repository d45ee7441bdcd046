//go:build slow

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
)

// The import would fit twelve such proxies with room to spare. It takes about 3 GiB.
func TestAnImportThatWasShortOfMemoryFinishesAsItsErrorSays(t *testing.T) {
	var lines bytes.Buffer
	for n := range 70_000 {
		fmt.Fprintf(&lines, `{"key":"k%d","value":"%02000d"}`+"\n", n, 0)
	}
	items := filepath.Join(t.TempDir(), "items.jsonl")
	check(t, os.WriteFile(items, lines.Bytes(), 0o600))
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Args: []string{"--memory", "512MiB"}})
	c.admin().types("restore "+items, 1, "add some, and run the restore again")
	for _, region := range []string{"osaka", "tokyo", "seoul", "osaka", "tokyo", "seoul"} {
		_, err := c.Join(region)
		check(t, err)
	}
	c.settle()
	for range 4 {
		if time.Sleep(15 * time.Second); endsWell(c.admin(), "restore "+items) {
			return
		}
	}
	t.Error("with twice the proxies, the cluster stays closed")
}
